package fanout

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

// One shard holds all of the best chunks, and the recheck refuses the very best.
func TestATopUpGoesOnlyToTheShardThatMayHoldMore(t *testing.T) {
	runScript(t, 20, 1, func(s *script) {
		var best []float32
		for i := range 30 {
			best = append(best, 0.99-float32(i)/100)
		}
		change(s.nodes[7], func(n *fakeNode) { n.scores = best })
		found, _ := s.search(Caller{}, 10)
		found.Rank().Take(1)[0].DropDocument()
		minScore := found.Rank().Take(10)[9].Score
		require.False(s.t, found.Complete(minScore))
		require.True(s.t, found.TopUp(s.t.Context(), minScore, nil))

		winners := found.Rank().Take(10)
		for i, c := range winners {
			require.Equal(s.t, best[1+i], c.Score)
		}
		require.False(s.t, found.TopUp(s.t.Context(), winners[9].Score, nil))
		require.True(s.t, found.Complete(winners[9].Score))
		change(s.nodes[6], func(n *fakeNode) { require.Equal(s.t, 1, n.calls[wire.MethodSearch]) })
	})
}

func TestAFloodLeavesOthersTheirConnectionAndTheirHedges(t *testing.T) {
	for _, limit := range []uint32{10, 1000} {
		runScript(t, 1, 2, func(s *script) {
			nodes, light := s.nodes[0], Caller{Name: "light"}
			change(nodes, func(n *fakeNode) { n.delay = slowSearches(200*time.Millisecond, "flood") })
			s.search(light, 10)
			var flood sync.WaitGroup
			for range 200 {
				flood.Go(func() {
					for range 10 {
						s.search(Caller{Name: "flood"}, limit)
					}
				})
			}
			flood.Wait()

			change(nodes[:1], func(n *fakeNode) { n.delay = slowSearches(200*time.Millisecond, "light") })
			s.layout.shards[0].replicas[1].routes[lightRoute].inFlight.Add(1000) // so the slow one is chosen
			_, took := s.search(light, 10)
			require.Equal(s.t, leastHedge+time.Millisecond, took)
			change(nodes, func(n *fakeNode) { require.NotSame(s.t, n.routes["flood"], n.routes["light"]) })
		})
	}
}

func TestLargeDocumentsComeAFewAtATime(t *testing.T) {
	runScript(t, 1, 1, func(s *script) {
		blob := s.blobAt(0, strings.Repeat("x", largeWindow/5))
		change(s.nodes[0], func(n *fakeNode) { n.blob = blob })
		var getters sync.WaitGroup
		for range 12 {
			getters.Go(func() {
				got, err := s.Fetch(s.t.Context(), s.layout, blob.Key(), 0, nil)
				assert.NoError(s.t, err)
				assert.Len(s.t, got, len(blob))
			})
		}
		getters.Wait()
		change(s.nodes[0], func(n *fakeNode) {
			require.Equal(s.t, 4, n.mostLarge)
			n.mostLarge = 0
		})

		full := errors.New("full")
		refusing := WithCaller(context.Background(), Caller{Reserve: func(int) error { return full }})
		_, err := s.Fetch(refusing, s.layout, blob.Key(), 0, nil)
		require.ErrorIs(s.t, err, full)
		change(s.nodes[0], func(n *fakeNode) { require.Zero(s.t, n.mostLarge, "it was refused before it was sent") })
	})
}
