package store

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"time"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/replica"
	"larkmoor.example/picket/internal/store/state"
)

const (
	// Nodes' scans and clients' listings each have this many cursors.
	maxCursors = 1024
	// maxOfOneLister bounds one credential's. Past it, a new listing ends the one that has been idle longest.
	maxOfOneLister = 64
	// cursorIdle is how long a scan's revision stays pinned between pages.
	cursorIdle = 2 * time.Minute
	// finishedIdle lets the last page be asked for again.
	finishedIdle = 5 * time.Second
)

// cursors pins the revision of each scan that needs more than one page.
type cursors struct {
	mu   sync.Mutex
	open map[uint64]*cursor
}

type cursor struct {
	replica *replica.Replica
	view    *state.View
	lister  string
	buckets []byte
	// cursors.mu guards these.
	readers int
	expires time.Time
}

// begin answers a scan's first request, and takes over the view.
func (c *cursors) begin(r *replica.Replica, view *state.View, req *wire.ScanRequest) (*wire.ScanResponse, error) {
	page, err := r.Page(view, req)
	if err != nil || page.Next == nil {
		view.Close()
		return page, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.makeRoom(req.Lister) {
		view.Close()
		return nil, refusal.Overloaded("the replica has too many scans open: retry later")
	}
	if c.open == nil {
		c.open = map[uint64]*cursor{}
	}
	page.Cursor = rand.Uint64() | 1
	c.open[page.Cursor] = &cursor{replica: r, view: view, lister: req.Lister, buckets: bytes.Clone(req.Buckets), expires: time.Now().Add(cursorIdle)}
	return page, nil
}

// makeRoom ends an idle listing if need be: the lister's own, or one of whoever has most.
func (c *cursors) makeRoom(lister string) bool {
	counts := map[string]int{}
	for _, scan := range c.open {
		counts[scan.lister]++
	}
	if lister == "" {
		return counts[""] < maxCursors
	}
	if counts[lister] < maxOfOneLister {
		if len(c.open)-counts[""] < maxCursors {
			return true
		}
		for other, count := range counts {
			if other != "" && count > counts[lister] {
				lister = other
			}
		}
	}
	var idlest uint64 // no cursor's id is 0
	for id, scan := range c.open {
		if scan.lister == lister && scan.readers == 0 && (idlest == 0 || scan.expires.Before(c.open[idlest].expires)) {
			idlest = id
		}
	}
	if idlest != 0 {
		c.end(idlest)
	}
	return idlest != 0
}

func (c *cursors) end(id uint64) {
	c.open[id].view.Close()
	delete(c.open, id)
}

func (c *cursors) resume(req *wire.ScanRequest) (*wire.ScanResponse, error) {
	c.mu.Lock()
	scan := c.open[req.Cursor]
	if scan != nil {
		scan.readers++
	}
	c.mu.Unlock()
	if scan == nil {
		return nil, refusal.Unavailable(refusal.CatchingUp, "the scan's revision is no longer held: start again")
	}
	page, err := scan.replica.Page(scan.view, req)
	page.Cursor = req.Cursor
	idle := cursorIdle
	if page.Next == nil && bytes.Equal(req.Buckets, scan.buckets) { // a listing may read ahead to the end of one bucket
		idle = finishedIdle
	}
	c.mu.Lock()
	scan.readers, scan.expires = scan.readers-1, time.Now().Add(idle)
	c.mu.Unlock()
	return page, err
}

func (c *cursors) expire() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for id, scan := range c.open {
		if scan.readers == 0 && time.Now().After(scan.expires) {
			c.end(id)
		}
	}
}
