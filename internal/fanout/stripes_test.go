package fanout

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

// searchesRow reports whether a request covers one of the node's scores. Every fourth is in a small segment, which is searched whole.
func (n *fakeNode) searchesRow(req *wire.ShardSearchRequest, resp *wire.ShardSearchResponse, i int) bool {
	if req.Stripes <= 1 || n.rowOrder == 0 {
		return true
	}
	resp.Striped = n.rowOrder
	return i%4 == 3 || (uint64(i)+n.rowOrder)%uint64(req.Stripes) == uint64(req.Stripe)
}

// makeCostly has every pilot run out of time.
func (s *script) makeCostly(scores ...float32) {
	change(slices.Concat(s.nodes...), func(n *fakeNode) {
		n.rowOrder, n.scores = 1, scores
		n.asPilot = func(r *wire.ShardSearchResponse) { r.Ceiling, r.WantsStripes = math.MaxFloat32, true }
	})
}

func (s *script) takeSearchCounts(shard int) (counts []int) {
	change(s.nodes[shard], func(n *fakeNode) {
		counts, n.calls[wire.MethodSearch] = append(counts, n.calls[wire.MethodSearch]), 0
	})
	return counts
}

func noneHidden(uint64) bool { return false }

func TestEachReplicaSearchesOneStripeOfACostlySearch(t *testing.T) {
	runScript(t, 20, 3, func(s *script) {
		s.makeCostly(0.4, 0.3, 0.2, 0.1)
		change(s.nodes[7], func(n *fakeNode) { n.scores = []float32{0.9, 0.8, 0.7, 0.6, 0.5} })
		require.Equal(s.t, []float32{0.9, 0.8, 0.7, 0.6, 0.5, 0.4}, s.answer(s.searchWithPilot(6), 6, noneHidden))
		require.Equal(s.t, []int{1, 1, 1}, s.takeSearchCounts(7))
	})
}

// Any stripe may give up the nearest chunk for hidden documents, so the gateway must get to recheck those of each.
func TestAJoinedReplyHasWhatEachStripeHasChargedFor(t *testing.T) {
	for _, stripes := range [][]uint32{nil, {0}, {2}, {0, 1, 2}} {
		runScript(t, 20, 3, func(s *script) {
			s.makeCostly(0.4, 0.3, 0.2, 0.1)
			charged := map[uint32]*wire.Listing{}
			var want [][]byte
			for _, i := range stripes {
				charged[i] = &wire.Listing{Names: "d", NameEnds: []uint32{1}, Contents: []uint64{uint64(i)}}
				want = append(want, encode(charged[i]))
			}
			change(s.nodes[7], func(n *fakeNode) { n.charged = charged })
			found := s.searchWithPilot(6)
			require.Equal(s.t, []int{1, 1, 1}, s.takeSearchCounts(7))
			require.Equal(s.t, want, found.sources[7].charged)
			require.Equal(s.t, len(stripes) > 0, found.HasCosts())
			require.False(s.t, found.IsTooCostly())
		})
	}
}

// Where most searches are costly no replica is idle, so stripes would only add calls.
func TestStripesArePaidFor(t *testing.T) {
	runScript(t, 4, 3, func(s *script) {
		const searches = 200
		s.makeCostly(0.4, 0.3, 0.2, 0.1)
		for range searches {
			require.Equal(s.t, []float32{0.4, 0.4}, s.answer(s.searchWithPilot(2), 2, noneHidden))
		}
		require.InDelta(s.t, (searches/extraCost+stripeBurst)/(mostStripes-1), s.SharedSearches.Load(), 1)
	})
}

func TestAJoinedListThatIsCutOffIsToppedUp(t *testing.T) {
	runScript(t, 20, 3, func(s *script) {
		s.makeCostly(0.1)
		var best []float32
		for i := range 100 {
			best = append(best, 0.9-float32(i)/1000)
		}
		change(s.nodes[7], func(n *fakeNode) { n.scores = best })
		require.Equal(s.t, best, s.answer(s.searchWithPilot(100), 100, noneHidden))
	})
}

func TestAShardWhoseReplicasDifferIsSearchedWholeForAWhile(t *testing.T) {
	runScript(t, 20, 3, func(s *script) {
		s.makeCostly(0.4, 0.3, 0.2, 0.1)
		change(s.nodes[7], func(n *fakeNode) { n.scores = []float32{0.9, 0.8, 0.7} })
		change(s.nodes[7][:1], func(n *fakeNode) { n.rowOrder = 2 })
		for _, calls := range []int{4, 1, 4} {
			require.Equal(s.t, []float32{0.9, 0.8, 0.7, 0.4}, s.answer(s.searchWithPilot(4), 4, noneHidden))
			counts := s.takeSearchCounts(7)
			require.Equal(s.t, calls, counts[0]+counts[1]+counts[2])
			time.Sleep(unlikeFor * 2 / 3)
		}
	})
}

// Replicas are of the last release, have other segments, fail a call, are paused, or are stale about some chunks.
func TestNoStripingChangesAnAnswer(t *testing.T) {
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 2))
		runScript(t, 5, 2+random.IntN(3), func(s *script) {
			s.makeCostly()
			limit, steps := []int{1, 10, 100}[seed%3], 4<<random.IntN(8)
			hidden := func(id uint64) bool { return seed%2 == 0 && id%5 == 0 }
			var want []float32
			for shard, nodes := range s.nodes {
				scores := make([]float32, random.IntN(2<<(seed%8)))
				for i := range scores {
					scores[i] = float32(1+random.IntN(steps)) / float32(2*steps)
				}
				slices.SortFunc(scores, descending)
				for i, score := range scores {
					if !hidden(uint64(shard<<16 + i + 1)) {
						want = append(want, score)
					}
				}
				change(nodes, func(n *fakeNode) { n.scores = scores })
				if fault := random.IntN(8); fault == 0 {
					pause(nodes[0])
				} else if fault == 1 {
					change(nodes[:1], func(n *fakeNode) { n.failNext = errSilent })
				} else if fault < 4 {
					change(nodes[:1], func(n *fakeNode) { n.rowOrder = uint64(2 * (fault - 2)) })
				}
			}
			slices.SortFunc(want, descending)
			s.setBusy(true)
			require.Equal(s.t, want[:min(limit, len(want))], s.answer(s.searchWithPilot(limit), limit, hidden), "seed %d", seed)
		})
	}
}
