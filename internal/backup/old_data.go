package backup

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"larkmoor.example/picket/internal/admin/upgrade"
	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/cluster/protocol"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
)

// raiseOldData returns once both stores have a protocol that this binary speaks. It is the agent's work, since the
// stores of a fenced cluster stay as they are.
func (a *Agent) raiseOldData(ctx context.Context) {
	if protocol.IsKnownAndSpoken() {
		return
	}
	s := operator.NewSession(a.Cluster, a.Keys, io.Discard)
	defer s.Close()
	for warned := false; ; {
		err := upgrade.RaiseToOldest(ctx, s, func(ctx context.Context) error { return a.awaitClearance(ctx, s) })
		if err == nil || !clock.Sleep(ctx, shipEvery) {
			return
		}
		if !warned {
			a.Log.Warn("can't yet tell or raise the stores' protocol, so trying again", "cause", err)
			warned = true
		}
	}
}

// awaitClearance returns once the gateway may answer, and the permission store knows of any archive. After the raise,
// mayKeepArchive takes the lack of a clearance to mean that there is none.
func (a *Agent) awaitClearance(ctx context.Context, s *operator.Session) error {
	for {
		if err := a.MayAnswer(ctx, time.Now()); err != nil {
			return err
		}
		if closed, err := readRecord(ctx, s, token.Permissions, keys.RestoringKey); err != nil || isShut(closed) {
			return cmp.Or(err, errors.New(closed)) // should it open again, nothing else would note the earlier moves
		}
		if a.lookout.hasNoArchive() {
			return nil
		}
		stored, present, err := readClearance(ctx, a.Readers[token.Permissions])
		if err != nil || token.SameOrigin(stored.History, present.History) {
			return err
		}
		if !clock.Sleep(ctx, shipEvery/20) {
			return ctx.Err()
		}
	}
}

func (l *lookout) hasNoArchive() bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.noArchive
}
