package copies

import (
	"cmp"
	"time"

	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/schema/wire"
)

// This file is the path that responses wait for. It has no goroutine: whoever adds an entry sends it from memory, and
// the connection's reader wakes the responses. All else is left to the feeders' own loops.

const (
	// pushesAtOnce bounds a keeper's calls under way. Entries that find none free share the next.
	pushesAtOnce = 3
	// These bound how long a response waits for the lead keeper alone.
	lateAfter, latestAfter = 8 * time.Millisecond, 50 * time.Millisecond
)

// A Sender starts a write to a keeper, and doesn't wait. It calls done once, perhaps before it returns.
type Sender func(keeper string, req *wire.WriteTrailRequest, timeout time.Duration, done func(*wire.WriteTrailResponse, error))

// lead returns the keeper that is sent each entry at once: the quickest of the farthest that follow the chain. It needs mu.
func (s *Stream) lead() (lead *feeder) {
	for _, f := range s.feeders {
		if f.follows && (lead == nil || cmp.Or(f.crowding.Compare(lead.crowding), f.slowness-lead.slowness) < 0) {
			lead = f
		}
	}
	return lead
}

// lateness returns how long the lead may take: twice what the other keeper usually does. On a busy gateway every call is slow,
// and calling both would only add to that. It needs mu.
func (s *Stream) lateness() time.Duration {
	lead := s.lead()
	for _, f := range s.feeders {
		if f != lead && f.follows {
			return max(lateAfter, 2*f.trip.Get())
		}
	}
	return lateAfter
}

// update runs change under mu, and then sends whatever has become due.
func (s *Stream) update(change func()) {
	s.mu.Lock()
	change()
	pushes := s.duePushes()
	s.mu.Unlock()
	for _, p := range pushes {
		s.send(p.to.name, p.req, p.timeout, p.pushed)
	}
}

// duePushes needs mu. After a response was late, every keeper is sent each entry, until the lead is prompt again.
func (s *Stream) duePushes() (pushes []*page) {
	tail, lead := s.writer.Tail(), s.lead()
	for _, f := range s.feeders {
		switch {
		case !f.follows:
		case f.segment < tail.Place:
			f.nudge()
		case len(s.sleepers) == 0, f != lead && lead.prompt >= s.overdue, f.pushes == pushesAtOnce, f.copied.entry >= tail.Last:
		case f.offset < tail.Start:
			f.nudge()
		case min(tail.End(), f.offset+sendBytes) > f.pushedTo:
			pushes = append(pushes, f.beginPush(tail))
		}
	}
	return pushes
}

// beginPush needs mu. Each push has all that the keeper has yet to confirm, so pushes may overtake each other.
func (f *feeder) beginPush(tail trail.Tail) *page {
	data := tail.Data[f.offset-tail.Start:]
	p := f.newPage(tail.Segment)
	if p.req.Data = data[:min(len(data), sendBytes)]; len(data) <= sendBytes {
		p.completes = &progress{at: p.began, entry: tail.Last, segment: tail.Place}
	}
	f.pushes, f.pushedTo = f.pushes+1, p.end()
	return p
}

func (p *page) pushed(resp *wire.WriteTrailResponse, err error) {
	f := p.to
	if err != nil {
		f.remove(f, p.refused(err))
		return
	}
	f.update(func() {
		f.pushes--
		if p.taken(resp) && p.completes != nil && time.Since(p.began) < f.lateness() {
			f.prompt = max(f.prompt, p.completes.entry)
		}
	})
}
