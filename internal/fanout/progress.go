package fanout

import (
	"context"
	"math/bits"
	"slices"
	"time"

	"larkmoor.example/picket/internal/record"
	"larkmoor.example/picket/internal/refusal"
	"larkmoor.example/picket/internal/token"
	"larkmoor.example/picket/internal/wire"
)

// coverage is a set of partitions.
type coverage [record.Partitions / 8]byte

func (c *coverage) add(covers []byte) {
	for i, b := range covers[:min(len(covers), len(c))] {
		c[i] |= b
	}
}

func (c *coverage) whole() bool { return countCovered(c[:]) == record.Partitions }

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

// Await returns once each owner that answers at all has a replica that has taken in the pair.
// The other replicas get one step to do so too, so that the caller's next search finds the same.
func (x *Index) Await(ctx context.Context, l *Layout, need token.Pair) error {
	const step = 100 * time.Millisecond
	req := &wire.ProgressRequest{Permissions: need[0].Revision, Versions: need[1].Revision, WaitMs: uint32(step.Milliseconds())}
	for first := true; ; first = false {
		news := make(chan struct{}, 1)
		behind := func(s *shard) bool {
			reached, fresh := s.reached(need)
			if first {
				return (reached == 0 || reached < fresh) && l.owns(s)
			}
			return reached == 0 && s.answering() > 0 && l.owns(s)
		}
		for _, s := range l.shards {
			if behind(s) {
				for _, r := range s.replicas {
					r.askProgress(req, news)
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
