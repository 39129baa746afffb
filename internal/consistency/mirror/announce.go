package mirror

import (
	"context"
	"sync/atomic"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// Each store is a witness of the other. An only replica that has been replaced, or a
// whole majority, has no peer to disagree with, and an old gateway beside it sees nothing
// wrong. So whenever a store has a new term, a gateway announces a point of it in the
// other store: an empty write with that stamp. No mirror passes an announcement until
// the replicas that it polls have confirmed it, which the replaced ones never can.

// Announcement returns the command for the other store that announces what has been
// seen of store s, if that is due and may be sent now. A store on hold is not announced:
// it may be a replaced copy that has found itself out.
func (m *Mirror) Announcement(s token.Store, seen *wire.Point) (_ *wire.Command, due bool) {
	m.feed.Lock()
	defer m.feed.Unlock()
	last := m.pairing.Announced(s.Other())
	switch {
	case seen.GetTerm() == 0 || seen.History == last.GetHistory() && seen.Term <= last.GetTerm():
		return nil, false
	case seen.History != m.pairing.Received(s).History || m.Control(s, keys.LossKey) != nil:
	case len(m.pairing.Claims(s.Other())) == 0:
		return &wire.Command{Stamp: seen}, true
	}
	return nil, true
}

// An announcer lets one goroutine at a time announce one store.
type announcer struct {
	turn chan struct{}
	// term is the latest that is known to have been announced.
	term atomic.Uint64
}

// Announce returns once the newest term of store s has been announced, or can't be now.
// It costs nothing except just after an election. Gateways may race, which does no harm.
func (f *Follower) Announce(ctx context.Context, s token.Store) {
	a, m, seen := &f.announcers[s], f.current.Load(), f.stores[s].Seen()
	if m == nil || seen.GetTerm() == a.term.Load() {
		return
	}
	select {
	case a.turn <- struct{}{}:
		defer func() { <-a.turn }()
	case <-ctx.Done():
		return
	}
	command, due := m.Announcement(s, seen)
	if command != nil && seen.Term != a.term.Load() {
		_, err := f.stores[s.Other()].Write(ctx, command)
		due = err != nil
	}
	if !due {
		a.term.Store(seen.Term)
	}
}
