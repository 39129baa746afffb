package copies

import (
	"context"
	"fmt"
	"slices"

	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/cluster"
)

// Spare gives a node that stays whatever only some leaving ones have of the trail. It knows nothing of silent ones.
// The gateway's own disk doesn't count as staying, or its loss just afterwards would take the only copy.
func (s *Survey) Spare(ctx context.Context, leaving []string) error {
	for segment, all := range s.copies {
		if !slices.Contains(leaving, s.Gateway) {
			all = slices.DeleteFunc(all, func(c Copy) bool { return c.Node == s.Gateway })
			s.copies[segment] = all
		}
		var longest Copy
		var elsewhere int64
		for _, c := range all {
			if s.keepsFor(c.Node, leaving) {
				elsewhere = max(elsewhere, c.Size)
			} else if slices.Contains(leaving, c.Node) && c.Size > longest.Size {
				longest = c
			}
		}
		if longest.Size <= elsewhere {
			continue
		}
		if err := s.copyOff(ctx, segment, longest.Node, leaving); err != nil {
			return err
		}
	}
	return nil
}

// keepsFor reports whether a node's copy is sure to outlast those of some leaving nodes. A store's isn't while the gateway stays:
// until they have left, their copies can make the store's surplus.
func (s *Survey) keepsFor(node string, leaving []string) bool {
	mayBeSurplus := s.isStore(node) && s.current() && !slices.Contains(leaving, s.Gateway)
	return !mayBeSurplus && !slices.Contains(leaving, node)
}

func (s *Survey) copyOff(ctx context.Context, of trail.Segment, from string, leaving []string) error {
	best := func() []string {
		others := slices.DeleteFunc(cluster.Names(s.rank(from)), func(name string) bool {
			// The trail's own gateway must find for itself that its disk has lost something.
			return s.Silent[name] != nil || name == s.Gateway || !s.keepsFor(name, leaving)
		})
		return others[:min(1, len(others))]
	}
	if len(best()) == 0 {
		return fmt.Errorf("no node that stays can take it from %s", from)
	}
	return s.MendOnAny(ctx, of, best)
}
