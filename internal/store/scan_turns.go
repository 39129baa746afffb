package store

import (
	"context"
	"sync"
	"time"
)

// One goroutine applies every write, and Go has no priorities. Beside four gateways' loaders it would get a 33rd of the
// processors, and every revocation would wait for their scans. So while writes come, pages take turns on all the
// processors but one. If there is only one, the scans rest after each page.
const (
	// Writes count as coming for writesLinger after a scan has seen the revision change.
	writesLinger = 500 * time.Millisecond
	// A rest is restFactor times as long as the reading was, since sending the page costs about as much again.
	restFactor = 4
	// After longestScanWait a page is read without a turn, or its caller would give up and begin the scan again.
	longestScanWait = readLimit / 2
)

type scanTurns struct {
	turns chan struct{}
	rests bool

	mu sync.Mutex
	// revision is the replica's at the last page. A page first saw it at changedAt.
	revision  uint64
	changedAt time.Time
}

func newScanTurns(threads int) *scanTurns {
	return &scanTurns{turns: make(chan struct{}, max(1, threads-1)), rests: threads == 1}
}

// take returns when a page may be read from a replica that is at a revision, and has a backlog or not.
// Call done once the page has been read.
func (t *scanTurns) take(ctx context.Context, revision uint64, hasBacklog bool) (done func()) {
	if !t.writesCome(revision) && !hasBacklog {
		return func() {}
	}
	select {
	case t.turns <- struct{}{}:
	case <-time.After(longestScanWait):
		return func() {}
	case <-ctx.Done():
		return func() {}
	}
	release, began := func() { <-t.turns }, time.Now()
	if !t.rests {
		return release
	}
	return func() { time.AfterFunc(restFactor*time.Since(began), release) }
}

func (t *scanTurns) writesCome(revision uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if revision != t.revision {
		t.revision, t.changedAt = revision, time.Now()
	}
	return time.Since(t.changedAt) < writesLinger
}
