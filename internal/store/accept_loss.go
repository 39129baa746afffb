package store

import (
	"context"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/wire"
)

var errNotWaiting = refusal.Unavailable(refusal.CatchingUp, "the replica is not waiting in a majority of empty disks")

// acceptLoss succeeds only if the replica was waiting for it.
func (s *server) acceptLoss(ctx context.Context, _ *wire.Empty) (*wire.Empty, error) {
	if s.damage.Load() != nil && s.giveUpDamaged(ctx) {
		return nil, errNotWaiting // it will be, once it has started empty
	}
	accepted := make(chan bool, 1)
	l := s.incarnation.Load()
	if l == nil || !l.post(func() { accepted <- l.replica.AcceptLoss() }) {
		return nil, errNotWaiting
	}
	select {
	case waiting := <-accepted:
		if !waiting {
			return nil, errNotWaiting
		}
		return &wire.Empty{}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// giveUpDamaged has a replica that can't use its damaged files set them aside, and reports whether it will. That
// needs a sound replica to go on from, and a majority that is damaged or empty, so that waiting could mend nothing.
func (s *server) giveUpDamaged(ctx context.Context) bool {
	peers := s.countPeers(ctx)
	if unsound := 1 + peers.answered - peers.sound; peers.sound == 0 || unsound <= len(s.peers)/2 {
		return false
	}
	select {
	case s.lossAccepted <- struct{}{}:
		return true
	default: // it is trying its files again, and the operator's command asks again
		return false
	}
}

// AcceptLoss lets a store go on, on hold, although a majority of its disks are empty.
// It reports whether any replica was waiting for that.
func (c *Client) AcceptLoss(ctx context.Context) bool {
	return c.anyAccepts(ctx, wire.MethodAcceptLoss)
}
