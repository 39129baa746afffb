package store

import (
	"sync"

	"google.golang.org/protobuf/proto"

	"larkmoor.example/picket/internal/base/planted"
	"larkmoor.example/picket/internal/schema/wire"
)

// A Witness remembers the newest point that a store has shown, and has every poll
// name it, so that the store can't go back unnoticed. It does no I/O, and is safe
// for concurrent use. The zero value has seen nothing.
type Witness struct {
	mu   sync.Mutex
	seen *wire.Point // replaced, never changed
	// changed, if not nil, holds a signal when seen has been replaced.
	changed chan struct{}
	// changes counts those replacements.
	changes uint64
	// keeper is nil while no file is kept.
	keeper *keeper
	// testified counts the calls of Testify.
	testified int
	// advanced says that a read has raised seen since the last turn to poll, and skipped counts the turns passed up.
	advanced bool
	skipped  int
}

// Seen returns the newest point, with its term, or nil.
func (w *Witness) Seen() *wire.Point {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.seen
}

// Recall gives a new witness what an earlier process had seen.
func (w *Witness) Recall(seen *wire.Point) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.seen = seen
}

// Testify returns the newest point, for a store that may have gone back. A reply from before the
// loss may still be on its way, and would acknowledge a write that the store was not told of.
// So no reply to an earlier poll counts from here on.
func (w *Witness) Testify() *wire.Point {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.testified++
	return w.seen
}

// Advance takes a summons's next point, if it has one, in place of the point that the store has found it to include.
func (w *Witness) Advance(summons *wire.Summons) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if summons.Next != nil && proto.Equal(w.seen, summons.Kept) {
		w.see(summons.Next)
	}
}

// Attest returns a copy of a request that also names what has been seen, and the function to give
// its reply to. That reports whether the reply counts. If not, the poll must be made again.
func (w *Witness) Attest(req *wire.PollRequest) (*wire.PollRequest, func(*wire.PollResponse) bool) {
	w.mu.Lock()
	named, testified := w.seen, w.testified
	w.mu.Unlock()
	attested := &wire.PollRequest{BringAfter: req.BringAfter, Await: req.Await, AwaitRequest: req.AwaitRequest, AgoUs: req.AgoUs}
	if attested.Witnessed = append(attested.Witnessed, req.Witnessed...); named != nil {
		attested.Witnessed = append(attested.Witnessed, named)
	}
	return attested, func(resp *wire.PollResponse) bool {
		w.mu.Lock()
		defer w.mu.Unlock()
		if testified != w.testified {
			return false
		}
		before := w.seen
		w.hear(named, resp)
		if resp.GetBatch() != nil && w.seen != before && w.seen.Term == before.GetTerm() { // it is a read too
			w.advanced = true
		}
		return true
	}
}

// hear gives up a point only for one that is known to include it. It needs w.mu.
func (w *Witness) hear(named *wire.Point, resp *wire.PollResponse) {
	point, seen := resp.GetPoint(), w.seen
	if point == nil || resp.Unsure {
		return
	}
	sameHistory := point.History == seen.GetHistory()
	sameLeader := sameHistory && resp.PointTerm == seen.GetTerm()
	if sameHistory && point.Revision <= seen.GetRevision() || !sameLeader && seen != named {
		return
	}
	w.see(&wire.Point{History: point.History, Revision: point.Revision, Term: resp.PointTerm})
}

// Accept takes the point of a read or a write, and reports whether the witness now
// answers for it. If not, the point must not be used until a poll has shown as much.
func (w *Witness) Accept(history, revision, term uint64) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	seen := w.seen
	if seen == nil || history != seen.History {
		return false
	}
	if term == seen.Term && revision > seen.Revision {
		w.see(&wire.Point{History: history, Revision: revision, Term: term})
		w.advanced = true
	}
	return term <= seen.Term && revision <= w.seen.Revision || planted.On(planted.NoWitnesses)
}

// mostSkippedPolls leaves a poll every 8 s, which is a little more often than an idle connection's heartbeat.
const mostSkippedPolls = 31

// pollIsDue takes one of the witness's regular turns to poll. While reads go on showing later writes of the same
// leader, they keep the witness up to date and the store has not gone back, so most turns are passed up.
func (w *Witness) pollIsDue() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.advanced && w.skipped < mostSkippedPolls {
		w.skipped++
	} else {
		w.skipped = 0
	}
	w.advanced = false
	return w.skipped == 0
}

// see needs w.mu.
func (w *Witness) see(point *wire.Point) {
	w.seen = point
	w.changes++
	signal(w.changed)
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
