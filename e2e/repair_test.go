package e2e

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/supervise"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/controller"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/schema/wire"
)

// A deployment runs each process from a bundle of its own, which nothing updates.
type deployment struct {
	*rig.Cluster
	t       *testing.T
	bundles string
}

// deploy gives each node and spare a host of its own. Each letter is one's zone. Repair is off until repairAfter.
func deploy(t *testing.T, zonesOf map[cluster.Role]string) deployment {
	options := cluster.Options{Hosts: cluster.Hosts{}, Zones: cluster.Zones{}, RepairAfter: cluster.NeverRepair, TLS: true}
	for role, zones := range zonesOf {
		for _, zone := range zones {
			host := fmt.Sprint("127.2.0.", len(options.Zones)+1)
			options.Hosts[role], options.Zones[host] = append(options.Hosts[role], host), string(zone)
		}
	}
	d := deployment{t: t, bundles: t.TempDir()}
	d.Cluster, _ = start(t, rig.Options{Options: options})
	d.Kill(d.All()...)
	d.run(cluster.Names(d.Processes())...)
	d.WaitReady()
	return d
}

func (d deployment) flags(name string) []string {
	bundle := filepath.Join(d.bundles, name)
	if _, err := os.Stat(bundle); err != nil {
		mustRun(d.t, "bundle", "--dir", d.Dir, "--name", name, "--out", bundle)
	}
	return []string{"--dir", bundle, "--data", filepath.Join(d.Dir, "data")}
}

func (d deployment) run(names ...string) {
	for _, name := range names {
		d.StartWith(name, d.flags(name)...)
	}
}

func (d deployment) repairAfter(delay string) {
	require.Contains(d.t, mustRun(d.t, "settings", "--dir", d.Dir, "--repair-after", delay), "repair_after     "+delay)
}

func (d deployment) processesIn(zones string) (names []string) {
	for _, node := range d.Processes() {
		if strings.Contains(zones, d.Zones[node.Host()]) {
			names = append(names, node.ProcessName())
		}
	}
	return names
}

func (d deployment) awaitStatus(text string) {
	d.t.Helper()
	var said string
	defer func() { d.t.Log(said) }()
	rig.Eventually(d.t, "status says "+text, func() bool {
		said, _ = rig.Run(d.t, "status", "--dir", d.Dir)
		return strings.Contains(said, text)
	})
	d.Reload()
}

func (d deployment) awaitLog(text string, ofAny ...string) {
	d.t.Helper()
	rig.Eventually(d.t, "a log says "+text, func() bool {
		return slices.ContainsFunc(ofAny, func(name string) bool { return strings.Contains(d.Log(name), text) })
	})
}

func (d deployment) awaitWhole() { d.awaitStatus("nodes are up and caught up") }

func (d deployment) holderOf(name string) string {
	node, _ := d.Node(name)
	return node.Holder
}

// requireLeaves starts a process that has been replaced, on its old disk, and waits for it to find that out.
func (d deployment) requireLeaves(name string) {
	command := exec.CommandContext(within(d.t, rig.Patience), rig.Binary(d.t), append([]string{"node", "--name", name}, d.flags(name)...)...)
	log, err := command.CombinedOutput()
	require.NoError(d.t, err, string(log))
	require.Contains(d.t, string(log), cluster.LeftCluster)
	require.NotContains(d.t, string(log), `"joined"`)
	picketFails(d.t, "place", command.Args[1:]...)
}

func TestALostZoneIsRepairedUnderLoad(t *testing.T) {
	d := deploy(t, map[cluster.Role]string{
		cluster.Permissions: "aabbc", cluster.Versions: "abc", cluster.Index: "abcabca", cluster.Gateway: "ba", cluster.Spare: "aaaabbbbcccc",
	})
	s, admin := open(t, d.Cluster, 0), operate(t, d.Cluster)
	load := startTraffic(t, d.Cluster, s)
	s.share("cy", doc("memo", "flood"))
	open(t, d.Cluster, 1).get("cy", "memo")
	awaitTwoCopies(t, d.Cluster, "gateway-1", d.processesIn("bc")...) // gateway-0 is passed over if it starts late
	rig.Eventually(t, "the response is anchored", func() bool {
		anchors, err := trail.ReadAnchors(t.Context(), admin.Stores[token.Versions])
		require.NoError(t, err)
		return slices.ContainsFunc(anchors.Chains("gateway-1", slices.Values([]trail.Segment{}), 0, 0), func(chain *trail.Chain) bool {
			return chain.Latest.GetNumber() > 0
		})
	})
	d.repairAfter("5s")
	untouched := changeTimes(t, d.bundles)

	lost, began := d.processesIn("a"), time.Now()
	nodes, spares := lost[:len(lost)-4], lost[len(lost)-4:]
	d.Kill(lost...)
	d.awaitWhole()
	t.Log("whole again after", time.Since(began))
	s.permit("-doc:memo viewer user:cy")
	successor := open(t, d.Cluster, 1)
	require.Len(t, successor.whoSaw("memo").Showings, 1)
	successor.sees("cy", "memo", false)
	require.Equal(t, load.ana, successor.texts("ana"))
	secrets, _ := filepath.Glob(filepath.Join(d.Dir, "data", "*", "keys", "gateway.secret"))
	require.Equal(t, []string{filepath.Join(d.Dir, "data", d.holderOf("gateway-1"), "keys", "gateway.secret")}, secrets)

	t.Log("the zone returns: its nodes leave, and its spares take voters from the zones that have two")
	require.NotEmpty(t, d.Risks())
	for _, name := range nodes {
		d.requireLeaves(name)
	}
	d.run(spares...)
	rig.Eventually(t, "no zone has a majority", func() bool {
		d.awaitWhole()
		return len(d.Risks()) == 0
	})
	load.finish(t, d.Cluster, s)

	t.Log("spares rotate their keys, and keep their places through a power cut")
	mustRun(t, "rotate", "secret", "--dir", d.Dir)
	mustRun(t, "rotate", "certificates", "--dir", d.Dir)
	d.Kill(slices.Concat(d.processesIn("abc"), slices.DeleteFunc(slices.Clone(d.Spent), func(name string) bool {
		return slices.Contains(d.processesIn("abc"), name)
	}))...)
	d.run(d.processesIn("abc")...)
	d.awaitWhole()
	requireShowsNewestCertificate(t, d.Cluster, 1)
	require.Equal(t, load.bo, open(t, d.Cluster, 1).texts("bo"))
	require.Equal(t, untouched, changeTimes(t, d.bundles))
}

func TestRepairGoesOnPastBadSpares(t *testing.T) {
	d := deploy(t, map[cluster.Role]string{
		cluster.Permissions: "a", cluster.Versions: "abc", cluster.Index: "a", cluster.Gateway: "a", cluster.Spare: "dd",
	})
	s := open(t, d.Cluster)
	s.share("ana", doc("memo", "flood"))
	d.Kill("spare-0")
	wrong, other := t.TempDir(), t.TempDir()
	require.NoError(t, os.CopyFS(wrong, os.DirFS(filepath.Join(d.bundles, "spare-0"))))
	foreign, err := cluster.Init(other, cluster.Options{Hosts: cluster.Hosts{
		cluster.Permissions: {hostA}, cluster.Versions: {hostA}, cluster.Index: {hostA}, cluster.Gateway: {hostA}, cluster.Spare: {hostA},
	}})
	require.NoError(t, err)
	require.NoError(t, foreign.CopyKeys(wrong, foreign.Spares, false))
	stranger, err := supervise.Start(rig.Binary(t), wrong, "spare-0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = stranger.Kill() })
	d.awaitStatus("spare-0: tls: failed to verify certificate")

	t.Log("the controller itself is lost, and then the spare that had its place")
	d.repairAfter("5s")
	leader, _ := d.Leader(cluster.Versions)
	d.Kill(leader)
	d.awaitStatus("(spare-1)")
	d.Kill("spare-1")
	d.awaitStatus(leader + " is not replaced, since no free spare answers")
	picketFails(t, "has taken the place of "+leader, "spare", "remove", "--dir", d.Dir, "spare-1")
	mustRun(t, "spare", "remove", "--dir", d.Dir, "spare-0")
	for range 2 {
		mustRun(t, "spare", "add", "--dir", d.Dir, "--hosts", "127.2.1.1=d")
	}
	d.run("spare-2")
	d.awaitWhole()
	require.Equal(t, "spare-2", d.holderOf(leader))
	require.Empty(t, d.Spares)
	d.requireLeaves("spare-1")
	s.sees("ana", "memo", true)
}

// The spare is given the gateway's place, and the stores go back before it has seen them. Only the old gateway knows.
func TestASpareDoesNotTestifyForAGatewayBeforeItHasSeenTheStores(t *testing.T) {
	d := deploy(t, map[cluster.Role]string{
		cluster.Permissions: "a", cluster.Versions: "a", cluster.Index: "a", cluster.Gateway: "aa", cluster.Spare: "a",
	})
	d.Kill("gateway-1", "spare-0", "permissions-0")
	require.NoError(t, cluster.Edit(t.Context(), d.Dir, io.Discard, func(config *cluster.Config) error {
		return config.Replaced(config.ByRole(cluster.Gateway)[1], config.Spares[0]).Save()
	}))
	d.run("permissions-0", "spare-0")
	rig.Eventually(t, "the spare has the place", func() bool {
		said, err := rig.Run(t, "status", "--dir", d.Dir)
		return err == nil || strings.Contains(said, "taking over from its predecessor")
	})
	said, err := rig.Run(t, "status", "--dir", d.Dir, "--wait", "5s")
	require.Contains(t, said, "waiting to hear from gateway-1", "the hearing did not wait")
	require.Contains(t, said, "taking over from its predecessor")
	require.ErrorContains(t, err, "not every node")
}

func TestCommandsNeedNoCopyingAndAStaleDirectoryUndoesNothing(t *testing.T) {
	d := deploy(t, map[cluster.Role]string{cluster.Permissions: "a", cluster.Versions: "abc", cluster.Index: "abc", cluster.Gateway: "ab"})
	s := open(t, d.Cluster, 0)
	s.share("ana", doc("memo", "flood"))
	file := filepath.Join(d.Dir, "cluster.json")
	stale, err := os.ReadFile(file)
	require.NoError(t, err)
	d.Stop("index-0-0")
	putBack := d.CopyDisk("index-0-0")
	d.run("index-0-0")
	move := func(name, host string) {
		d.Kill(name)
		d.Wipe(name)
		require.NotContains(t, mustRun(t, "move", "--dir", d.Dir, "--name", name, "--host", host), "cluster.json")
		require.NoError(t, os.RemoveAll(filepath.Join(d.bundles, name)))
		d.run(name)
		d.awaitWhole()
	}
	move("versions-1", "127.2.1.1=b")
	mustRun(t, "gateway", "remove", "--dir", d.Dir, "gateway-1")
	mustRun(t, "settings", "--dir", d.Dir, "--staging-epoch", "7s")

	require.NoError(t, os.WriteFile(file, stale, 0o600))
	move("index-0-2", "127.2.1.2=c")
	d.Stop("index-0-0")
	putBack()
	d.run("index-0-0")
	d.WaitReady()
	rig.Eventually(t, "the old disk has caught up", func() bool { return d.Status("index-0-0").GetConfig() == d.Digest() })
	require.Equal(t, "127.2.1.1", d.ByRole(cluster.Versions)[1].Host())
	require.Equal(t, []string{"gateway-0"}, d.Role(cluster.Gateway))
	require.Equal(t, 7*time.Second, d.Settings.StagingEpoch)
	require.NotContains(t, mustRun(t, "status", "--dir", d.Dir, "--wait", "80s"), "cluster.json")
	requireRecorded(t, d.Cluster)
	s.sees("ana", "memo", true)
}

func TestAHostWhoseBundleNamesNoLivingNodeJoinsByAnAddress(t *testing.T) {
	d := deploy(t, map[cluster.Role]string{
		cluster.Permissions: "a", cluster.Versions: "a", cluster.Index: "aaa", cluster.Gateway: "a", cluster.Spare: "a",
	})
	d.Kill("spare-0") // nothing has waited for it to start, so it may not yet handle a signal
	for _, name := range []string{"gateway-0", "permissions-0", "versions-0"} {
		d.Stop(name)
		mustRun(t, "move", "--dir", d.Dir, "--name", name, "--host", "127.2.1.1=a")
		require.NoError(t, os.RemoveAll(filepath.Join(d.bundles, name)))
		d.run(name)
		d.awaitWhole()
	}
	d.Kill("index-0-2")
	d.repairAfter("5s")
	picketFails(t, "HOST:PORT", "node", "--dir", d.Dir, "--name", "spare-0", "--join", "127.2.1.1")
	addrs := d.Shard(0)[0].Addr + "," + d.ByRole(cluster.Gateway)[0].Addr
	d.StartWith("spare-0", append(d.flags("spare-0"), "--join", addrs)...)
	rig.Eventually(t, "the spare has a place", func() bool { return strings.Contains(d.Log("spare-0"), `"role":"index"`) })
	require.Contains(t, d.Log("spare-0"), "index-0-0 is not one of the cluster's store replicas or gateways")
	d.awaitWhole()

	old, err := cluster.Load(filepath.Join(d.bundles, "spare-0"))
	require.NoError(t, err)
	live := cluster.Fixed(old)
	keyring, err := cluster.OpenKeyring(live, "spare-0")
	require.NoError(t, err)
	require.NoError(t, keyring.Join(t.Context(), d.ByRole(cluster.Versions)[0].Addr))
	require.Equal(t, d.ChangesDigest(), live.Config().ChangesDigest())
}

func TestTheFileOfEveryReleaseIsTakenIntoTheStore(t *testing.T) {
	t.Parallel()
	archives, err := filepath.Glob("testdata/*.tar.gz")
	require.NoError(t, err)
	require.NotEmpty(t, archives)
	for _, archive := range archives {
		t.Run(filepath.Base(archive), func(t *testing.T) {
			c := rig.Start(t, rig.Options{Options: releaseShape, Prepare: func(dir string) { unpackAtNewPorts(t, archive, dir) }})
			mustRun(t, "upgrade", "finalize", "--dir", c.Dir)
			c.Reload()
			require.True(t, c.Shared)
			requireRecorded(t, c)
			mustRun(t, "spare", "add", "--dir", c.Dir)
			c.Start("spare-0")
			rig.Eventually(t, "the spare has joined", func() bool {
				return regexp.MustCompile(`spare-0 +\S+ +ready`).MatchString(mustRun(t, "status", "--dir", c.Dir, "--wait", "80s"))
			})
		})
	}
}

// unpackAtNewPorts puts a release's data and its own cluster.json into a new cluster's directory.
func unpackAtNewPorts(t *testing.T, archive, dir string) {
	fresh, err := cluster.Load(dir)
	require.NoError(t, err)
	tar(t, "-xzf", archive, "-C", dir)
	old, err := cluster.Load(dir)
	require.NoError(t, err)
	require.Equal(t, isOfRollingRelease(filepath.Base(archive)), old.Shared)
	var changes []string
	for i, node := range old.Nodes {
		now := fresh.Nodes[i]
		changes = append(changes, node.Addr+`"`, now.Addr+`"`, node.MetricsAddr+`"`, now.MetricsAddr+`"`, node.URL+`"`, now.URL+`"`)
	}
	path := filepath.Join(dir, "cluster.json")
	file, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, []byte(strings.NewReplacer(changes...).Replace(string(file))), 0o600))
}

func requireRecorded(t *testing.T, c *rig.Cluster) {
	admin := operate(t, c)
	rig.Eventually(t, "the store has the membership", func() bool {
		found, err := admin.Read(t.Context(), token.Versions, &wire.GetRequest{Keys: [][]byte{controller.MembershipKey}})
		require.NoError(t, err)
		digest, _ := cluster.Fixed(c.Config).Recall(found.Values[string(controller.MembershipKey)])
		return digest == c.ChangesDigest()
	})
}
