package fanout

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/schema/wire"
)

// searchesOf makes some searches, and returns how many calls each node got for them.
func (s *script) searchesOf(searches int, nodes []*fakeNode) (calls []int) {
	change(nodes, func(n *fakeNode) { n.calls[wire.MethodSearch] = 0 })
	for range searches {
		found, _ := s.search(Caller{}, 10)
		require.True(s.t, found.Complete(NoMinScore))
	}
	change(nodes, func(n *fakeNode) { calls = append(calls, n.calls[wire.MethodSearch]) })
	return calls
}

func TestAReplicaThatIsAheadInAMoveGetsOnlyItsShare(t *testing.T) {
	runScript(t, 2, 4, func(s *script) {
		change(s.nodes[0][:1], func(n *fakeNode) { n.covers = bytes.Repeat([]byte{0xff}, len(n.covers)) })
		time.Sleep(time.Second)
		total := 0
		for _, calls := range s.searchesOf(400, s.nodes[0]) {
			require.Positive(t, calls)
			total += calls
		}
		require.Equal(t, 400, total)
	})
}

func TestAChangedListKeepsTheReplicasThatStay(t *testing.T) {
	runScript(t, 2, 3, func(s *script) {
		s.stop()
		all, before := s.config(), s.layout
		fewer := all.Clone()
		fewer.Nodes = fewer.Nodes[1:]
		for _, c := range []struct {
			config *cluster.Config
			listed bool
		}{{fewer, false}, {all.Clone(), true}} {
			s.config = func() *cluster.Config { return c.config }
			require.False(t, s.IsCurrent(s.layout))
			var err error
			s.layout, err = s.Layout(nil)
			require.NoError(t, err)
			s.run()
			time.Sleep(time.Second)
			require.Equal(t, c.listed, s.searchesOf(300, s.nodes[0])[0] > 0)
			require.Contains(t, s.layout.shards[0].replicas, before.shards[0].replicas[1])
			require.Same(t, before.shards[1], s.layout.shards[1])
			s.stop()
		}
	})
}
