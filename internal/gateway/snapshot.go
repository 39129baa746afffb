package gateway

import (
	"context"
	"errors"
	"time"

	"larkmoor.example/picket/internal/consistency/mirror"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/refusal"
)

// mirrorPatience is how long a query waits for the mirror to reach its fence.
const mirrorPatience = 3 * time.Second

// atSnapshot calls read with one snapshot no older than bound, once the mirror has it.
func (g *gateway) atSnapshot(ctx context.Context, bound token.Token, user string, read func(*mirror.Snapshot)) error {
	m, err := g.follower.Mirror()
	if err != nil {
		return err
	}
	// The mirror may have writes that were sent after the fence, and a snapshot's time is no earlier than those.
	readNow := func(snap *mirror.Snapshot) {
		snap.Token.Time = max(snap.Token.Time, g.follower.Fencer.Time())
		read(snap)
	}
	if err = m.Read(bound, user, readNow); !errors.Is(err, mirror.ErrBehind) {
		return err
	}
	patience, cancel := context.WithTimeout(ctx, mirrorPatience)
	defer cancel()
	if m.Wait(patience, func(p mirror.Progress) bool { return p.Closed != token.Pair{} && p.Closed.Covers(bound.Pair) }) == nil {
		if err = m.Read(bound, user, readNow); !errors.Is(err, mirror.ErrBehind) {
			return err
		}
	}
	return refusal.Unavailable(refusal.CatchingUp, "this gateway has not caught up with the stores")
}

// snapshotNow returns the snapshot that a query without tokens would get.
func (g *gateway) snapshotNow(ctx context.Context) (at token.Token, err error) {
	bound, err := g.beginFence().bound(ctx, token.Token{})
	if err == nil {
		err = g.atSnapshot(ctx, bound, "", func(snap *mirror.Snapshot) { at = snap.Token })
	}
	return at, err
}

// serving returns the refusal that a query would get, if any.
func (g *gateway) serving(ctx context.Context) error {
	_, err := g.snapshotNow(ctx)
	return err
}
