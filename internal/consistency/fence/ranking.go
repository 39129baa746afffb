package fence

import (
	"cmp"
	"slices"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/schema/wire"
)

// leaderHandicap is how many times slower than the leader a follower may be, and still be polled in its place.
// The leader is its store's busiest machine, and every write waits for it.
const leaderHandicap = 3

// A ranking says which replicas a round polls first. Any majority makes a fence, so a bad ranking only costs time.
type ranking struct{ replicas []standing }

type standing struct {
	// trip is how long its replies take.
	trip  clock.Mean
	leads bool
	// suspect says that it has failed, or been late, since its last reply.
	suspect bool
}

func (s *standing) cost() time.Duration {
	cost := s.trip.Get()
	if s.leads {
		cost = (cost + leastGap) * leaderHandicap
	}
	if s.suspect {
		cost += time.Hour
	}
	return cost
}

// order returns all the replicas, best first.
func (r *ranking) order() []int {
	order := make([]int, len(r.replicas))
	for replica := range order {
		order[replica] = replica
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(r.replicas[a].cost(), r.replicas[b].cost()) })
	return order
}

func (r *ranking) suspect(replicas []int) {
	for _, replica := range replicas {
		r.replicas[replica].suspect = true
	}
}

func (r *ranking) hear(replica int, reply *wire.PollResponse, err error, took time.Duration) {
	s := &r.replicas[replica]
	if s.suspect = err != nil; !s.suspect {
		s.trip.Add(took, slowestTrip)
		s.leads = int(reply.Leader) == replica+1
	}
}
