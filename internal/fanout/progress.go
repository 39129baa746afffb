package fanout

import (
	"context"
	"math/bits"
	"slices"
	"time"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// coverage is a set of partitions.
type coverage [keys.Partitions / 8]byte

func (c *coverage) add(covers []byte) {
	for i, b := range covers[:min(len(covers), len(c))] {
		c[i] |= b
	}
}

func (c *coverage) whole() bool { return countCovered(c[:]) == keys.Partitions }

func countCovered(covers []byte) (n int) {
	for _, b := range covers {
		n += bits.OnesCount8(b)
	}
	return n
}

func pairOf(p *wire.Progress) token.Pair {
	return token.Pair{
		{History: p.GetPermissionsHistory(), Revision: p.GetPermissions()},
		{History: p.GetVersionsHistory(), Revision: p.GetVersions()},
	}
}

// Await returns once each owner that answers at all has a replica that has taken in need.
// First, every fresh replica gets half a second to take in wish, which covers need. So the
// caller finds its recent writes to the other store too, and its next search finds the same.
func (x *Index) Await(ctx context.Context, l *Layout, need, wish token.Pair) error {
	const step, wishSteps = 100 * time.Millisecond, 5
	for n := 0; ; n++ {
		goal := need
		if n < wishSteps {
			goal = wish
		}
		req := &wire.ProgressRequest{
			Permissions: goal[0].Revision, Versions: goal[1].Revision, WaitMs: uint32(step.Milliseconds()),
		}
		news := make(chan struct{}, 1)
		behind := func(s *shard) bool {
			reached, fresh := s.reached(goal)
			return (reached == 0 || n < wishSteps && reached < fresh) && (n == 0 || s.answering() > 0) && l.owns(s)
		}
		for _, s := range l.shards {
			if behind(s) {
				for _, r := range s.replicas {
					s.askProgress(r, req, func(error) { signal(news) })
				}
			}
		}
		for again := time.After(step); again != nil; {
			if !slices.ContainsFunc(l.shards, behind) {
				return nil
			}
			select {
			case <-news:
			case <-again:
				again = nil
			case <-ctx.Done():
				return refusal.Unavailable(refusal.CatchingUp, "the index has not yet taken in the writes named in at_least")
			}
		}
	}
}
