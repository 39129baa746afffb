package transport

import (
	"sync"
	"time"
)

// longestHold bounds how long a reply waits for those of the calls that it came with.
const longestHold = 2 * time.Millisecond

// A batch is the calls of the Cancellable method, and the fetches, that came in one read.
// Their caller is so busy that they
// shared a write, so their replies share one too. A slow call holds up only its own batch, and not for long.
type batch struct {
	link *link
	// read is the link's count of reads when they came.
	read uint64

	mu         sync.Mutex
	unanswered int
	// hold is set while replies wait for the others, and sends them after longestHold.
	hold *time.Timer
}

// joinBatch is for the reader. It returns nil for a call that came alone.
func (c *session) joinBatch() *batch {
	if !c.corked.Load() {
		return nil
	}
	if c.batch == nil || c.batch.read != c.reads {
		c.batch = &batch{link: c.link, read: c.reads}
	}
	c.batch.mu.Lock()
	defer c.batch.mu.Unlock()
	c.batch.unanswered++
	return c.batch
}

// answered is called when a reply has been queued, and reports whether to flush it now.
func (b *batch) answered() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.unanswered--
	switch {
	case b.unanswered > 0 && b.hold == nil:
		b.hold = time.AfterFunc(longestHold, b.release)
	case b.unanswered == 0 && b.hold != nil:
		b.hold.Stop()
		b.hold = nil
	}
	return b.unanswered == 0
}

func (b *batch) release() {
	b.mu.Lock()
	b.hold = nil
	b.mu.Unlock()
	b.link.flush()
}

// Together runs do, which must be quick. The replies that are made meanwhile leave afterwards, in one write to each caller.
func (s *Server) Together(do func()) {
	s.heldMu.Lock()
	s.holders++
	s.heldMu.Unlock()
	do()
	s.heldMu.Lock()
	held := s.held
	s.holders, s.held = s.holders-1, nil
	s.heldMu.Unlock()
	for _, l := range held {
		l.flush()
	}
}

// flushReply sends a reply that has been queued, or leaves that to Together.
func (s *Server) flushReply(l *link) {
	s.heldMu.Lock()
	holding := s.holders > 0
	if holding {
		s.held = append(s.held, l)
	}
	s.heldMu.Unlock()
	if !holding {
		l.flush()
	}
}
