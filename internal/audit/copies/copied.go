package copies

import (
	"context"
	"slices"

	"larkmoor.example/picket/internal/audit/trail"
)

// HasEveryChain reports whether the nodes that answered have a copy of each chain that is anchored and still kept.
// It reads only the end of an open chain, so it doesn't find a segment that is missing from the middle of one.
func (s *Survey) HasEveryChain(ctx context.Context, anchors *trail.Anchors) bool {
	return !slices.ContainsFunc(s.Chains(anchors), func(chain *trail.Chain) bool {
		return chain.Latest.GetNumber() > 0 && !chain.Expired(anchors.Position.KeptAfter) && !s.has(ctx, chain)
	})
}

// has wants a chain that was being written to reach its anchor, or to be no further behind it than a copy may be.
func (s *Survey) has(ctx context.Context, chain *trail.Chain) bool {
	if len(chain.Segments) == 0 || chain.Ended() {
		return len(chain.Segments) > 0
	}
	end := trail.Chain{Segments: chain.Segments[max(0, len(chain.Segments)-2):]} // the last may have no entry yet
	head, err := end.Reach(ctx, s)
	return err == nil && (head.Number >= chain.Latest.Number || chain.Latest.Newest-head.Newest <= MaxLag.Microseconds())
}
