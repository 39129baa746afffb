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

func TestADiskWithoutRoomForAListingIsErasedAndCompacted(t *testing.T) {
	const blobs, room = 6000, 200 << 10
	dir := t.TempDir()
	var quota atomic.Int64
	quota.Store(math.MaxInt64)
	store, err := Open(dir, Options{FileSize: 2 << 20, Log: slog.New(slog.DiscardHandler), Sync: func(f *os.File) error {
		switch limit := quota.Load(); filepath.Ext(f.Name()) {
		case listingSuffix:
			if limit < math.MaxInt64 {
				return unix.ENOSPC
			}
		case blobsSuffix:
			if bytesAllocated(dir) > limit {
				return unix.ENOSPC
			}
		}
		return nil
	}})
	require.NoError(t, err)
	t.Cleanup(store.Close)
	d := &fixture{Store: store, t: t}
	d.put(0, blobs)
	before := bytesAllocated(dir)
	quota.Store(before + room)
	for n := 0; n < blobs; n += 2 {
		d.Drop(slot(n), tag)
	}
	requireOnlyTheLiveAfterARestart := func() {
		after := d.crash(nil)
		require.Len(t, after.held(), blobs/2)
		for n := 1; n < blobs; n += 2 {
			after.requireSound(n, n+1)
		}
	}

	require.NoError(t, d.Erase(t.Context()))
	requireOnlyTheLiveAfterARestart()
	require.NoError(t, d.Compact(t.Context()))
	require.Less(t, bytesAllocated(dir), before*6/10)
	requireOnlyTheLiveAfterARestart()
}
