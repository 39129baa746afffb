package search

import (
	"cmp"
	"context"
	"math"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/consistency/gate"
	"larkmoor.example/picket/internal/fanout"
)

// A shard filters and sorts by values that are yet to be compared with retracted text. If a search compared only those of the
// documents that were proposed, then its wait, or a partial answer, would confirm a guess at one. So it compares those of
// every document that it could return, whatever its filter says.
//
// If those are many, every search would repeat the work of the gateway's marking, and starve that. So it waits for the marking,
// for up to fanout.MaxLag, unless a shard is away and the answer will be partial in any case.

const (
	// mostCompared bounds the documents that one search compares.
	mostCompared = 256
	markingStep  = 100 * time.Millisecond
	// mostAwaitingMarking leaves most of the gateway's open reads to other searches.
	mostAwaitingMarking = 1024
)

// A markingWait is one search's. Its zero value has not begun.
type markingWait struct {
	// revision is that of the version store when it began. It passes over what is retracted later, which was no secret then.
	revision uint64
	end      time.Time
}

// noteUnchecked likewise passes over what is retracted after the comparison.
func (s *search) noteUnchecked(v *verdict) {
	if !s.hasCompared && (len(s.where) > 0 || s.order != nil && s.order.Key != "") {
		isWanted := func(doc string) bool { return s.isWithin(v.snapshot, doc) }
		v.unchecked = v.snapshot.Unchecked(cmp.Or(s.marking.revision, math.MaxUint64), mostCompared+1, isWanted)
	}
}

// compareUnchecked must come before any of the verdict's passages is opened. If it has waited instead, the verdict is outdated.
func (s *search) compareUnchecked(ctx context.Context, v *verdict) (waited bool, err error) {
	areMany := len(v.unchecked) > mostCompared
	if areMany && s.marking.revision == 0 {
		s.marking = markingWait{v.versions(), time.Now().Add(fanout.MaxLag)}
	}
	if areMany && time.Now().Before(s.marking.end) && !s.found.LacksShard() {
		return true, s.awaitMarking(ctx, v.unchecked)
	}
	s.hasCompared = true
	if areMany || !v.snapshot.CompareAll(ctx, v.unchecked) {
		s.lostText = true
	}
	return false, nil
}

// awaitMarking returns once most of some documents have been compared, or else ends the search's wait. It leaves the search's
// place in its lane to others meanwhile.
func (s *search) awaitMarking(ctx context.Context, docs []gate.Unchecked) error {
	defer s.awaitingMarking.Add(-1)
	if s.awaitingMarking.Add(1) > mostAwaitingMarking {
		s.marking.end = time.Now()
		return nil
	}
	s.Host.StandAside(ctx)
	for len(docs) > mostCompared/4 && time.Now().Before(s.marking.end) && clock.Sleep(ctx, markingStep) {
		if err := s.read.At(ctx, func(snap *gate.Snapshot) { docs = snap.StillUnchecked(docs) }); err != nil {
			return err
		}
	}
	_, err := s.Host.Admit(ctx, s.user, s.work())
	return err
}
