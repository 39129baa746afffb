package audit

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/audit/copies"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/schema/wire"
)

type silentKeeper struct{ copies.Node }

func (silentKeeper) List(context.Context, *wire.ListTrailRequest) (*wire.ListTrailResponse, error) {
	return &wire.ListTrailResponse{}, errors.New("connection refused")
}

func TestAKeeperThatHasFallenSilentVouchesForNoCopy(t *testing.T) {
	s := &Service{nodes: copies.Nodes{To: func(string) copies.Node { return silentKeeper{} }}}
	s.Cluster = cluster.Fixed(&cluster.Config{Nodes: []cluster.Node{{Name: "gateway-1"}}})
	require.True(t, s.anyRestarted(t.Context(), map[string]uint64{"gateway-1": 7}))
	require.False(t, s.anyRestarted(t.Context(), map[string]uint64{"gateway-1": 0}), "it was silent when the copies were counted")
}

func TestACountOfCopiesLapsesWhenANodeLeaves(t *testing.T) {
	s, open := &Service{}, &chain{}
	s.Cluster = cluster.Fixed(&cluster.Config{Nodes: []cluster.Node{{Name: "gateway-1"}}})
	s.chain.Store(open)
	s.tidied.Store(&tidyReport{chain: open, config: s.Cluster.Config()})
	require.Empty(t, s.Faults(t.Context()))
	s.tidied.Store(&tidyReport{chain: open, config: &cluster.Config{Nodes: []cluster.Node{{Name: "gateway-0"}, {Name: "gateway-1"}}}})
	require.NotEmpty(t, s.Faults(t.Context()))
}
