package search

import (
	"context"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/fanout"
)

// A document that is patched, or whose title or values are cleared, was indexed long ago, and so must not be missing from a
// complete answer. A search waits for the shards to index it again, and is partial if they don't. It does so whatever it
// asks for, or else the wait would show that the query matched what a patch has removed.

// noteRelabelled raises the verdict's relabelled to what some shards' answers lack.
func (s *search) noteRelabelled(v *verdict, found *fanout.Search) {
	isWanted := func(doc string) bool { return s.isWithin(v.snapshot, doc) }
	v.relabelled = max(v.relabelled, v.snapshot.RelabelledUntil(found.OldestVersions(), found.VersionsOf, isWanted))
}

// awaitRelabelled reports whether the shards must be asked again, since they lacked some such document.
func (s *search) awaitRelabelled(ctx context.Context, v *verdict) bool {
	if v.relabelled == 0 || s.labelsAreLate {
		return false
	}
	// They are asked once more even if some are late, since those may not be the ones that matter.
	history := v.snapshot.Token().Pair[token.Versions].History
	s.labelsAreLate = !s.awaitVersions(ctx, token.Point{History: history, Revision: v.relabelled})
	if s.tally != nil {
		s.tally.Listing = nil
	}
	return true
}
