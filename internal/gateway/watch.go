package gateway

import (
	"context"

	"larkmoor.example/picket/internal/consistency/mirror"
	"larkmoor.example/picket/internal/consistency/token"
)

// awaitNewer returns once the mirror has heard of a revision past the given ones.
func (g *gateway) awaitNewer(ctx context.Context, seen token.Pair) error {
	m, err := g.Follower.Mirror()
	if err != nil {
		return err
	}
	return m.Wait(ctx, func(p mirror.Progress) bool { return !seen.Covers(p.Received) })
}
