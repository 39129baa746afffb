package blobstore

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"larkmoor.example/picket/internal/schema/content"
)

// openFailing returns a store whose content files are put to a test before each sync.
func openFailing(t *testing.T, sync func(*os.File) error) *fixture {
	options := Options{Damaged: func(Slot) {}, Log: slog.New(slog.DiscardHandler), Sync: func(f *os.File) error {
		if filepath.Ext(f.Name()) != blobsSuffix {
			return nil
		}
		return sync(f)
	}}
	store, err := Open(t.TempDir(), options)
	require.NoError(t, err)
	t.Cleanup(store.Close)
	return &fixture{Store: store, t: t}
}

// A put's text reaches the disk, though its sync fails, and so does that of the zeros that follow.
func TestTheTextOfAFailedWriteIsOwedUntilItIsZeroed(t *testing.T) {
	for _, earlier := range []int{0, 3} {
		var isBroken atomic.Bool
		var onDisk []byte
		hasIt := func() bool { return bytes.Contains(onDisk, []byte("first of 9.")) }
		d := openFailing(t, func(f *os.File) (err error) {
			if !isBroken.Load() {
				was := onDisk
				onDisk, err = os.ReadFile(f.Name())
				onDisk = append(onDisk, was[min(len(was), len(onDisk)):]...) // what is cut off stays in free blocks
				return err
			}
			if !hasIt() {
				onDisk, _ = os.ReadFile(f.Name())
			}
			return unix.EIO
		})
		d.put(0, earlier)
		isBroken.Store(true)
		require.ErrorIs(t, d.Put(tag, []content.Blob{blob(9)}), unix.EIO)
		require.True(t, hasIt())
		require.ErrorIs(t, d.Erase(t.Context()), unix.EIO)
		require.ErrorIs(t, d.Untrimmed(), unix.EIO)

		isBroken.Store(false)
		require.NoError(t, d.Erase(t.Context()))
		require.NoError(t, d.Untrimmed())
		require.False(t, hasIt())
		d.requireSound(0, earlier)
		d.crash(nil).requireSound(0, earlier)
	}
}

// After a failed sync the zeros read back, but only a new write takes them to the disk.
func TestZerosAreWrittenAgainAfterAFailedSync(t *testing.T) {
	var isBroken atomic.Bool
	long := time.Unix(1, 0)
	d := openFailing(t, func(f *os.File) error {
		if isBroken.Load() {
			_ = os.Chtimes(f.Name(), long, long)
			return unix.EIO
		}
		return nil
	})
	d.put(0, 3)
	d.Drop(slot(1), tag)
	isBroken.Store(true)
	require.ErrorIs(t, d.Erase(t.Context()), unix.EIO)
	isBroken.Store(false)
	require.NoError(t, d.Erase(t.Context()))
	info, err := d.allFiles()[0].Stat()
	require.NoError(t, err)
	require.True(t, info.ModTime().After(long), "nothing was written")
	d.requireSound(2, 3)
}
