package fanout

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

// fakeCopies is how many replicas a fakeNode wants for a costly search.
const fakeCopies = 3

// makeCostly gives a shard thirty chunks. A replica's share finds those whose number is its own, modulo every, and all
// but the best ten.
func makeCostly(nodes []*fakeNode, every int) (scores []float32) {
	for i := range 30 {
		scores = append(scores, 0.99-float32(i)/100)
	}
	for number := range nodes {
		change(nodes[number:number+1], func(n *fakeNode) {
			n.scores, n.finds = scores, func(i int) bool { return i%every == number || i >= 10 }
		})
	}
	return scores
}

// finish does what a gateway does after the first round, if the recheck passes everything.
func (s *script) finish(found *Search) (scores []float32, complete bool) {
	for {
		scores = nil
		for _, c := range found.Rank().Take(10) {
			scores = append(scores, c.Score)
		}
		minScore := float32(NoMinScore)
		if len(scores) == 10 {
			minScore = scores[9]
		}
		if !found.TopUp(s.t.Context(), minScore, nil) {
			return scores, found.Complete(minScore)
		}
	}
}

func countSearches(nodes []*fakeNode) (calls, wholes int) {
	change(nodes, func(n *fakeNode) { calls, wholes = calls+n.calls[wire.MethodSearch], wholes+n.wholes })
	return calls, wholes
}

func TestReplicasShareACostlySearch(t *testing.T) {
	runScript(t, 2, fakeCopies, func(s *script) {
		want := makeCostly(s.nodes[0], fakeCopies)[:10]
		found, took := s.search(Caller{}, 10)
		got, complete := s.finish(found)
		require.Equal(s.t, want, got)
		require.True(s.t, complete)
		require.Equal(s.t, 2*time.Millisecond, took)
		calls, wholes := countSearches(s.nodes[0])
		require.Equal(s.t, [2]int{fakeCopies, 0}, [2]int{calls, wholes})
		calls, _ = countSearches(s.nodes[1])
		require.Equal(s.t, 1, calls, "the shard where it is cheap is asked once")
	})
}

func TestADropBelowTheFloorOfASharedSearchIsToppedUp(t *testing.T) {
	runScript(t, 1, fakeCopies, func(s *script) {
		all := makeCostly(s.nodes[0], fakeCopies)
		found, _ := s.search(Caller{}, 10)
		for _, c := range found.Rank().Take(12) {
			c.DropDocument()
		}
		got, complete := s.finish(found)
		require.Equal(s.t, all[12:22], got)
		require.True(s.t, complete)
	})
}

// Whatever becomes of the replicas after they were last probed, an answer has the shares of enough different ones that
// were fit to give them, or else a whole search.
func TestASharedSearchIsWholeWhateverBecomesOfTheReplicas(t *testing.T) {
	const unfit = 0.995 // the score of a chunk that only an unfit replica proposes
	mishaps := []func(*fakeNode){
		func(*fakeNode) {},
		func(n *fakeNode) { n.resumed = make(chan struct{}) },
		func(n *fakeNode) { n.failNext = errors.New("it has crashed") },
		func(n *fakeNode) { n.delay = slowSearches(200*time.Millisecond, "") },
		func(n *fakeNode) { n.finds = nil }, // it runs the older protocol
		func(n *fakeNode) { n.covers, n.scores = n.covers[:len(n.covers)/2], []float32{unfit} },
	}
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 1))
		replicas := 2 + rng.IntN(5)
		runScript(t, 1, replicas, func(s *script) {
			nodes := s.nodes[0]
			best := makeCostly(nodes, 10)[:10]
			for _, i := range rng.Perm(replicas)[1:] {
				change(nodes[i:i+1], mishaps[rng.IntN(len(mishaps))])
			}
			found, took := s.search(Caller{}, 10)
			got, complete := s.finish(found)
			require.True(s.t, complete, "seed %d", seed)
			require.LessOrEqual(s.t, took, 500*time.Millisecond, "seed %d", seed)
			require.NotContains(s.t, got, float32(unfit), "seed %d", seed)
			shares := slices.DeleteFunc(got, func(score float32) bool { return !slices.Contains(best, score) })
			require.GreaterOrEqual(s.t, len(shares), min(replicas, fakeCopies), "seed %d", seed)
		})
	}
}

func TestAShareAloneIsPartial(t *testing.T) {
	runScript(t, 1, fakeCopies, func(s *script) {
		makeCostly(s.nodes[0], fakeCopies)
		time.AfterFunc(time.Millisecond/2, func() { pause(s.nodes[0]...) })
		found, _ := s.search(Caller{}, 10)
		got, complete := s.finish(found)
		require.Len(s.t, got, 10)
		require.False(s.t, complete)
	})
}

func TestAHedgeOfAShareIsOneMoreShare(t *testing.T) {
	for slow := range fakeCopies + 1 {
		runScript(t, 1, fakeCopies+2, func(s *script) {
			makeCostly(s.nodes[0], 10)
			change(s.nodes[0][slow:slow+1], func(n *fakeNode) { n.delay = slowSearches(200*time.Millisecond, "") })
			_, took := s.search(Caller{}, 10)
			require.Less(s.t, took, 3*leastHedge)
			_, wholes := countSearches(s.nodes[0])
			require.Zero(s.t, wholes)
		})
	}
}

func TestASharedReplyHasTheLeastProgressAndReflectsTheMost(t *testing.T) {
	runScript(t, 1, fakeCopies, func(s *script) {
		makeCostly(s.nodes[0], fakeCopies)
		for i := range s.nodes[0] {
			change(s.nodes[0][i:i+1], func(n *fakeNode) { n.revision = uint64(5 + i) })
		}
		found, _ := s.search(Caller{}, 10)
		require.Equal(s.t, [2]uint64{7, 7}, found.Reflects())
		for _, c := range found.Rank().Take(10) {
			require.EqualValues(s.t, 5, c.Reflects())
		}
	})
}

// An engine raises to the floor an exact score that falls just short of it, and this floor is from before the recheck.
func TestNoResultHasTheScoreOfAForbiddenChunkThatWasTheFloor(t *testing.T) {
	runScript(t, 2, fakeCopies, func(s *script) {
		const forbidden, justShort = float32(0.9001), float32(0.9)
		makeCostly(s.nodes[0], fakeCopies)
		change(s.nodes[0], func(n *fakeNode) {
			n.scores, n.finds = append(n.scores[:9:9], justShort), func(int) bool { return true }
		})
		change(s.nodes[1], func(n *fakeNode) { n.scores = []float32{forbidden} })
		time.AfterFunc(time.Millisecond/2, func() { change(s.nodes[0], func(n *fakeNode) { n.scores[9] = forbidden }) })
		found, _ := s.search(Caller{}, 10)
		change(s.nodes[0], func(n *fakeNode) { n.scores[9] = justShort })
		found.candidate(&found.sources[1], 0).DropDocument()
		got, complete := s.finish(found)
		require.Equal(s.t, justShort, got[9])
		require.True(s.t, complete)
	})
}
