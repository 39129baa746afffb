package copies

import (
	"context"
	"fmt"
	"slices"

	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/cluster"
)

// Spare gives a node that stays whatever only some leaving ones have of the trail. It knows nothing of silent ones.
func (s *Survey) Spare(ctx context.Context, leaving []string) error {
	for segment, all := range s.copies {
		var longest Copy
		var elsewhere int64
		for _, c := range all {
			if !slices.Contains(leaving, c.Node) {
				elsewhere = max(elsewhere, c.Size)
			} else if c.Size > longest.Size {
				longest = c
			}
		}
		// A gateway has all of the chain that it is writing, whatever the listings caught.
		if longest.Size <= elsewhere || segment.Chain == s.listings[s.Gateway].GetChain() && !slices.Contains(leaving, s.Gateway) {
			continue
		}
		if err := s.copyOff(ctx, segment, longest.Node, leaving); err != nil {
			return err
		}
	}
	return nil
}

func (s *Survey) copyOff(ctx context.Context, of trail.Segment, from string, leaving []string) error {
	others := s.rank(from)
	at := slices.IndexFunc(others, func(n cluster.Node) bool {
		// The trail's own gateway must find for itself that its disk has lost something.
		return s.Silent[n.Name] == nil && n.Name != s.Gateway && !slices.Contains(leaving, n.Name)
	})
	if at < 0 {
		return fmt.Errorf("no node that stays can take it from %s", from)
	}
	return s.Mend(ctx, of, []string{others[at].Name})
}
