package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

func otherStore(store cluster.Role) cluster.Role {
	if store == cluster.Permissions {
		return cluster.Versions
	}
	return cluster.Permissions
}

// awaitMissing waits until picket status says that a store waits for a witness. Meanwhile gateway-1 must serve nothing.
func awaitMissing(t *testing.T, c *rig.Cluster, store cluster.Role, witness string) {
	t.Helper()
	rig.Eventually(t, "status names "+witness, func() bool {
		_, err := once(c, 1).GetDocument(within(t, rig.Patience), &pb.GetDocumentRequest{User: "ana", DocumentId: "d"})
		require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err), "%v", err)
		report, err := rig.Run(t, "status", "--dir", c.Dir)
		require.Error(t, err)
		for line := range strings.Lines(report + err.Error()) {
			who, whom, _ := strings.Cut(line, "waiting to hear from ")
			if strings.Contains(who, string(store)) && strings.Contains(whom, witness) {
				return true
			}
		}
		return false
	})
}

// loseWithdrawal has gateway-0 acknowledge a restriction. It then stops every node, and puts
// the store and some others on copies of their cleanly stopped disks from before.
func loseWithdrawal(t *testing.T, c *rig.Cluster, store cluster.Role, others ...string) {
	s := open(t, c, 0)
	s.sees("ana", "d", true, s.share("ana", doc("d", "secret"))...)
	c.WaitReady()
	goingBack := slices.Concat(others, c.Role(store))
	c.Stop(goingBack...)
	var older []func()
	for _, name := range goingBack {
		older = append(older, c.CopyDisk(name))
	}
	c.Start(goingBack...)
	c.WaitReady()
	s.withdraw(store, "ana", "d")
	c.WaitReady()
	c.Stop(c.All()...)
	for _, putBack := range older {
		putBack()
	}
}

// Promise 10: the only node that knows of the lost write boots last.
func TestAStoreThatWentBackWaitsForALateGateway(t *testing.T) {
	options := rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1}}
	forEachStore(t, options, func(t *testing.T, c *rig.Cluster, _ session, store cluster.Role) {
		loseWithdrawal(t, c, store, "gateway-1")
		forget(t, c, store, slices.Concat(c.Role(cluster.Index), c.Role(otherStore(store))))
		c.Start(except(c.All(), "gateway-0")...)
		awaitMissing(t, c, store, "gateway-0")
		c.Start("gateway-0")
		awaitHeld(t, c, 1)
	})
}

// Replicas that all lack a history found another store. It must not pass for the one that was lost.
func TestAStoreOnDisksWithoutAHistoryServesNothing(t *testing.T) {
	options := rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1}}
	forEachStore(t, options, func(t *testing.T, c *rig.Cluster, _ session, store cluster.Role) {
		loseWithdrawal(t, c, store)
		c.Wipe(c.Role(store)...)
		c.Start(c.All()...)
		awaitHeld(t, c, 1)
		awaitHeld(t, c, 0)
	})
}

func TestIndexNodesStandInForAGatewayWithAnEmptyDisk(t *testing.T) {
	c, _ := start(t, rig.Options{Options: cluster.Options{Shards: 1, Replicas: 3, StoreReplicas: 1}})
	loseWithdrawal(t, c, cluster.Permissions, "gateway-1", "index-0-2")
	c.Wipe("gateway-0")
	forget(t, c, cluster.Permissions, []string{"versions-0"})
	c.Start(except(c.All(), "index-0-0", "index-0-1")...)
	awaitMissing(t, c, cluster.Permissions, "1 of index-0-0, index-0-1")
	c.Start("index-0-0")
	awaitHeld(t, c, 1)
}

func TestAPowerCutNeedsACommandOnlyForAGatewayThatIsGone(t *testing.T) {
	c, _ := start(t, rig.Options{Options: cluster.Options{Shards: 1, Replicas: 3}})
	s := open(t, c, 1)
	s.sees("ana", "d", true, s.share("ana", doc("d", "text"))...)
	c.WaitReady()

	t.Log("a gateway and a minority of each store cost nothing")
	c.CutPower("gateway-0", "permissions-0", "versions-0")
	s.permit("doc:d viewer user:bo")
	c.Start("permissions-0", "versions-0")
	rig.Eventually(t, "both have rejoined", func() bool {
		return c.Status("permissions-0").GetReady() && c.Status("versions-0").GetReady()
	})

	t.Log("every gateway returns, and most index nodes don't, until one is started with an empty disk")
	c.CutPower(except(c.All(), "gateway-0")...)
	up := except(c.All(), "index-0-1", "index-0-2")
	c.Start(up...)
	awaitMissing(t, c, cluster.Permissions, "index-0-1, index-0-2")
	c.Wipe("index-0-1")
	c.Start("index-0-1")
	s.sees("bo", "d", true)

	t.Log("a gateway doesn't return")
	c.CutPower(append(up, "index-0-1")...)
	c.Start(except(c.All(), "gateway-0")...)
	awaitMissing(t, c, cluster.Permissions, "gateway-0")
	awaitMissing(t, c, cluster.Versions, "gateway-0")
	picket(t, "gateway", "remove", "--dir", c.Dir, "--lost", "gateway-0")
	s.sees("bo", "d", true)
}

func TestALossIsAcceptedOnlyOnceTheOldSideIsAffirmedOff(t *testing.T) {
	c, s := start(t, rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1}})
	s.sees("ana", "d", true, s.share("ana", doc("d", "text"))...)
	c.WaitReady()
	lost := []string{"permissions-0", "permissions-1"}
	c.Kill(append(lost, "gateway-0")...)
	c.Wipe(lost...)
	first, _ := c.Node(lost[0])
	picket(t, "move", "--dir", c.Dir, "--name", lost[0], "--host", "localhost")
	c.Reload()
	c.Start(lost...)
	rig.Eventually(t, "both wait for the operator", func() bool {
		says := func(name string) bool { return strings.Contains(c.Status(name).GetProblem(), "picket accept-loss") }
		return says(lost[0]) && says(lost[1])
	})

	picketFails(t, "run picket accept-loss first", "release", "--dir", c.Dir)
	named := picketFails(t, "--hosts-off 127.0.0.1", "accept-loss", "--dir", c.Dir)
	require.Contains(t, named, "permissions-0 at "+first.Addr)
	require.Contains(t, named, "permissions-1 at ")
	require.Contains(t, named, "gateway-0 at ")
	picketFails(t, "on 127.0.0.1 are off", "accept-loss", "--dir", c.Dir, "--hosts-off", "localhost")
	require.Contains(t, c.Status(lost[0]).GetProblem(), "picket accept-loss")

	picket(t, "accept-loss", "--dir", c.Dir, "--hosts-off", "127.0.0.1")
	awaitHeld(t, c, 1)
	picket(t, "release", "--accept-gap", "--dir", c.Dir)
	open(t, c, 1).sees("ana", "d", true)
}

// Older disks need no accept-loss to go on hold, but the machines that they replace may wake all the same.
func TestAStoreThatMovedAndWentBackIsNotReleasedBeforeThatAffirmation(t *testing.T) {
	c, _ := start(t, rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1}})
	loseWithdrawal(t, c, cluster.Permissions)
	picket(t, "move", "--dir", c.Dir, "--name", "permissions-0", "--host", "127.0.0.1")
	c.Reload()
	c.Start(c.All()...)
	awaitHeld(t, c, 1)
	picketFails(t, "run picket accept-loss first", "release", "--dir", c.Dir)
	picketFails(t, "--hosts-off 127.0.0.1", "accept-loss", "--dir", c.Dir)
	picket(t, "accept-loss", "--dir", c.Dir, "--hosts-off", "127.0.0.1")
	picket(t, "release", "--accept-gap", "--dir", c.Dir)
	c.WaitReady()
}

func TestAReplicaWithAnotherClustersWitnessFilePutsNothingOnHold(t *testing.T) {
	options := rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1, Gateways: 1}}
	c, s := start(t, options)
	s.sees("ana", "d", true, s.share("ana", doc("d", "text"))...)
	// The version store has another origin, as a store of another cluster would.
	gateway, _ := c.Node("gateway-0")
	replica, _ := c.Node("versions-0")
	c.Stop(c.All()...)
	foreign, err := os.ReadFile(filepath.Join(gateway.DataDir, "witness-versions"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(replica.DataDir, "witness-permissions"), foreign, 0o600))
	c.Start(c.All()...)
	c.WaitReady()
	s.sees("ana", "d", true)
}
