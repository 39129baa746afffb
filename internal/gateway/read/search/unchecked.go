package search

import (
	"cmp"
	"context"
	"math"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/consistency/gate"
)

// A shard filters and sorts by values that are yet to be compared with retracted text. If a search compared only those of the
// documents that were proposed, then its wait, or a partial answer, would confirm a guess at one. So it compares those of
// every document that it could return, whatever its filter says.
//
// If those are many, every search would repeat the work of the gateway's marking, and starve that. So it waits for the marking.

const (
	// mostCompared bounds the documents that one search compares.
	mostCompared = 256
	// markingTimeout bounds the wait. After it, the answer is partial.
	markingTimeout, markingStep = 3 * time.Second, 100 * time.Millisecond
)

// noteUnchecked passes over what is retracted after the comparison or the wait began, which was no secret when the search did.
func (s *search) noteUnchecked(v *verdict) {
	if !s.hasCompared && (len(s.where) > 0 || s.order != nil && s.order.Key != "") {
		isWanted := func(doc string) bool { return s.isWithin(v.snapshot, doc) }
		v.unchecked = v.snapshot.Unchecked(cmp.Or(s.awaitedMarking, math.MaxUint64), mostCompared+1, isWanted)
	}
}

// compareUnchecked must come before any of the verdict's passages is opened. If it has waited instead, the verdict is outdated.
func (s *search) compareUnchecked(ctx context.Context, v *verdict) (waited bool, err error) {
	areMany := len(v.unchecked) > mostCompared
	if areMany && s.awaitedMarking == 0 {
		s.awaitedMarking = v.versions()
		return true, s.awaitMarking(ctx)
	}
	s.hasCompared = true
	if areMany || !v.snapshot.CompareAll(ctx, v.unchecked) {
		s.lostText = true
	}
	return false, nil
}

// awaitMarking leaves the search's place in its lane to others meanwhile.
func (s *search) awaitMarking(ctx context.Context) error {
	s.Host.StandAside(ctx)
	end := time.Now().Add(markingTimeout)
	for isLeft := true; isLeft && time.Now().Before(end) && clock.Sleep(ctx, markingStep); {
		if err := s.read.At(ctx, func(snap *gate.Snapshot) { isLeft = snap.HasUnchecked(s.awaitedMarking) }); err != nil {
			return err
		}
	}
	_, err := s.Host.Admit(ctx, s.user, s.work())
	return err
}
