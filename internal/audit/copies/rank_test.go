package copies

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
)

func TestATrailsCopyLeavesItsZoneAndHostWheneverItCan(t *testing.T) {
	for seed := range uint64(500) {
		r := rand.New(rand.NewPCG(seed, 0))
		config := &cluster.Config{Zones: cluster.Zones{}}
		for host := range 5 {
			config.Zones[fmt.Sprint("h", host)] = fmt.Sprint("z", r.IntN(3))
		}
		for i := range 2 + r.IntN(6) {
			role := cluster.Roles[r.IntN(len(cluster.Roles))]
			config.Nodes = append(config.Nodes, cluster.NewNode(role, 0, i, fmt.Sprint("h", r.IntN(5))))
		}
		for _, gateway := range config.ByRole(cluster.Gateway) {
			ranked := rank(config, gateway.Name)
			require.Len(t, ranked, len(config.Nodes)-1)
			offHost := func(n cluster.Node) bool { return n.Host() != gateway.Host() }
			offZone := func(n cluster.Node) bool { return config.Zones[n.Host()] != config.Zones[gateway.Host()] }
			require.Equal(t, slices.ContainsFunc(config.Nodes, offHost), offHost(ranked[0]), "seed %d", seed)
			require.Equal(t, slices.ContainsFunc(config.Nodes, offZone), offZone(ranked[0]), "seed %d", seed)
		}
	}
}

func TestGatewaysThatAreListedByZoneShareTheCopies(t *testing.T) {
	config := &cluster.Config{Zones: cluster.Zones{}}
	for i, zone := range []string{"x", "x", "y", "y", "z", "z"} {
		host := fmt.Sprint("h", i)
		config.Zones[host], config.Nodes = zone, append(config.Nodes, cluster.NewNode(cluster.Gateway, 0, i, host))
	}
	var keepers []string
	for _, gateway := range config.Nodes {
		keepers = append(keepers, rank(config, gateway.Name)[0].Name)
	}
	require.ElementsMatch(t, cluster.Names(config.Nodes), keepers)
}
