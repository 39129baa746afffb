package search

import (
	"context"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/gate"
	"larkmoor.example/picket/internal/consistency/mirror"
	"larkmoor.example/picket/internal/fanout"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/metadata"
)

// A listing is the documents that the shards say match, from which a search counts (tally.go) or sorts (sorted.go).
// Each comes with a chunk that matches, and takes part only if that chunk passes the gate at the answer's snapshot.
type listing struct {
	*fanout.Listing
	// hints are the user's as the shards were told them.
	hints mirror.Hints
	// awaited is what its lists reflected when it last took a fence.
	awaited [2]uint64
}

// parseListing sets what a request wants counted, and its order.
func (q *query) parseListing(req *picketv1.SearchRequest) error {
	if !validate.ListsDocuments(req) {
		return nil
	}
	if req.Count || len(req.Facets) > 0 {
		q.tally = &tally{keys: req.Facets}
	}
	if req.Text == "" {
		q.order = &metadata.Order{}
	}
	if req.Sort == "" {
		return nil
	}
	order, err := metadata.ParseOrder(req.Sort)
	if err != nil {
		return refusal.Invalid("%v", err)
	}
	q.order, q.sort = &order, req.Sort
	return nil
}

func (s *search) list(ctx context.Context, l *listing, hints mirror.Hints, req *wire.ShardSearchRequest) {
	l.Listing, l.hints = s.Index.List(ctx, s.layout, req, s.indexed), hints
}

// relist reports whether it has gone back to some shards.
func (s *search) relist(ctx context.Context, l *listing) bool {
	if !l.Relist(ctx) {
		return false
	}
	s.metrics.topUps.Inc()
	return true
}

// isAheadOf reports whether some shard may have withdrawn a document that the snapshot still allows.
func (l *listing) isAheadOf(snap *gate.Snapshot) bool {
	return isAhead(l.Reflects(), snap)
}

// needsFence reports whether the lists should be rechecked at a newer snapshot than this. The mirror is waited for
// once for each revision that the shards name.
func (l *listing) needsFence(snap *gate.Snapshot) bool {
	return l.isAheadOf(snap) && l.awaited != l.Reflects()
}

func (s *search) refenceFor(ctx context.Context, l *listing) error {
	l.awaited = l.Reflects()
	return s.read.Refence(ctx, l.awaited)
}

// isComplete reports whether every shard has listed all that the verdict calls for.
func (l *listing) isComplete(v *verdict) bool {
	return l.Complete(fanout.NoMinScore) && v.hints.Equal(l.hints) && !l.isAheadOf(v.snapshot)
}

// admitListed rechecks a listed document. If it fails, its shard is told why: a stale one may have matched or placed it by a
// retracted chunk or a withheld title or value, and it may match without them too.
func (s *search) admitListed(snap *gate.Snapshot, d *fanout.Listed) (passage gate.Passage, ok bool) {
	if d.Dropped() {
		return passage, false
	}
	passage, ok = snap.Admit(d.Key, d.Chunk, nil)
	var withheld *wire.WithheldLabel
	if s.keywords != nil || d.IsPlacedByValue() {
		withheld = passage.WithheldSince(d.Reflects())
	}
	switch {
	case !ok && !snap.AllowsSome(d.Key) || !s.isWithin(snap, d.Doc):
		d.Drop()
	case !ok || !d.Heeds(withheld):
		d.MatchWithout(snap.Withheld(d.Key), snap.LabelWithheld(d.Key))
	default:
		return passage, true
	}
	s.metrics.dropped.Inc()
	return gate.Passage{}, false
}

// openListed gets the text of a verdict's winners and their context. It reports false if a newer snapshot may explain
// what it could not get.
func (s *search) openListed(ctx context.Context, from *fanout.Search, v *verdict) (current bool, err error) {
	wanted := slices.Concat(v.winners, v.neighbours)
	missing, err := from.Open(ctx, wanted, func() error { return s.chargeBytes(ctx, v) })
	if err != nil {
		return false, err
	}
	return v.snapshot.CheckValues(ctx, v.passages) && len(missing) == 0, nil
}

// hasTooManyTexts believes a shard that won't sort, or list values, only if the user may see all the documents that it
// blames, with nothing withheld.
func (s *search) hasTooManyTexts(snap *gate.Snapshot, l *listing) bool {
	for list := range l.Lists() {
		if !list.TooManyTexts {
			continue
		}
		allPass := true
		for i := range list.Documents {
			d := &list.Documents[i]
			if _, ok := s.admitListed(snap, d); ok && !d.Heeds(snap.LabelWithheld(d.Key)) {
				d.MatchWithout(nil, snap.LabelWithheld(d.Key))
			}
			allPass = allPass && !d.Dropped()
		}
		if allPass {
			return true
		}
		list.Repeat()
	}
	return false
}
