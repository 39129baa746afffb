package store

import (
	"context"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/replica"
	"larkmoor.example/picket/internal/store/state"
)

// upgradePause is how often a leader asks whether there is anything to upgrade.
const upgradePause = 250 * time.Millisecond

// upgrade takes the machine's steps while this replica leads, as bulk writes, so that others go between them.
func (s *server) upgrade(ctx context.Context) {
	for ctx.Err() == nil {
		if !s.upgradeStep(ctx) {
			clock.Sleep(ctx, upgradePause)
		}
	}
}

// needsUpgrade reports whether this replica is known to have a step left.
func (s *server) needsUpgrade() bool {
	machine, upgrades := s.cfg.Machine.(state.Upgrader)
	l := s.incarnation.Load()
	if !upgrades || l == nil {
		return false
	}
	view, err := l.replica.View(0)
	if err != nil {
		return false
	}
	defer view.Close()
	needed, err := machine.NeedsUpgrade(view)
	return err == nil && needed
}

// upgradeStep reports whether it took one. What fails is tried again, by whichever replica leads then.
func (s *server) upgradeStep(ctx context.Context) bool {
	l := s.incarnation.Load()
	if l == nil || !l.status.Load().Leading || !s.needsUpgrade() {
		return false
	}
	encoded, _ := (&wire.Command{Author: s.cfg.Name, Stamp: &wire.Point{}, Upgrade: true, Bulk: true}).MarshalVT()
	ended := make(chan error, 1)
	w, err := replica.NewWrite(encoded, 0, func(_ *wire.Outcome, err error) { ended <- err })
	if err != nil || !l.post(func() { l.replica.Write(w) }) {
		return false
	}
	select {
	case err := <-ended:
		return err == nil
	case <-ctx.Done():
		return false
	}
}
