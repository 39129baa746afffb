package segcopy

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/wire"
)

const (
	askEvery = 250 * time.Millisecond
	// maxAttempts is how often the copying of one segment may fail.
	maxAttempts = 3
	// longestWait is how long a merge is left to peers that answer, but never finish it.
	longestWait = 20 * time.Minute
)

// A Merge is one that is due.
type Merge struct {
	// Rows and Largest count the live rows of all its inputs, and of the largest.
	Rows, Largest int
	// Ratio says that another merge would be due at once if the result were under this many times the rows left out.
	Ratio float64
	// Searched says that the replica is answering searches.
	Searched bool
}

// inTurns reports whether replicas should copy the result one at a time. Copying slows a replica's searches, and a
// gateway can avoid two slow replicas, but not ten. After a load, though, the unmerged segments slow them more.
func (m Merge) inTurns() bool { return m.Searched && 2*m.Largest > m.Rows }

// suits guesses from its size whether a segment is the merge's result on another replica. It may lack the newest
// rows, but not so many that it would be merged again at once. One that is no more than the largest input would do
// nothing for the others.
func (m Merge) suits(offer *wire.SegmentOffer) bool {
	rows, halfway := int(offer.LiveRows), (m.Rows+m.Largest)/2
	lasts := float64(rows) > m.Ratio*float64(m.Rows-rows)
	return lasts && rows >= halfway-halfway/200 && rows <= m.Rows+m.Rows/4
}

// Obtain finds a way to make a large merge. It returns the name of a peer's segment that is now in the directory, or
// tells the caller to merge here, or neither: a peer is at work, and the caller should ask again later.
//
// Call Finish once the merge is no longer due and its result has been offered.
func (e *Exchange) Obtain(ctx context.Context, m Merge) (copied string, mergeHere bool) {
	if time.Now().Before(e.nextAsk) {
		return "", false
	}
	defer func() { e.nextAsk = time.Now().Add(askEvery) }()
	if e.waitingSince.IsZero() {
		e.waitingSince = time.Now()
	}
	answers := e.ask(ctx, nil)
	copied, offered := e.copySuitable(ctx, m, answers)
	switch {
	case copied != "":
		return copied, false
	case time.Since(e.waitingSince) > longestWait:
		return "", true
	case offered:
		return "", false
	default:
		return "", e.claim(ctx, m, answers)
	}
}

// copySuitable copies a segment from the first peer that is free, and reports whether any had one.
func (e *Exchange) copySuitable(ctx context.Context, m Merge, answers []answer) (copied string, offered bool) {
	for _, a := range answers {
		offer := e.suitable(m, a)
		if offer == nil {
			continue
		}
		offered = true
		if m.inTurns() && slices.ContainsFunc(answers, func(a answer) bool { return a.Merging }) {
			break
		}
		e.setMerging(m.inTurns()) // until Finish, so the turn includes the shard's work on the copy
		err := download{Exchange: e, peer: a.peer, offer: offer, chained: true}.run(ctx)
		if err == nil {
			e.attempts[offer.Name] = maxAttempts // whatever the shard makes of it
			return offer.Name, true
		}
		if refusal.ReasonOf(err) != refusal.Overload && ctx.Err() == nil {
			e.attempts[offer.Name]++
			e.Log.Warn("cannot copy a merged segment", "from", a.peer, "error", err)
			break // the other answers are old by now
		}
	}
	if offered {
		e.setMerging(false)
	}
	return "", offered
}

// suitable returns the peer's segment that would do for the merge, or nil.
func (e *Exchange) suitable(m Merge, a answer) *wire.SegmentOffer {
	for _, offer := range a.Offers {
		if m.suits(offer) && e.attempts[offer.Name] < maxAttempts {
			return offer
		}
	}
	return nil
}

// claim reports whether this replica is the only one that is merging. It says that it is before it asks, so of two
// that claim at once, one at least sees the other. The one with the later name steps back.
func (e *Exchange) claim(ctx context.Context, m Merge, answers []answer) bool {
	inTheWay := func(a answer) bool { return a.Merging || e.suitable(m, a) != nil }
	if !e.merging && !slices.ContainsFunc(answers, inTheWay) { // only this worker writes merging
		e.setMerging(true)
		answers = e.ask(ctx, nil)
	}
	if slices.ContainsFunc(answers, func(a answer) bool { return inTheWay(a) && a.peer < e.Self }) {
		e.setMerging(false)
	}
	return !slices.ContainsFunc(answers, inTheWay)
}

// TakeTurn reports whether no peer is merging, so that this replica may do other heavy work. It counts as merging until EndTurn.
func (e *Exchange) TakeTurn(ctx context.Context) bool {
	nothing := Merge{Rows: -1} // which no offer suits
	if e.claim(ctx, nothing, e.ask(ctx, nil)) {
		return true
	}
	// A peer that claimed at the same time will have stepped back.
	return e.merging && clock.Sleep(ctx, askEvery) && e.claim(ctx, nothing, e.ask(ctx, nil))
}

// EndTurn follows TakeTurn, whatever that reported.
func (e *Exchange) EndTurn() { e.setMerging(false) }

// Finish says that no large merge is due or under way here.
func (e *Exchange) Finish() {
	e.setMerging(false)
	e.waitingSince = time.Time{}
}

func (e *Exchange) setMerging(merging bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.merging = merging
}

// CopyAll copies the saved segments of one peer, for a replica that has none. It tries for a few seconds to
// find a peer that is not erasing, and returns at once if none has any.
func (e *Exchange) CopyAll(ctx context.Context) {
	hasSome := func(a answer) bool { return len(a.Offers) > 0 }
	giveUp := time.Now().Add(stallTimeout)
	for enough := hasSome; ; enough = nil { // first the quickest peer, and then any
		answers := e.ask(ctx, enough)
		at := slices.IndexFunc(answers, hasSome)
		if at < 0 {
			return
		}
		err := e.copyOffers(ctx, answers[at])
		if err == nil {
			return
		}
		if time.Now().After(giveUp) || !clock.Sleep(ctx, rand.N(askEvery)) {
			e.Log.Info("cannot copy a peer's segments, so they will be recomputed", "error", err)
			return
		}
	}
}

// copyOffers leaves all of a peer's segments or none, since those of two peers overlap.
func (e *Exchange) copyOffers(ctx context.Context, a answer) error {
	for i, offer := range a.Offers {
		if err := (download{Exchange: e, peer: a.peer, offer: offer}).run(ctx); err != nil {
			for _, copied := range a.Offers[:i] {
				e.Discard(copied.Name)
			}
			return err
		}
	}
	return nil
}
