package store

import (
	"math/rand/v2"
	"sync"
	"time"

	"larkmoor.example/picket/internal/refusal"
	"larkmoor.example/picket/internal/store/replica"
	"larkmoor.example/picket/internal/store/state"
	"larkmoor.example/picket/internal/wire"
)

const (
	maxCursors = 1024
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
	if len(c.open) >= maxCursors {
		view.Close()
		return nil, refusal.Overloaded("the replica has %d scans open: retry later", maxCursors)
	}
	if c.open == nil {
		c.open = map[uint64]*cursor{}
	}
	page.Cursor = rand.Uint64() | 1
	c.open[page.Cursor] = &cursor{replica: r, view: view, expires: time.Now().Add(cursorIdle)}
	return page, nil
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
	if page.Next == nil {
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
			scan.view.Close()
			delete(c.open, id)
		}
	}
}
