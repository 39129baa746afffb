package store

import (
	"sync"
	"time"
)

const (
	// pacePerGateway is the gap that a replica asks of each gateway's rounds, for each gateway that is busy.
	// So it answers about 500 rounds a second at most, until the gap is as long as gateways allow.
	pacePerGateway = 2 * time.Millisecond
	// A gateway is busy if it has polled busyPolls times within the last paceWindow.
	paceWindow = 200 * time.Millisecond
	busyPolls  = 10
)

// A pacer measures the load that fences put on a replica. It is safe for concurrent use.
type pacer struct {
	mu sync.Mutex
	// polls counts each gateway's polls in the window that began at since.
	polls map[string]int
	since time.Time
	pace  time.Duration
}

// count notes a poll of a gateway's round, and returns how far apart each gateway's rounds should be.
func (p *pacer) count(gateway string, now time.Time) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if elapsed := now.Sub(p.since); elapsed >= paceWindow {
		p.pace = 0
		for _, polls := range p.polls {
			if polls >= busyPolls*int(elapsed/paceWindow) {
				p.pace += pacePerGateway
			}
		}
		p.polls, p.since = map[string]int{}, now
	}
	p.polls[gateway]++
	return p.pace
}
