package view

import (
	"context"
	"errors"
	"time"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/mirror"
	"larkmoor.example/picket/internal/consistency/token"
)

// MirrorTimeout is how long a query waits for the mirror to reach its fence.
const MirrorTimeout = 3 * time.Second

// AtSnapshot calls read with one snapshot no older than bound, once the mirror has it.
func (v *View) AtSnapshot(ctx context.Context, bound token.Token, user string, read func(*mirror.Snapshot)) error {
	m, err := v.Follower.Mirror()
	if err != nil {
		return err
	}
	// The mirror may have writes that were sent after the fence, and a snapshot's time is no earlier than those.
	readNow := func(snap *mirror.Snapshot) {
		snap.Token.Time = max(snap.Token.Time, v.Follower.Fencer.Time())
		read(snap)
	}
	if err = m.Read(bound, user, readNow); !errors.Is(err, mirror.ErrBehind) {
		return err
	}
	patience, cancel := context.WithTimeout(ctx, MirrorTimeout)
	defer cancel()
	if m.Wait(patience, func(p mirror.Progress) bool { return p.Closed != token.Pair{} && p.Closed.Covers(bound.Pair) }) == nil {
		if err = m.Read(bound, user, readNow); !errors.Is(err, mirror.ErrBehind) {
			return err
		}
	}
	return refusal.Unavailable(refusal.CatchingUp, "this gateway has not caught up with the stores")
}

// SnapshotNow returns the snapshot that a query without tokens would get.
func (v *View) SnapshotNow(ctx context.Context) (at token.Token, err error) {
	bound, err := v.BeginFence().Bound(ctx, token.Token{})
	if err == nil {
		err = v.AtSnapshot(ctx, bound, "", func(snap *mirror.Snapshot) { at = snap.Token })
	}
	return at, err
}

// Serving returns the refusal that a query would get, if any.
func (v *View) Serving(ctx context.Context) error {
	_, err := v.SnapshotNow(ctx)
	return err
}
