package fanout

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/content"
)

func TestContentIsAbsentOnlyIfEveryNodeThatCouldHaveItSaysSo(t *testing.T) {
	runScript(t, 2, 2, func(s *script) {
		fetch := func(l *Layout) error {
			_, err := s.FetchRemains(s.t.Context(), l, content.Key{Doc: "d", ID: 1}, 0)
			require.Error(s.t, err)
			return err
		}
		require.ErrorIs(s.t, fetch(s.layout), ErrAbsent)

		placement, err := FirstPlacement([]int{0, 1, 2}).MarshalVT()
		require.NoError(s.t, err)
		grown, err := s.Layout(placement)
		require.NoError(s.t, err)
		require.NotErrorIs(s.t, fetch(grown), ErrAbsent, "this host's cluster.json lacks shard 2")

		old := *s.layout
		old.config = &cluster.Config{}
		require.NotErrorIs(s.t, fetch(&old), ErrAbsent, "nodes have come or gone since the fetch began")

		pause(s.nodes[1][0])
		require.NotErrorIs(s.t, fetch(s.layout), ErrAbsent)
	})
}
