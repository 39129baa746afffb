package store

import (
	"context"
	"sync"
	"sync/atomic"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/wire"
)

var errNotCompared = refusal.Unavailable(refusal.CatchingUp, "this replica has not found all to be alike")

func (s *server) compare(ctx context.Context, _ *wire.Empty) (*wire.Empty, error) {
	answer := make(chan bool, 1)
	l := s.incarnation.Load()
	if l == nil || !l.post(func() { answer <- l.replica.AreAlike() }) {
		return nil, errNotCompared
	}
	select {
	case areAlike := <-answer:
		if !areAlike {
			return nil, errNotCompared
		}
		return &wire.Empty{}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// AreAlike reports whether all of the store's replicas have been found to have the same keys and values. If not, they
// compare themselves at full speed for as long as it is called again, and one that differs is repaired.
func (c *Client) AreAlike(ctx context.Context) bool { return c.anyAccepts(ctx, wire.MethodCompare) }

// anyAccepts makes a call to every replica, and reports whether one of them succeeded.
func (c *Client) anyAccepts(ctx context.Context, method wire.Method) bool {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	var accepted atomic.Bool
	var calls sync.WaitGroup
	for _, peer := range c.quick {
		calls.Go(func() {
			if peer.Call(ctx, method, &wire.Empty{}, &wire.Empty{}) == nil {
				accepted.Store(true)
			}
		})
	}
	calls.Wait()
	return accepted.Load()
}
