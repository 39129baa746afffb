package store

import (
	"context"
	"errors"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/replica"
)

// overhearEvery is how often a replica polls its peers to see whether it is still on their rosters.
const overhearEvery = time.Second

const supersededProblem = "another process has taken its place, so it answers nothing: " +
	"if this replica was moved or its directory copied, stop this process"

// liveUnlessSuperseded runs one incarnation after another for as long as each is superseded. The
// next one waits, and joins only if the peers address this process and not its rival.
func (s *server) liveUnlessSuperseded(ctx context.Context) error {
	for {
		err := s.live(ctx)
		if !errors.Is(err, replica.ErrSuperseded) {
			return err
		}
		if ctx.Err() != nil {
			return nil
		}
		s.cfg.Log.Error(supersededProblem)
		s.superseded.Store(true)
	}
}

// overhear polls the peers until ctx ends. Safety doesn't rest on it.
func (s *server) overhear(ctx context.Context) {
	clock.Every(ctx, overhearEvery, func() {
		l := s.incarnation.Load()
		for i, peer := range s.peers {
			if l == nil || i == s.self {
				continue
			}
			peer.Go(wire.MethodPoll, nil, overhearEvery, func(encoded []byte, err error) {
				if reply := new(wire.PollResponse); err == nil && reply.UnmarshalVT(encoded) == nil {
					l.post(func() { l.replica.Overhear(reply) })
				}
			})
		}
	})
}
