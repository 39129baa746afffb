package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/client"
	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/lab/watch"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/wire"
)

// startShown starts a cluster whose first gateway has shown ana a memo.
func startShown(t *testing.T, shards, gateways int) (*rig.Cluster, func(args ...string) string) {
	c, s := start(t, rig.Options{Options: cluster.Options{Shards: shards, Replicas: 1, StoreReplicas: 1, Gateways: gateways}})
	require.Len(t, open(t, c, 0).texts("ana", s.share("ana", doc("memo", "the reserve"))...), 1)
	return c, func(args ...string) string { return mustRun(t, append(args, "--dir", c.Dir)...) }
}

// keeperOfTrail returns a node that has a copy of the first gateway's trail, and can leave the cluster.
func keeperOfTrail(t *testing.T, c *rig.Cluster) cluster.Node {
	for _, node := range slices.Concat(c.ByRole(cluster.Gateway), c.ByRole(cluster.Index)) {
		if files, _ := filepath.Glob(filepath.Join(node.DataDir, "trail-copies", "gateway-0", "*")); len(files) > 0 {
			return node
		}
	}
	require.FailNow(t, "no node has a copy")
	return cluster.Node{}
}

func TestARetiringShardHandsOnTheOnlyCopyOfATrail(t *testing.T) {
	c, run := startShown(t, 2, 1)
	c.Stop("gateway-0")
	c.Wipe("gateway-0")
	keeper := keeperOfTrail(t, c)
	for _, name := range c.All() {
		if name != keeper.Name {
			require.NoError(t, os.RemoveAll(copiesDir(c, name, "gateway-0")))
		}
	}
	run("shard", "retire", strings.Split(keeper.Name, "-")[1])
	c.Kill(keeper.Name)
	c.Wipe(keeper.Name)
	c.Reload()
	c.Start("gateway-0")
	c.WaitReady()
	require.Contains(t, run("audit", "who", "--doc", "memo"), "ana")
}

func TestADrainedGatewayCanLeaveAfterTheKeeperOfItsTrail(t *testing.T) {
	c, run := startShown(t, 1, 3)
	session, err := operator.Open(t.Context(), c.Dir, io.Discard)
	require.NoError(t, err)
	defer session.Close()
	require.NoError(t, session.Peer("gateway-0").Call(t.Context(), wire.MethodDrain, &wire.Empty{}, &wire.Empty{}))
	for _, name := range []string{keeperOfTrail(t, c).Name, "gateway-0"} {
		run("gateway", "remove", name)
		c.Kill(name)
		c.Wipe(name)
		c.Reload()
	}
	require.Contains(t, run("audit", "who", "--doc", "memo"), "ana")
}

func TestAnAddThatWasInterruptedAfterItsNodeStartedAddsNoOther(t *testing.T) {
	c, run := startShown(t, 1, 1)
	killOnce(t, c, itSays("Added index-0-1"), "copy", "add")
	c.Start("index-0-1")
	c.WaitReady()
	require.Contains(t, run("copy", "add"), "finishes adding it")
	killOnce(t, c, itSays("Added index-0-2"), "copy", "add")
}

func TestReportsOfNothingAreTrue(t *testing.T) {
	c, run := startShown(t, 1, 1)
	for _, asked := range [][]string{{"--doc", "Memo"}, {"--doc", "doc:Memo"}, {"--user", "user:Ana"}} {
		_, err := rig.Run(t, append([]string{"audit", "who", "--dir", c.Dir}, asked...)...)
		require.ErrorContains(t, err, "nothing has ever named")
	}
	require.Regexp(t, `ana.*memo`, run("audit", "who", "--doc", "doc:memo"))
	require.Regexp(t, `ana.*memo`, run("audit", "who", "--user", "user:ana"))
	s := open(t, c)
	_, err := s.PutDocuments(s.ctx(), docs(doc("unread", "a draft")))
	require.NoError(t, err)
	run("audit", "who", "--doc", "unread")

	run("hold", "memo", "--reason", "matter 4")
	require.Contains(t, run("hold", "memo", "--release"), "Released")
	require.Contains(t, run("hold", "memo", "--release"), "it had no hold")
}

func TestExplainTakesTheSnapshotOfAnExport(t *testing.T) {
	c, run := startShown(t, 1, 1)
	s := open(t, c)
	_, err := client.Service(s.Client, picketv1connect.NewExportServiceClient).FetchDocuments(s.ctx(), &pb.FetchDocumentsRequest{DocumentIds: []string{"memo"}})
	require.NoError(t, err)
	var found struct {
		Showings []struct{ Call, Snapshot string }
	}
	require.NoError(t, json.Unmarshal([]byte(run("audit", "who", "--doc", "memo", "--json")), &found))
	require.Equal(t, "FetchDocuments", found.Showings[0].Call)
	require.Contains(t, run("explain", "--user", "ana", "--doc", "memo", "--at", found.Showings[0].Snapshot), "ana")
}

// The other's write stands for the last one of an interrupted command, which lands after its repeat has begun.
func TestAMoveGoesOnAfterAnothersStepOfIt(t *testing.T) {
	c, run := startShown(t, 1, 1)
	waiting := inBackground(t, "/", "shard", "add", "--dir", c.Dir)
	waiting.await("Waiting for index-1-0")
	require.NoError(t, waiting.Signal(syscall.SIGSTOP))
	c.Reload()
	c.Start("index-1-0")
	run("shard", "add")
	require.NoError(t, waiting.Signal(syscall.SIGCONT))
	require.NoError(t, waiting.Wait(), waiting.output())
}

func TestAGatewayEndsNoChainOfOneThatItHasNotHeardOf(t *testing.T) {
	c, s := start(t, rig.Options{Links: true, Options: cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1, Gateways: 2}})
	require.Len(t, open(t, c, 1).texts("ana", s.share("ana", doc("memo", "the reserve"))...), 1)
	c.Stop("gateway-0")
	view, err := cluster.Load(filepath.Join(c.Dir, "views", "gateway-0"))
	require.NoError(t, err)
	view.Nodes = slices.DeleteFunc(view.Nodes, func(node cluster.Node) bool { return node.Name == "gateway-1" })
	require.NoError(t, view.Save())
	c.Start("gateway-0")
	watch.Never(t, func() bool { return strings.Contains(c.Log("gateway-0"), "may have been lost") }, 8*time.Second, 100*time.Millisecond)
}

func requireTwoCopiesOfTrail(t *testing.T, c *rig.Cluster) {
	keepers, err := filepath.Glob(filepath.Join(c.Dir, "data", "*", "trail-copies", "gateway-0"))
	require.NoError(t, err)
	require.Greater(t, len(keepers), 1)
}

func TestStatusWaitsForARemovedGatewaysTrail(t *testing.T) {
	c, run := startShown(t, 1, 3)
	run("gateway", "remove", "gateway-0")
	c.Kill("gateway-0")
	c.Wipe("gateway-0")
	c.Reload()
	rig.Eventually(t, "every gateway has the new cluster.json", func() bool {
		return !strings.Contains(run("status", "--wait", "80s"), "cluster.json")
	})
	requireTwoCopiesOfTrail(t, c)

	// That copy may have been made before status could pass. A link to nowhere keeps a node from taking one.
	c.Stop(c.Role(cluster.Gateway)...)
	keeper := keeperOfTrail(t, c)
	var links []string
	for _, node := range c.Nodes {
		if link := filepath.Join(node.DataDir, "trail-copies", "gateway-0"); node.Name != keeper.Name {
			require.NoError(t, os.RemoveAll(link))
			require.NoError(t, os.MkdirAll(filepath.Dir(link), 0o700))
			require.NoError(t, os.Symlink("nowhere", link))
			links = append(links, link)
		}
	}
	c.Start(c.Role(cluster.Gateway)...)
	rig.Eventually(t, "status says that a copy is lacking", func() bool {
		output, err := rig.Run(t, "status", "--dir", c.Dir)
		require.Error(t, err, "status passes with one copy")
		return strings.Contains(output+err.Error(), "did not take")
	})
	for _, link := range links {
		require.NoError(t, os.Remove(link))
	}
	run("status", "--wait", "80s")
	requireTwoCopiesOfTrail(t, c)
}

func TestStatusWaitsForALostGatewaysTrail(t *testing.T) {
	c, run := startShown(t, 1, 6)
	for i := range 4 {
		name := fmt.Sprint("gateway-", i)
		c.Stop(name)
		c.Wipe(name)
		run("gateway", "remove", "--lost", name)
		run("status", "--wait", "80s")
		requireTwoCopiesOfTrail(t, c)
		c.Reload()
	}
}

// A gateway reads cluster.json twice a second anyway, which no command is sure to be quicker than.
func TestAGatewayThatIsAskedJustAfterARemovalCountsAgain(t *testing.T) {
	c, run := startShown(t, 1, 3)
	run("status", "--wait", "80s")
	peer := operate(t, c).Peer("gateway-2")
	vouches := func() bool {
		var status wire.NodeStatus
		require.NoError(t, peer.Call(t.Context(), wire.MethodStatus, &wire.Empty{}, &status))
		return len(status.Faults) == 0
	}
	c.Stop("gateway-0")
	c.Wipe("gateway-0")
	rig.Eventually(t, "it has counted its own trail's copies", vouches)
	config, err := cluster.Load(c.Dir)
	require.NoError(t, err)
	require.NoError(t, config.Retire(config.ByRole(cluster.Gateway)[0]))
	if vouches() {
		requireTwoCopiesOfTrail(t, c)
	}
}
