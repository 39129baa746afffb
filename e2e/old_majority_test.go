package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

func TestAMajorityThatMayStillRunIsMovedOnlyOnceAffirmedOff(t *testing.T) {
	c, _ := start(t, rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 3, Gateways: 1}})
	move := func(name string, more ...string) []string {
		return append([]string{"move", "--dir", c.Dir, "--name", name, "--host", "127.0.0.1"}, more...)
	}
	first, _ := c.Node("permissions-0")
	second, _ := c.Node("permissions-1")
	c.Pause(first.Name, second.Name) // they hear of no move
	picket(t, move(first.Name)...)

	named := picketFails(t, "--hosts-off 127.0.0.1", move(second.Name)...)
	require.Contains(t, named, "permissions-0 at "+first.Addr)
	require.Contains(t, named, "permissions-1 at "+second.Addr)
	picketFails(t, "permissions-1 is not moved", move(second.Name, "--hosts-off", "localhost")...)
	config, err := cluster.Load(c.Dir)
	require.NoError(t, err)
	require.Equal(t, []cluster.Place{first.Place()}, config.Vacated)

	picket(t, move(second.Name, "--hosts-off", "127.0.0.1")...)
	config, err = cluster.Load(c.Dir)
	require.NoError(t, err)
	require.Empty(t, config.Vacated, "it is not asked again")
	c.Kill(c.All()...)
}
