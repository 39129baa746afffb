package store

import (
	"sync"
	"time"
)

const (
	// leastDetour is how long writes must have gone through followers before that is reported. One lost poll sends a
	// write that way too.
	leastDetour = 3 * time.Second
	// detourLife is how long the report outlasts the last such write.
	detourLife = time.Minute
)

// A detour is a run of writes that reached one term's leader only through followers.
type detour struct {
	mu          sync.Mutex
	term        uint64
	first, last time.Time
	// smallest is the size of the smallest. A smaller one that arrives directly doesn't end the run, since the
	// fault may stop only large packets.
	smallest int
}

// note takes a write that the leader has carried out.
func (d *detour) note(term uint64, size int, relayed bool, now time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case relayed && (term != d.term || now.Sub(d.last) > detourLife):
		d.term, d.first, d.last, d.smallest = term, now, now, size
	case relayed:
		d.last, d.smallest = now, min(d.smallest, size)
	case size >= d.smallest:
		d.term = 0
	}
}

func (d *detour) lasts(term uint64, now time.Time) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.term != 0 && d.term == term && d.last.Sub(d.first) >= leastDetour && now.Sub(d.last) <= detourLife
}

// Relaying returns the leader's place among the replicas, and whether writes have been reaching it only through
// its followers.
func (c *Client) Relaying() (leader int, relaying bool) {
	leader, term, _ := c.knownLeader()
	return leader, c.detour.lasts(term, time.Now())
}
