package trail

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/base/durable"
)

// A slowFS delays each append, which ends with a Stat.
type slowFS struct {
	vfs.FS
	delay atomic.Int64
}

func (s *slowFS) Stat(name string) (vfs.FileInfo, error) {
	time.Sleep(time.Duration(s.delay.Load()))
	return s.FS.Stat(name)
}

func TestEntriesAreRefusedWhileTheDiskHangsButNotWhileItIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := &slowFS{FS: vfs.NewMem()}
		w, err := Create(Options{Dir: Dir{FS: disk, Path: "/trail"}, Revision: func() uint64 { return 1 }})
		require.NoError(t, err)
		appendIn := func(delay time.Duration) error {
			disk.delay.Store(int64(delay))
			_, err := w.Append(t.Context(), 1, []byte("entry"))
			return err
		}
		for range 2 {
			for range 3 {
				require.NoError(t, appendIn(durable.HangAfter-time.Millisecond))
			}
			require.ErrorIs(t, appendIn(time.Minute), durable.ErrHung)
			require.ErrorIs(t, w.Hung(), durable.ErrHung)
			require.ErrorIs(t, appendIn(0), durable.ErrHung)
			time.Sleep(time.Minute)
			require.NoError(t, w.Hung())
		}
		require.NoError(t, w.Close())
		require.EqualValues(t, 2*4, w.Head().Number, "no entry piles up behind the one that hangs")
	})
}
