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
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

// awaitHeld asks a gateway until it refuses with HELD. It must serve nothing meanwhile.
func awaitHeld(t *testing.T, c *rig.Cluster, gateway int) {
	t.Helper()
	asker := once(c, gateway)
	rig.Eventually(t, "reads are on hold", func() bool {
		_, err := asker.GetDocument(within(t, rig.Patience), &pb.GetDocumentRequest{User: "ana", DocumentId: "d"})
		require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err), "%v", err)
		return refusal.ReasonOf(err) == refusal.Held
	})
}

// A setback is one way in which a store goes back. All of its replicas have been killed, and
// the last has missed the latest writes. older puts a replica on a disk from before those.
type setback struct {
	name string
	do   func(t *testing.T, c *rig.Cluster, replicas []string, older func(...string))
}

var setbacks = []setback{
	{"a majority on copies of the survivor's disk", func(t *testing.T, c *rig.Cluster, replicas []string, _ func(...string)) {
		survivor, _ := c.Node(replicas[2])
		for _, name := range replicas[:2] {
			c.Wipe(name)
			node, _ := c.Node(name)
			require.NoError(t, os.CopyFS(node.DataDir, os.DirFS(survivor.DataDir)))
		}
		c.Start(replicas...)
	}},
	{"a majority on empty disks", func(t *testing.T, c *rig.Cluster, replicas []string, _ func(...string)) {
		c.Wipe(replicas[:2]...)
		c.Start(replicas...)
		rig.Eventually(t, "status says what to do", func() bool {
			return strings.Contains(c.Status(replicas[0]).GetProblem(), "picket accept-loss")
		})
		awaitHeld(t, c, 0)
		_, err := rig.Run(t, "accept-loss", "--dir", c.Dir, "--hosts-off", "127.0.0.1")
		require.NoError(t, err)
	}},
	{"a majority on older disks, and only restarted nodes as witnesses",
		func(_ *testing.T, c *rig.Cluster, replicas []string, older func(...string)) {
			others := slices.Concat(c.Role(cluster.Gateway), c.Role(cluster.Index))
			c.Kill(others...)
			c.Wipe("gateway-1")
			older(replicas[:2]...)
			c.Start(others...)
			c.Start(replicas...)
		}},
}

// Promise 10. Each setback follows the last on one cluster, so the store also goes back more than once.
func TestAStoreThatGoesBackIsHeldUntilReleased(t *testing.T) {
	options := rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1}}
	forEachStore(t, options, func(t *testing.T, c *rig.Cluster, s session, store cluster.Role) {
		for _, setback := range setbacks {
			t.Log(setback.name)
			goBack(t, c, s, store, setback)
		}
	})
}

func TestAnOnlyReplicaThatGoesBackIsHeldUntilReleased(t *testing.T) {
	options := rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1}}
	forEachStore(t, options, func(t *testing.T, c *rig.Cluster, s session, store cluster.Role) {
		goBack(t, c, s, store, setback{do: func(_ *testing.T, c *rig.Cluster, replicas []string, older func(...string)) {
			older(replicas...)
			c.Start(replicas...)
		}})
		t.Log("with no gateway and no index node left, the other store's stamps are the witness")
		goBack(t, c, s, store, setback{do: func(t *testing.T, c *rig.Cluster, replicas []string, older func(...string)) {
			others := slices.Concat(c.Role(cluster.Gateway), c.Role(cluster.Index))
			c.Kill(others...)
			forget(t, c, store, others)
			others = append(others, forgetInOtherStore(t, c, store)...)
			older(replicas...)
			c.Start(slices.Concat(replicas, others)...)
		}})
	})
}

func TestAClientsTokenIsAWitness(t *testing.T) {
	c, s := start(t, rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1, Gateways: 1}})
	s.sees("ana", "d", true, s.share("ana", doc("d", "text"))...)
	replica, _ := c.Node("permissions-0")
	older := t.TempDir()
	c.Pause(replica.Name)
	require.NoError(t, os.CopyFS(older, os.DirFS(replica.DataDir)))
	c.Resume(replica.Name)
	for _, user := range each(20, "user%d") {
		s.permit("doc:d viewer user:" + user)
	}
	revocation := s.permit("-doc:d viewer user:ana")

	down := []string{replica.Name, "gateway-0", "index-0-0"}
	c.Kill(down...)
	c.Wipe(replica.Name)
	require.NoError(t, os.CopyFS(replica.DataDir, os.DirFS(older)))
	forget(t, c, cluster.Permissions, down[1:])
	down = append(down, forgetInOtherStore(t, c, cluster.Permissions)...)
	c.Start(down...)
	c.WaitReady()
	_, err := once(c, 0).GetDocument(s.ctx(), &pb.GetDocumentRequest{User: "ana", DocumentId: "d", AtLeast: []string{revocation}})
	require.Error(t, err)
	awaitHeld(t, c, 0)
}

// forget deletes what some stopped nodes have seen of a store.
func forget(t *testing.T, c *rig.Cluster, store cluster.Role, names []string) {
	for _, name := range names {
		node, _ := c.Node(name)
		require.NoError(t, os.Remove(filepath.Join(node.DataDir, "witness-"+string(store))))
	}
}

// forgetInOtherStore kills the other store's replicas, leaves them only their stamps, and returns them.
func forgetInOtherStore(t *testing.T, c *rig.Cluster, store cluster.Role) []string {
	replicas := c.Role(otherStore(store))
	c.Kill(replicas...)
	forget(t, c, store, replicas)
	return replicas
}

// goBack makes a store lose writes, and checks all that follows.
func goBack(t *testing.T, c *rig.Cluster, s session, store cluster.Role, setback setback) {
	fresh := &pb.Document{Id: "d", Chunks: doc("d", "secret").Chunks, Reinstate: true}
	s.sees("ana", "d", true, s.share("ana", fresh, doc("kept", "kept"))...)
	c.WaitReady()
	replicas, disks := c.Role(store), map[string]func(){}
	c.Kill(replicas...)
	for _, name := range replicas {
		disks[name] = c.CopyDisk(name)
	}
	c.Start(replicas...)
	c.WaitReady()
	if len(replicas) > 1 {
		c.Kill(replicas[2])
		replicas = replicas[:2]
	}
	var lost []string
	for _, id := range each(20, "lost%d") {
		lost = s.share("bo", doc(id, id), doc("numbered", id))
	}
	lastNumber := s.get("bo", "numbered").GetVersion()
	require.NotZero(t, lastNumber)
	c.Kill(replicas...)
	setback.do(t, c, c.Role(store), func(names ...string) {
		for _, name := range names {
			disks[name]()
		}
	})

	awaitHeld(t, c, 1)
	awaitHeld(t, c, 0)
	rig.Eventually(t, "status says what happened", func() bool {
		report, err := rig.Run(t, "status", "--dir", c.Dir)
		require.Error(t, err)
		report += err.Error()
		return strings.Contains(report, "lost acknowledged writes") && strings.Contains(report, "picket release")
	})
	_, err := rig.Run(t, "backup", "--dir", c.Dir, t.TempDir())
	require.ErrorContains(t, err, "lost acknowledged writes")
	s.permit("doc:kept viewer user:cy") // writes can be repeated meanwhile
	awaitHeld(t, c, 0)

	_, err = rig.Run(t, "release", "--accept-gap", "--dir", c.Dir)
	require.NoError(t, err)
	c.WaitReady()
	s.sees("ana", "d", true)
	s.withdraw(store, "ana", "d")
	for gateway := range 2 {
		open(t, c, gateway).sees("ana", "d", false)
	}
	require.Equal(t, []string{"kept"}, s.texts("ana", s.share("bo", doc("numbered", "again"))...))
	require.Equal(t, []string{"kept"}, s.texts("cy"))
	require.Greater(t, s.get("bo", "numbered").GetVersion(), lastNumber, "no version number is used again")
	_, err = s.Search(s.ctx(), &pb.SearchRequest{User: "bo", Text: "x", AtLeast: lost})
	refused(t, err, connect.CodeInvalidArgument, "another history")
}
