package index

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/index/pages"
)

// A node whose shard almost fits its memory has no memory pressure, since it copies only what it has room for. It reads the
// rest from the disk, and only that shows that it is short.

const (
	pagingInterval = 2 * time.Second
	// notablePaging is in reads a second.
	notablePaging = 20
)

// watchPaging keeps n.paging: how often a second the process has lately waited for a page, by a major fault or for a search's rows.
func (n *node) watchPaging(ctx context.Context) {
	last, at := n.pagesAwaited(), time.Now()
	for clock.Sleep(ctx, clock.OnBeat(pagingInterval)) {
		now := n.pagesAwaited()
		n.paging.Store(int64(float64(max(0, now-last)) / max(time.Since(at), time.Second).Seconds()))
		last, at = now, time.Now()
	}
}

func (n *node) pagesAwaited() int64 {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // it fails only for a bad argument
	return usage.Majflt + n.view.Load().diskWaits()
}

func (v *view) diskWaits() int64 {
	if v.replica == nil {
		return 0
	}
	return v.replica.shard.DiskWaits()
}

func (v *view) uncopiedBytes() int {
	if v.replica == nil {
		return 0
	}
	return v.replica.shard.UncopiedBytes()
}

func (n *node) pagingWarnings(v *view) []string {
	return pagingWarnings(v.uncopiedBytes(), pages.Cacheable(), n.paging.Load())
}

// pagingWarnings says nothing of a node whose page cache holds what it has no copy of.
func pagingWarnings(uncopied, cacheable int, paging int64) []string {
	if uncopied == 0 || uncopied <= cacheable && paging < notablePaging {
		return nil
	}
	return []string{fmt.Sprintf("has no memory for %d MiB of what searches read, and waits for the disk %d times a second: "+
		"add memory, or run picket shard add", uncopied>>20, paging)}
}
