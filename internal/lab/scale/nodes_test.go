package scale

import (
	"context"
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/status"
)

var (
	shards   = flag.Int("shards", 20, "shards in BenchmarkManyNodes")
	copies   = flag.Int("copies", 12, "serving copies of each, besides three voters")
	gateways = flag.Int("gateways", 24, "gateways in BenchmarkManyNodes")
	giveUp   = flag.Duration("give-up", 90*time.Second, "how long the nodes get to become healthy")
	idleFor  = flag.Duration("idle", 20*time.Second, "how long they are then left alone; the second half is measured")
)

// BenchmarkManyNodes starts every node of a new, empty cluster at once. It reports what that costs each kind of
// node, and what they cost afterwards while nothing happens.
func BenchmarkManyNodes(b *testing.B) {
	s := openSite(b, cluster.Options{Shards: *shards, Replicas: 3, Copies: *copies, StoreReplicas: 3, Gateways: *gateways})
	roles := []cluster.Role{cluster.Index, cluster.Gateway, cluster.Permissions, cluster.Versions}
	measure := func() (all []usage) {
		for _, role := range roles {
			all = append(all, s.usage(s.ByRole(role)...))
		}
		return all
	}
	ctx, cancel := context.WithTimeout(b.Context(), *giveUp)
	defer cancel()
	began := time.Now()
	s.start(s.Nodes...)
	err := status.WaitReady(ctx, s.Config)
	took, atStart := time.Since(began), measure()
	time.Sleep(*idleFor / 2)
	before := measure()
	time.Sleep(*idleFor / 2)
	for i, after := range measure() {
		n := float64(len(s.ByRole(roles[i])))
		fmt.Printf("each of %3.0f %-11s took %5.2f s of CPU to start; idle, %5.2f%% of a core, %3.0f MB and %4.0f descriptors\n",
			n, roles[i], atStart[i].cpu.Seconds()/n, 200*(after.cpu-before[i].cpu).Seconds()/idleFor.Seconds()/n,
			float64(after.resident)/1e6/n, float64(after.descriptors)/n)
	}
	require.True(b, err == nil, "not healthy after %v: %.500v", took, err)
	fmt.Printf("%d nodes were healthy after %.1f s\n", len(s.Nodes), took.Seconds())
}
