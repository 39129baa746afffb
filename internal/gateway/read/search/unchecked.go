package search

import "context"

// A shard filters and sorts by values that are yet to be compared with retracted text. If a search compared only those of the
// documents that were proposed, then its wait, or a partial answer, would confirm a guess at one. So it compares those of
// every document that it could return, whatever its filter says.

// noteUnchecked passes over what is retracted after the comparison, which was no secret when the search began.
func (s *search) noteUnchecked(v *verdict) {
	if !s.hasCompared && (len(s.where) > 0 || s.order != nil && s.order.Key != "") {
		v.unchecked = v.snapshot.Unchecked(func(doc string) bool { return s.isWithin(v.snapshot, doc) })
	}
}

// compareUnchecked must come before any of the verdict's passages is opened.
func (s *search) compareUnchecked(ctx context.Context, v *verdict) {
	if s.hasCompared = true; !v.snapshot.CompareAll(ctx, v.unchecked) {
		s.lostText = true
	}
}
