package transport

import (
	"sync"
	"sync/atomic"
	"time"
)

// A Pacer lets calls that come close together share their writes, which cost
// both ends far more than the bytes do. Calls leave on beats at least a gap
// apart, so a call after a quiet spell leaves at once.
type Pacer struct {
	beat atomic.Uint64

	mu      sync.Mutex
	last    time.Time
	armed   bool
	waiting map[*link]struct{}
}

// NewPacer returns a Pacer whose first beat is due.
func NewPacer() *Pacer { return &Pacer{waiting: map[*link]struct{}{}} }

// Beat numbers the coming beat. Calls share a write only if they choose the same peer for it.
func (p *Pacer) Beat() uint64 { return p.beat.Load() }

func (p *Pacer) hold(l *link) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.waiting[l] = struct{}{}
}

// Release must follow every group of Peer.GoPaced calls. It sends them on the
// next beat, which is gap after the last unless it has been set already.
func (p *Pacer) Release(gap time.Duration) {
	p.mu.Lock()
	beat, wait, armed := p.beat.Load(), gap-time.Since(p.last), p.armed
	p.armed = true
	p.mu.Unlock()
	if wait <= 0 {
		p.flush(beat)
	} else if !armed {
		time.AfterFunc(wait, func() { p.flush(beat) })
	}
}

// flush does nothing if the beat has already left.
func (p *Pacer) flush(beat uint64) {
	var links map[*link]struct{}
	p.mu.Lock()
	if p.beat.CompareAndSwap(beat, beat+1) {
		links, p.waiting = p.waiting, make(map[*link]struct{}, len(p.waiting))
		p.last, p.armed = time.Now(), false
	}
	p.mu.Unlock()
	for l := range links {
		l.flush()
	}
}
