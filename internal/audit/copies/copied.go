package copies

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/schema/wire"
)

const (
	// tailBytes at the end of a segment nearly always hold its last entry.
	tailBytes   = 32 << 10
	tailsAtOnce = 8
)

var errHole = errors.New("entries are missing")

// HasEveryChain reports whether the nodes that answered have all that is anchored and still kept. It reads only the end
// of each segment, which shows whether the next follows it.
func (s *Survey) HasEveryChain(ctx context.Context, anchors *trail.Anchors) bool {
	for _, chain := range s.Chains(anchors) {
		if keptAfter := anchors.Position.KeptAfter; chain.Latest.GetNumber() > 0 && !chain.Expired(keptAfter) && !s.has(ctx, chain, keptAfter) {
			return false
		}
	}
	return true
}

func (s *Survey) has(ctx context.Context, chain *trail.Chain, keptAfter uint64) bool {
	_, kept := chain.SplitAged(keptAfter)
	if len(kept) == 0 || kept[0].Before > 0 && kept[0].Revision >= keptAfter || !s.hasEnd(ctx, chain) {
		return false
	}
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(tailsAtOnce)
	for i, next := range kept[1:] {
		_, isArchived := s.archived.Finished(next) // segments are archived in order
		checks.Go(func() error {
			if !isArchived && !s.reaches(ctx, kept[i], next.Before) {
				return errHole
			}
			return nil
		})
	}
	return checks.Wait() == nil
}

// hasEnd wants a chain to reach its anchor. One that was not closed may be as far behind that as a copy may be.
func (s *Survey) hasEnd(ctx context.Context, chain *trail.Chain) bool {
	switch last := chain.Segments[len(chain.Segments)-1]; {
	case chain.Latest.End == wire.Anchor_END_LOST || s.reaches(ctx, last, chain.Latest.Number): // no disk has a lost end
		return true
	case chain.Latest.End == wire.Anchor_END_CLOSED:
		return false
	}
	end := trail.Chain{Segments: chain.Segments[max(0, len(chain.Segments)-2):]} // the last may have no entry yet
	head, err := end.Reach(ctx, s)
	return err == nil && chain.Latest.Newest-head.Newest <= MaxLag.Microseconds()
}

// reaches reports whether a copy of a segment goes as far as an entry.
func (s *Survey) reaches(ctx context.Context, of trail.Segment, entry uint64) bool {
	for _, c := range s.copies[of] {
		req := &wire.ReadTrailRequest{Gateway: s.Gateway, File: of.Name(), Offset: max(0, c.Size-tailBytes)}
		if tail, err := s.nodes.To(c.Node).Read(ctx, req); err == nil && trail.ShapeOf(tail.Data).Last >= entry {
			return true
		}
	}
	data, err := s.Read(ctx, of)
	return err == nil && max(of.Before, trail.ShapeOf(data).Last) >= entry
}
