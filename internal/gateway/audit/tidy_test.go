package audit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/audit/copies"
	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/schema/wire"
)

func TestALostCopyIsPutOffOnlyForASilentNodeThatHadIt(t *testing.T) {
	config := &cluster.Config{Nodes: []cluster.Node{{Name: "gateway-0"}, {Name: "index-0-0"}, {Name: "gateway-1"}}}
	keepers := map[string]copies.Node{}
	for _, node := range config.Nodes {
		keepers[node.Name] = &copies.Keeper{Name: node.Name, Data: trail.OnDisk(t.TempDir())}
	}
	segment := trail.Segment{Chain: 7}
	for _, name := range []string{"gateway-0", "gateway-1"} {
		_, err := keepers[name].Write(t.Context(), &wire.WriteTrailRequest{Gateway: "gateway-0", File: segment.Name(), Data: []byte("x")})
		require.NoError(t, err)
	}
	nodes := copies.Nodes{Config: func() *cluster.Config { return config }, To: func(name string) copies.Node { return keepers[name] }}
	running := newTidier(&Service{nodes: nodes})
	putsOff := func(by *tidier) bool {
		by.allHeard = time.Now().Add(time.Hour)
		return by.newPass(t.Context(), nil, "gateway-0").awaitsRestart(segment)
	}
	require.False(t, putsOff(running))

	keepers["index-0-0"], keepers["gateway-1"] = silentKeeper{}, silentKeeper{}
	require.True(t, putsOff(running), "its keeper may be restarting")
	config.Nodes = config.Nodes[:2]
	require.False(t, putsOff(running), "its keeper has been removed, and the silent node never had it")
	require.True(t, putsOff(newTidier(running.Service)), "a gateway that has just started doesn't know that")
}

func TestTidyingTakesFinishedSegmentsOffTheStores(t *testing.T) {
	config := &cluster.Config{Nodes: []cluster.Node{
		{Name: "versions-0", Role: cluster.Versions}, {Name: "gateway-0", Role: cluster.Gateway}, {Name: "gateway-1", Role: cluster.Gateway},
	}}
	finished, growing := trail.Segment{Chain: 7}, trail.Segment{Chain: 7, Before: 5}
	keepers := map[string]copies.Node{}
	for _, node := range config.Nodes {
		keepers[node.Name] = &copies.Keeper{Name: node.Name, Data: trail.OnDisk(t.TempDir())}
		for _, s := range []trail.Segment{finished, growing} {
			_, err := keepers[node.Name].Write(t.Context(), &wire.WriteTrailRequest{Gateway: "gateway-0", File: s.Name(), Data: []byte("x")})
			require.NoError(t, err)
		}
	}
	nodes := copies.Nodes{Config: func() *cluster.Config { return config }, To: func(name string) copies.Node { return keepers[name] }}
	p := newTidier(&Service{nodes: nodes}).newPass(t.Context(), &trail.Anchors{Position: &wire.Position{}}, "gateway-0")
	require.NoError(t, p.mend(t.Context(), &trail.Chain{Segments: []trail.Segment{finished, growing}, Written: new(uint64(9))}))

	after := nodes.Survey(t.Context(), "gateway-0")
	require.Equal(t, []copies.Copy{{Node: "gateway-0", Size: 1}, {Node: "gateway-1", Size: 1}}, after.Copies(finished))
	require.Len(t, after.Copies(growing), 3)
}
