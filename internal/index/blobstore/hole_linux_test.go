package blobstore

import (
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func bytesAllocated(dir string) (total int64) {
	paths, _ := filepath.Glob(filepath.Join(dir, "*"+blobsSuffix))
	for _, path := range paths {
		var stat unix.Stat_t
		if unix.Stat(path, &stat) == nil {
			total += stat.Blocks * 512
		}
	}
	return total
}

func TestAFullDiskIsCompactedWithLessRoomThanAFileHasLive(t *testing.T) {
	const blobs, room = 6000, 200 << 10
	for _, run := range []int{1, 100} { // garbage in pieces that are smaller than a block, and larger
		dir := t.TempDir()
		var quota atomic.Int64
		quota.Store(math.MaxInt64)
		store, err := Open(dir, Options{FileSize: 2 << 20, Log: slog.New(slog.DiscardHandler), Sync: func(f *os.File) error {
			if filepath.Ext(f.Name()) == blobsSuffix && bytesAllocated(dir) > quota.Load() {
				return unix.ENOSPC
			}
			return nil
		}})
		require.NoError(t, err)
		t.Cleanup(store.Close)
		d := &fixture{Store: store, t: t}
		d.put(0, blobs)
		for n := range blobs {
			if n/run%2 == 0 {
				d.Drop(slot(n), tag)
			}
		}
		require.NoError(t, d.Erase(t.Context()))
		before := bytesAllocated(dir)
		quota.Store(before + room)

		require.NoError(t, d.Compact(t.Context()))
		require.Less(t, bytesAllocated(dir), before*6/10)
		for _, after := range []*fixture{d, d.crash(nil)} {
			require.Len(t, after.held(), blobs/2)
			for n := run; n < blobs; n += 2 * run {
				after.requireSound(n, n+run)
			}
		}
	}
}
