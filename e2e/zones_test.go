package e2e

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

// Machines are addresses on loopback.
const hostA, hostB, hostC, hostD = "127.1.0.1", "127.1.0.2", "127.1.0.3", "127.1.0.4"

func TestALostZoneTakesNoDocumentAndNoTrail(t *testing.T) {
	c, _ := start(t, rig.Options{Options: cluster.Options{
		Hosts: cluster.Hosts{
			cluster.Permissions: {hostC}, cluster.Versions: {hostC}, cluster.Gateway: {hostA, hostB, hostC},
			cluster.Index: {hostA, hostB, hostC, hostC, hostD, hostD},
		},
		Zones: cluster.Zones{hostA: "x", hostB: "x", hostC: "y", hostD: "z"},
	}})
	s := open(t, c, 0)
	for i := range 20 {
		s.share("ana", doc(fmt.Sprint("d", i), "flood"))
	}
	s.get("ana", "d0")
	awaitTwoCopies(t, c, "gateway-0", "gateway-2")
	picket(t, "status", "--dir", c.Dir, "--wait", rig.Patience.String())

	lost := cluster.Names(slices.Concat(c.OnHost(hostA), c.OnHost(hostB)))
	c.Kill(lost...)
	c.Wipe(lost...)
	c.Start(lost...)
	c.WaitReady()
	require.Len(t, s.whoSaw("d0").Showings, 1)
	for i := range 20 {
		s.sees("ana", fmt.Sprint("d", i), true)
	}
}

func TestStatusWaitsForATrailToLeaveAZoneThatHasJustBeenNamed(t *testing.T) {
	c, s := start(t, rig.Options{Options: cluster.Options{Hosts: cluster.Hosts{
		cluster.Permissions: {hostC}, cluster.Versions: {hostC}, cluster.Index: {hostC}, cluster.Gateway: {hostA, hostB},
	}}})
	status := []string{"status", "--dir", c.Dir, "--wait", rig.Patience.String()}
	c.Stop("gateway-0") // it starts last, and so chooses the other gateway as its keeper
	c.Start("gateway-0")
	picket(t, status...)
	s.share("ana", doc("claim", "flood"))
	open(t, c, 0).get("ana", "claim") // a client of both gateways may ask both, and each would record it
	awaitTwoCopies(t, c, "gateway-0", "gateway-1")

	picket(t, "zones", "set", "--dir", c.Dir, hostA+"=x", hostB+"=x", hostC+"=y")
	picket(t, status...)
	c.Kill("gateway-0", "gateway-1")
	c.Wipe("gateway-0", "gateway-1")
	c.Start("gateway-0", "gateway-1")
	c.WaitReady()
	require.Len(t, s.whoSaw("claim").Showings, 1)
}

func TestStatusFailsOnALayoutThatOneZoneWouldBreak(t *testing.T) {
	c, _ := start(t, rig.Options{Options: cluster.Options{Hosts: cluster.Hosts{
		cluster.Permissions: {hostA}, cluster.Versions: {hostA}, cluster.Gateway: {hostA}, cluster.Index: {hostA, hostB, hostC},
	}}})
	status := []string{"status", "--dir", c.Dir, "--wait", rig.Patience.String()}
	const risk = "zone x has most of the voters of shard 0"
	picketFails(t, "host "+hostB+" has most", "move", "--dir", c.Dir, "--name", "index-0-0", "--host", hostB)
	picketFails(t, "--accept-risk", "shard", "add", "--dir", c.Dir, "--hosts", hostA+","+hostA+","+hostB)
	require.Contains(t, picket(t, "zones", "set", "--dir", c.Dir, hostA+"=x", hostB+"=x", hostC+"=y"), risk)
	require.Contains(t, picketFails(t, "would not survive", status...), risk)
	picketFails(t, hostD+"=ZONE", "copy", "add", "--dir", c.Dir, "--hosts", hostD)
	picket(t, "zones", "accept-risk", "--dir", c.Dir)
	require.Contains(t, picket(t, status...), risk)
}

func TestStatusStopsWaitingForANodeThatIsRetiredMeanwhile(t *testing.T) {
	c, _ := start(t, rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1, Gateways: 2}})
	c.Stop("gateway-1")
	waiting := inBackground(t, "", "status", "--dir", c.Dir, "--wait", rig.Patience.String())
	picketFails(t, "not every node is up", "status", "--dir", c.Dir) // by its end, the first has read cluster.json
	picket(t, "gateway", "remove", "--dir", c.Dir, "--lost", "gateway-1")
	require.NoError(t, waiting.Wait(), waiting.output())
}
