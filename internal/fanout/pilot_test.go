package fanout

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/keyword"
)

var weighedQuery = []byte("weighed")

func (n *fakeNode) sample(req *wire.ShardSearchRequest) *wire.ShardSearchResponse {
	resp := &wire.ShardSearchResponse{Progress: n.progress()}
	if req.Pilot != nil {
		resp = n.search(req.Pilot)
		if resp.PilotQuery = weighedQuery; n.asPilot != nil {
			n.asPilot(resp)
		}
	}
	resp.Samples = &wire.Samples{ListEnds: make([]uint32, len(req.SampleTerms))}
	return resp
}

// searchWithPilot returns a search by words after its first two rounds. Shard 0 is its pilot.
func (s *script) searchWithPilot(limit int) *Search {
	query := &wire.ShardSearchRequest{SampleTerms: []uint64{1, 2, 3}, Pilot: &wire.ShardSearchRequest{Limit: uint32(limit)}}
	sampling := s.Sample(s.t.Context(), s.layout, query, keyword.SliceOf(0), token.Pair{})
	return sampling.Search(s.t.Context(), &wire.Keywords{Query: weighedQuery})
}

// answer does what a gateway does with a search, and returns the winners' scores.
func (s *script) answer(found *Search, limit int, hidden func(id uint64) bool) (scores []float32) {
	for {
		ranking, minScore := found.Rank(), float32(NoMinScore)
		scores = nil
		for next := ranking.Take(limit); len(next) > 0; next = ranking.Take(limit - len(scores)) {
			for _, c := range next {
				if hidden(c.ID) {
					c.DropDocument()
				} else {
					scores = append(scores, c.Score)
				}
			}
		}
		if len(scores) == limit {
			minScore = scores[limit-1]
		}
		if !found.TopUp(s.t.Context(), minScore, nil) {
			require.True(s.t, found.Complete(minScore))
			return scores
		}
	}
}

func descending(a, b float32) int { return cmp.Compare(b, a) }

func TestThePilotIsAskedOnceAndTheOthersAboveItsThirdDocument(t *testing.T) {
	runScript(t, 20, 1, func(s *script) {
		change(s.nodes[0], func(n *fakeNode) { n.scores = []float32{0.9, 0.6, 0.4, 0.3} })
		require.Len(s.t, s.answer(s.searchWithPilot(10), 10, func(uint64) bool { return false }), 10)
		change(slices.Concat(s.nodes...), func(n *fakeNode) {
			require.Equal(s.t, 1, n.calls[wire.MethodSearch])
			if n.shard > 0 {
				require.InDeltaSlice(s.t, []float32{0.4}, n.floors, 1e-6)
			}
		})
	})
}

func TestNoPilotChangesAnAnswer(t *testing.T) {
	pilots := map[string]func(*wire.ShardSearchResponse){
		"whole": nil,
		"older release": func(r *wire.ShardSearchResponse) {
			if r.PilotQuery != nil {
				r.Candidates, r.PilotQuery = nil, nil
			}
		},
		"unfinished": func(r *wire.ShardSearchResponse) {
			r.Candidates, r.Ceiling = r.Candidates[len(r.Candidates)/3:], math.MaxFloat32
		},
		"other weights": func(r *wire.ShardSearchResponse) {
			if r.PilotQuery == nil {
				return
			}
			r.PilotQuery = []byte("other")
			for _, c := range r.Candidates {
				c.Score += 0.1
			}
		},
	}
	for name, asPilot := range pilots {
		for _, shards := range []int{1, 2, 7, 20} { // with seven, no one shard has the slice
			runScript(t, shards, 1, func(s *script) {
				for seed := range uint64(60) {
					random := rand.New(rand.NewPCG(seed, 1))
					limit, steps, stale := []int{1, 10, 100}[seed%3], 4<<random.IntN(12), random.Uint64N(3)*random.Uint64N(20)
					// The pilot is stale about its best chunks, and every shard about a few others.
					hidden := func(id uint64) bool { return id <= stale || id%11 == 0 }
					var want []float32
					change(slices.Concat(s.nodes...), func(n *fakeNode) {
						n.asPilot, n.scores = asPilot, make([]float32, random.IntN(2<<(seed%7)))
						for i := range n.scores {
							n.scores[i] = float32(1+random.IntN(steps)) / float32(2*steps)
						}
						slices.SortFunc(n.scores, descending)
						for i, score := range n.scores {
							if !hidden(uint64(n.shard<<16 + i + 1)) {
								want = append(want, score)
							}
						}
					})
					slices.SortFunc(want, descending)
					s.setBusy(seed%2 == 0)
					got := s.answer(s.searchWithPilot(limit), limit, hidden)
					require.Equal(s.t, want[:min(limit, len(want))], got, "%s, %d shards, seed %d", name, shards, seed)
				}
			})
		}
	}
}

func TestAPausedPilotIsReplacedByItsPeer(t *testing.T) {
	for paused := range 2 {
		runScript(t, 20, 2, func(s *script) {
			change(s.nodes[0], func(n *fakeNode) { n.scores = []float32{0.9, 0.8, 0.7} })
			pause(s.nodes[0][paused])
			got := s.answer(s.searchWithPilot(4), 4, func(uint64) bool { return false })
			require.Equal(s.t, []float32{0.9, 0.8, 0.7, 0.5}, got)
		})
	}
}

// setBusy makes the gateway count as busy, or not, for the next few rounds.
func (s *script) setBusy(busy bool) {
	if s.outbox.gap.Set(0); busy {
		s.outbox.gap.Set(2 * longestGap)
	}
}

func TestOnlyABusyGatewaySpendsARoundOnAPilot(t *testing.T) {
	for busy, want := range map[bool]int{false: 0, true: 19} {
		runScript(t, 20, 1, func(s *script) {
			nodes, floored := slices.Concat(s.nodes...), 0
			change(nodes, func(n *fakeNode) { n.scores = []float32{0.9, 0.8, 0.7} })
			s.setBusy(busy)
			query := &wire.ShardSearchRequest{Limit: 10, Keywords: &wire.Keywords{Query: weighedQuery}}
			require.True(s.t, s.AskPilot(s.t.Context(), s.layout, query, token.Pair{}).AskTheRest(s.t.Context()).Complete(0.8))
			change(nodes, func(n *fakeNode) {
				if require.Len(s.t, n.floors, 1); n.floors[0] > NoMinScore {
					floored++
				}
			})
			require.Equal(s.t, want, floored)
		})
	}
}

func TestOnlyAPilotThatHasAnsweredCanHaveFoundNothing(t *testing.T) {
	for _, c := range []struct {
		busy         bool
		scores       []float32
		foundNothing bool
	}{{true, nil, true}, {true, []float32{0.9}, false}, {false, nil, false}} {
		runScript(t, 20, 1, func(s *script) {
			change(slices.Concat(s.nodes...), func(n *fakeNode) { n.scores = c.scores })
			s.setBusy(c.busy)
			query := &wire.ShardSearchRequest{Limit: 10, Keywords: &wire.Keywords{Query: weighedQuery}}
			require.Equal(s.t, c.foundNothing, s.AskPilot(s.t.Context(), s.layout, query, token.Pair{}).FoundNothing(), "%+v", c)
		})
	}
}

func TestWordsWithAVectorAlwaysHaveAPilot(t *testing.T) {
	runScript(t, 20, 1, func(s *script) {
		nodes, floored := slices.Concat(s.nodes...), 0
		change(nodes, func(n *fakeNode) { n.scores = []float32{0.9, 0.8, 0.7} })
		s.setBusy(false)
		query := &wire.ShardSearchRequest{Limit: 10, Vector: []float32{1}, Keywords: &wire.Keywords{Query: weighedQuery}}
		require.True(s.t, s.AskPilot(s.t.Context(), s.layout, query, token.Pair{}).AskTheRest(s.t.Context()).Complete(0.8))
		change(nodes, func(n *fakeNode) {
			floored += len(slices.DeleteFunc(n.floors, func(f float32) bool { return f == NoMinScore }))
		})
		require.Equal(s.t, 19, floored)
	})
}
