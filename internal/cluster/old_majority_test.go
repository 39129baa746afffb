package cluster_test

import (
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
)

// Nothing runs, so every old address refuses connections. The twin counts how many of each group have moved.
func TestAStoppedMajorityIsAskedAboutOnceItsWitnessesHaveLeftToo(t *testing.T) {
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 0))
		size := 1 + 2*random.IntN(2)
		options := cluster.Options{Shards: 1 + random.IntN(2), Replicas: size, StoreReplicas: size, Gateways: 1}
		base, err := cluster.FreeBasePort(2 * options.Ports())
		require.NoError(t, err)
		t.Cleanup(func() { cluster.ReleasePorts(base) })
		options.BasePort = base
		config, err := cluster.Init(filepath.Join(t.TempDir(), "cluster"), options)
		require.NoError(t, err)

		type group struct {
			role  cluster.Role
			shard int
		}
		moved, majorities := map[group]int{}, 0
		var left []cluster.Place
		for _, i := range random.Perm(len(config.Nodes)) {
			node := config.Nodes[i]
			left = append(left, node.Place())
			of := group{node.Role, node.Shard}
			if moved[of]++; node.Role != cluster.Gateway && moved[of] == size/2+1 {
				majorities++
			}
			asked := config.OldMajority(t.Context(), node.Name)
			if majorities == 2+options.Shards {
				require.Equal(t, left, asked, "seed %d", seed)
				break
			}
			require.Empty(t, asked, "seed %d", seed)
			_, err := config.Move(node.Name, node.Host())
			require.NoError(t, err)
		}
	}
}
