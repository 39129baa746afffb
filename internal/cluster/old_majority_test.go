package cluster_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
)

// stoppedCluster returns a cluster whose nodes have all run from its directory.
func stoppedCluster(t *testing.T, options cluster.Options) *cluster.Config {
	base, err := cluster.FreeBasePort(2 * options.Ports())
	require.NoError(t, err)
	t.Cleanup(func() { cluster.ReleasePorts(base) })
	options.BasePort = base
	config, err := cluster.Init(filepath.Join(t.TempDir(), "cluster"), options)
	require.NoError(t, err)
	for _, node := range config.Nodes {
		require.NoError(t, os.MkdirAll(filepath.Join(node.DataDir, "state"), 0o700))
	}
	return config
}

// Nothing runs, so every old address refuses connections. The twin counts how many of each group have moved.
func TestAStoppedMajorityIsAskedAboutOnceItsWitnessesHaveLeftToo(t *testing.T) {
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 0))
		size := 1 + 2*random.IntN(2)
		options := cluster.Options{Shards: 1 + random.IntN(2), Replicas: size, StoreReplicas: size, Gateways: 1}
		config := stoppedCluster(t, options)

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

// Some nodes run from another directory, and are silent. The twin builds the largest old side, and sees whether it can serve.
func TestASilentWitnessHoldsNoOldSideBack(t *testing.T) {
	for seed := range uint64(16) {
		random := rand.New(rand.NewPCG(seed, 1))
		config := stoppedCluster(t, cluster.Options{Shards: 1, Replicas: 3, StoreReplicas: 1 + 2*random.IntN(2), Gateways: 1})
		oldSide, moved := map[cluster.Role]int{}, map[cluster.Role]int{}
		elsewhere := map[string]bool{}
		for _, node := range config.Nodes {
			if elsewhere[node.Name] = random.IntN(3) > 0; elsewhere[node.Name] {
				oldSide[node.Role]++
				require.NoError(t, os.RemoveAll(node.DataDir))
			}
		}
		most := func(count map[cluster.Role]int, of cluster.Role) bool { return 2*count[of] > len(config.ByRole(of)) }
		for _, i := range random.Perm(len(config.Nodes)) {
			node := config.Nodes[i]
			if moved[node.Role]++; !elsewhere[node.Name] {
				oldSide[node.Role]++
			}
			serves := (most(moved, cluster.Permissions) || most(moved, cluster.Versions)) &&
				most(oldSide, cluster.Permissions) && most(oldSide, cluster.Versions) && most(oldSide, cluster.Index)
			require.Equal(t, serves, len(config.OldMajority(t.Context(), node.Name)) > 0, "seed %d", seed)
			if serves {
				break
			}
			_, err := config.Move(node.Name, node.Host())
			require.NoError(t, err)
		}
	}
}

// A socket that is bound and doesn't listen refuses connections, as a running node behind a firewall may.
func TestARefusedConnectionDoesNotShowThatAPlaceIsEmpty(t *testing.T) {
	config := stoppedCluster(t, cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1, Gateways: 1})
	node := &config.Nodes[slices.Index(cluster.Names(config.Nodes), "permissions-0")]
	require.Empty(t, config.OldMajority(t.Context(), node.Name))

	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	require.NoError(t, err)
	t.Cleanup(func() { _ = syscall.Close(socket) })
	require.NoError(t, syscall.Bind(socket, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	bound, err := syscall.Getsockname(socket)
	require.NoError(t, err)
	node.Addr = fmt.Sprint("127.0.0.1:", bound.(*syscall.SockaddrInet4).Port)
	require.Equal(t, []cluster.Place{node.Place()}, config.OldMajority(t.Context(), node.Name))
}
