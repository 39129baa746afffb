package e2e

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/client"
	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/audit/verify"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/supervise"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/operator"
)

// trailFiles returns the sound part of each file in a directory.
func trailFiles(dir string) map[string][]byte {
	files := map[string][]byte{}
	paths, _ := filepath.Glob(filepath.Join(dir, "*.trail"))
	for _, path := range paths {
		data, _ := os.ReadFile(path)
		files[filepath.Base(path)] = data[:trail.ShapeOf(data).End]
	}
	return files
}

func copiesDir(c *rig.Cluster, keeper, gateway string) string {
	node, _ := c.Node(keeper)
	return filepath.Join(node.DataDir, "trail-copies", gateway)
}

// awaitTwoCopies waits until a gateway has every file of its trail, and one of the keepers has the same.
func awaitTwoCopies(t *testing.T, c *rig.Cluster, gateway string, keepers ...string) {
	t.Helper()
	rig.Eventually(t, "the trail has two copies", func() bool {
		own, matched := trailFiles(trailDir(c, gateway)), map[string]bool{}
		for _, keeper := range keepers {
			for name, data := range trailFiles(copiesDir(c, keeper, gateway)) {
				if len(data) > len(own[name]) {
					return false
				}
				if bytes.Equal(data, own[name]) {
					matched[name] = true
				}
			}
		}
		return len(own) > 0 && len(matched) == len(own)
	})
}

func TestTheTrailOutlivesADisk(t *testing.T) {
	c, _ := start(t, rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1}})
	const gateway = "gateway-0"
	s, other := open(t, c, 0), open(t, c, 1)
	s.share("ana", doc("memo", "flood"))
	shown := 0
	show := func() {
		t.Helper()
		for range 3 {
			require.NotNil(t, s.get("ana", "memo"))
			shown++
		}
	}
	restart := func(names ...string) {
		c.Start(names...)
		c.WaitReady()
	}
	requireWhole := func() {
		t.Helper()
		saw := other.whoSaw("memo")
		require.Empty(t, saw.Problems)
		require.Len(t, saw.Showings, shown)
		report := verified(t, c, verify.Options{})
		require.True(t, report.Passed, report)
		require.EqualValues(t, shown, report.Responses)
	}

	t.Log("the copy answers for a gateway that is stopped, and gives it its trail back")
	show()
	c.Stop(gateway)
	c.Wipe(gateway)
	requireWhole()
	restart(gateway)
	awaitTwoCopies(t, c, gateway, c.All()...)

	t.Log("a lost copy is made again")
	show()
	c.Stop("gateway-1")
	c.Wipe("gateway-1")
	restart("gateway-1")
	awaitTwoCopies(t, c, gateway, c.All()...)

	t.Log("waiting for status between one disk and the next loses nothing")
	for range 2 {
		for _, name := range []string{gateway, "gateway-1", "index-0-0"} {
			c.Stop(name)
			require.NoError(t, os.RemoveAll(trailDir(c, name)))
			require.NoError(t, os.RemoveAll(copiesDir(c, name, gateway)))
			restart(name)
		}
	}
	requireWhole()

	t.Log("an older disk, with damage, is mended")
	c.Stop(gateway)
	c.Damage(gateway, func(data []byte) []byte { return bytes.ReplaceAll(data, []byte("ana"), []byte("bob")) })
	older := c.CopyDisk(gateway)
	restart(gateway)
	show()
	c.Stop(gateway)
	older()
	restart(gateway)
	awaitTwoCopies(t, c, gateway, c.All()...)
	saw := other.whoSaw("memo")
	require.Len(t, saw.Showings, shown)

	t.Log("after a crash, a lost disk leaves a window that nobody can vouch for")
	since := time.Now()
	show()
	awaitTwoCopies(t, c, gateway, c.All()...)
	c.Kill(gateway)
	c.Wipe(gateway)
	requireWindow := func(kind verify.Kind) {
		t.Helper()
		saw := other.whoSaw("memo")
		require.Len(t, saw.Showings, shown)
		window := "responses sent between " + trail.FormatTime(saw.Showings[0].Time.AsTime().UnixMicro())
		require.Contains(t, saw.String(), window)
		report := verified(t, c, verify.Options{From: since})
		require.Equal(t, map[verify.Kind]int64{kind: 1}, report.Counts, report)
		require.Contains(t, report.Findings[0].Message, window)
	}
	requireWindow(verify.Unread)
	restart(gateway)
	requireWindow(verify.Gap)
	awaitTwoCopies(t, c, gateway, c.All()...)
	requireWindow(verify.Gap)
	out, err := rig.Run(t, "audit", "who", "--dir", c.Dir, "--doc", "never-shown")
	require.Error(t, err)
	require.NotContains(t, out, "No response")

	since = time.Now()
	show()
	report := verified(t, c, verify.Options{From: since})
	require.True(t, report.Passed, report)
}

func TestTheTrailsCopyFailsOver(t *testing.T) {
	options := cluster.Options{Shards: 1, Replicas: 1}
	c, _ := start(t, rig.Options{Options: options, Links: true})
	s := open(t, c, 0)
	s.share("ana", doc("memo", "flood"))
	get := func() error {
		_, err := once(c, 0).GetDocument(s.ctx(), &pb.GetDocumentRequest{User: "ana", DocumentId: "memo"})
		return err
	}

	t.Log("a paused keeper refuses no read")
	require.NoError(t, get())
	awaitTwoCopies(t, c, "gateway-0", "gateway-1")
	c.Pause("gateway-1")
	for range 30 {
		require.NoError(t, get())
		time.Sleep(100 * time.Millisecond)
	}
	others := slices.DeleteFunc(c.All(), func(name string) bool { return name == "gateway-1" })
	awaitTwoCopies(t, c, "gateway-0", others...)
	c.Resume("gateway-1")

	t.Log("a gateway that is cut off from the leader anchors through a follower, and deposes nobody")
	leader, followers := c.Leader(cluster.Versions)
	c.Cut([]string{"gateway-0"}, []string{leader})
	require.NoError(t, get())
	s.put(doc("other", "hail"))
	report := verified(t, c, verify.Options{})
	require.True(t, report.Passed, report)
	require.True(t, c.Status(leader).GetLeader())

	t.Log("a gateway that can't anchor fails status and verify")
	c.Cut(followers, []string{leader})
	c.Cut(followers[:1], followers[1:])
	require.NoError(t, get())
	report = verified(t, c, verify.Options{})
	require.False(t, report.Passed)
	require.Contains(t, report.String(), "could not anchor its responses between")
	rig.Eventually(t, "status reports it", func() bool { return len(c.Status("gateway-0").GetFaults()) > 0 })
	c.Heal()
	c.WaitReady()

	t.Log("with no node to take the copy, reads are refused")
	for _, keeper := range c.All() {
		dir := filepath.Dir(copiesDir(c, keeper, "gateway-0"))
		rig.Eventually(t, "a file is in the way", func() bool {
			return os.RemoveAll(dir) == nil && os.WriteFile(dir, nil, 0o600) == nil
		})
	}
	rig.Eventually(t, "a refusal", func() bool { return client.Reason(get()) == "NO_TRAIL" })
	require.NoError(t, os.Remove(filepath.Dir(copiesDir(c, "index-0-0", "gateway-0"))))
	require.NotNil(t, s.get("ana", "memo"))
}

func TestADeletedChainIsFound(t *testing.T) {
	c, s := start(t, rig.Options{Options: releaseShape})
	s.share("ana", doc("memo", "flood"))
	s.get("ana", "memo")
	c.Stop("gateway-0")
	for name := range trailFiles(trailDir(c, "gateway-0")) {
		segment, _ := trail.ParseName(name)
		deletion := operator.Swap(trail.AnchorKey("gateway-0", segment.Chain), nil, nil)
		deletion.Entries[0].Expected, deletion.Entries[0].Delete = nil, true
		_, err := operate(t, c).Write(s.ctx(), token.Versions, deletion)
		require.NoError(t, err)
	}
	c.Wipe("gateway-0")
	removeCopies(t, c, "gateway-0")
	c.Start("gateway-0")
	c.WaitReady()
	s.get("nobody", "other")
	s.search(everything("nobody"))

	report := verified(t, c, verify.Options{})
	require.Equal(t, map[verify.Kind]int64{verify.Edit: 1, verify.Gap: 1}, report.Counts, report)
	require.Contains(t, s.whoSaw("memo").String(), "its anchor was deleted, and it had responses between")
}

// A clone is started from a copy of a running gateway's directory, at another address.
func TestAClonedGatewayAddsToTheTrail(t *testing.T) {
	c, s := start(t, rig.Options{Options: releaseShape})
	s.share("ana", doc("memo", "flood"))
	s.get("ana", "memo")

	dir := t.TempDir()
	require.NoError(t, c.Bundle(dir, c.ByRole(cluster.Gateway), true))
	config, err := cluster.Load(dir)
	require.NoError(t, err)
	port, err := cluster.FreeBasePort(3)
	require.NoError(t, err)
	at := slices.IndexFunc(config.Nodes, func(n cluster.Node) bool { return n.Role == cluster.Gateway })
	twin := &config.Nodes[at]
	twin.Addr, twin.MetricsAddr = fmt.Sprint("127.0.0.1:", port), fmt.Sprint("127.0.0.1:", port+1)
	twin.URL, twin.DataDir = fmt.Sprint("http://127.0.0.1:", port+2), filepath.Join(dir, "clone")
	require.NoError(t, config.Save())
	require.NoError(t, os.CopyFS(filepath.Join(twin.DataDir, "trail"), os.DirFS(trailDir(c, "gateway-0"))))
	process, err := supervise.StartCommand(
		"clone",
		exec.Command(rig.Binary(t), "node", "--dir", dir, "--name", "gateway-0"),
	)
	require.NoError(t, err)
	t.Cleanup(func() { _ = process.Kill() })

	clone := session{c.Client(client.Config{URLs: []string{twin.URL}, RetryFor: rig.Patience}), t}
	const rounds = 20
	for range rounds {
		require.NotNil(t, clone.get("ana", "memo"))
		require.NotNil(t, s.get("ana", "memo"))
		time.Sleep(50 * time.Millisecond)
	}
	require.NotEmpty(t, s.whoSaw("memo").Problems, "nobody can tell what the clone is answering")
	require.NoError(t, process.Stop())

	saw := s.whoSaw("memo")
	require.Empty(t, saw.Problems)
	require.Len(t, saw.Showings, 1+2*rounds)
	awaitTwoCopies(t, c, "gateway-0", c.All()...)
	report := verified(t, c, verify.Options{})
	require.True(t, report.Passed, report)
}

func TestTheTrailOfAFormerGatewayIsKept(t *testing.T) {
	c, _ := start(t, rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1}})
	s := open(t, c, 1)
	s.share("ana", doc("memo", "flood"))
	s.get("ana", "memo")
	c.Stop("gateway-1")
	files := trailFiles(trailDir(c, "gateway-1"))
	c.Wipe("gateway-1")
	config := c.Clone()
	config.Nodes = slices.DeleteFunc(config.Nodes, func(n cluster.Node) bool { return n.Name == "gateway-1" })
	require.NoError(t, config.Save())
	c.Reload()

	rig.Eventually(t, "two other nodes have it", func() bool {
		whole := slices.DeleteFunc(c.All(), func(keeper string) bool {
			return !maps.EqualFunc(files, trailFiles(copiesDir(c, keeper, "gateway-1")), bytes.Equal)
		})
		return len(whole) >= 2
	})
	saw := open(t, c, 0).whoSaw("memo")
	require.Empty(t, saw.Problems)
	require.Len(t, saw.Showings, 1)
}

func TestARestoredClusterDoesNotVouchForItsPast(t *testing.T) {
	old := t.TempDir()
	tar(t, "-xzf", "testdata/0.1.0.tar.gz", "-C", old, "backup")
	c, s := start(t, rig.Options{Options: releaseShape})
	mustRun(t, "restore", "--dir", c.Dir, filepath.Join(old, "backup"))
	mustRun(t, "release", "--accept-gap", "--dir", c.Dir)
	require.Contains(t, s.whoSaw("revised").String(), "before a restore")
}

func TestTheTrailOfARelease(t *testing.T) {
	t.Parallel()
	old := t.TempDir()
	tar(t, "-xzf", "testdata/0.1.0.tar.gz", "-C", old)
	c := rig.Start(t, rig.Options{Options: releaseShape, Prepare: func(dir string) {
		require.NoError(t, os.CopyFS(filepath.Join(dir, "data"), os.DirFS(filepath.Join(old, "data"))))
		require.NoError(t, os.Rename(filepath.Join(old, secretFile), filepath.Join(dir, secretFile)))
	}})
	shown := open(t, c, 0).whoSaw("revised").Showings
	require.NotEmpty(t, shown)
	awaitTwoCopies(t, c, "gateway-0", c.All()...)
	c.Stop("gateway-0")
	c.Wipe("gateway-0")
	c.Start("gateway-0")
	saw := open(t, c, 0).whoSaw("revised")
	require.Empty(t, saw.Problems)
	require.Len(t, saw.Showings, len(shown))

	settings, err := os.ReadFile(filepath.Join(old, "cluster.json"))
	require.NoError(t, err)
	require.Contains(t, string(settings), `"trail_sync": "before-response"`)
	settings = bytes.Replace(settings, []byte("before-response"), []byte("background"), 1)
	require.NoError(t, os.WriteFile(filepath.Join(old, "cluster.json"), settings, 0o600))
	_, err = cluster.Load(old)
	require.NoError(t, err)
	_, err = rig.Run(t, "init", "--dir", t.TempDir(), "--trail-sync", "background")
	require.ErrorContains(t, err, "always synced")
}

// removeCopies deletes the second copies of a stopped gateway's trail.
func removeCopies(t *testing.T, c *rig.Cluster, gateway string) {
	for _, keeper := range c.All() {
		require.NoError(t, os.RemoveAll(copiesDir(c, keeper, gateway)))
	}
}
