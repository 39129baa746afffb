package e2e

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

func TestAShardWithAMinorityWaitsForItsDisks(t *testing.T) {
	d := deployWithThreeIndexNodes(t)
	s := open(t, d.Cluster)
	d.Kill("index-0-2")
	tokens := s.share("ana", doc("memo", "flood"))
	d.Kill("index-0-0", "index-0-1")
	d.run("index-0-2")
	d.repairAfter("5s")
	d.awaitStatus("index-0-0 is not replaced, since only")
	d.run("index-0-1")
	d.awaitWhole()
	require.Equal(t, "spare-0", d.holderOf("index-0-0"))
	d.Kill("index-0-1", "index-0-2")
	require.Equal(t, []string{"flood"}, s.texts("ana", tokens...))
}

func TestAHeldVersionOutlastsTheRepairOfEveryVoter(t *testing.T) {
	d := deploy(t, map[cluster.Role]string{
		cluster.Permissions: "a", cluster.Versions: "a", cluster.Index: "abc", cluster.Gateway: "a", cluster.Spare: "abc",
	})
	s := open(t, d.Cluster)
	s.put(doc("memo", "first"))
	s.hold("memo", "matter")
	s.put(doc("memo", "second"))
	d.repairAfter("5s")
	for _, name := range d.Role(cluster.Index) {
		d.Kill(name)
		d.awaitWhole()
	}
	require.Len(t, d.Spent, 3)
	require.Equal(t, "first", s.kept("memo", 1))
}

func TestARestoredClusterIsRepairedOnceItIsReleased(t *testing.T) {
	d, old := deployWithThreeIndexNodes(t), rig.Start(t, smallest)
	open(t, old).share("ana", doc("memo", "flood"))
	backup := filepath.Join(t.TempDir(), "backup")
	mustRun(t, "backup", "--dir", old.Dir, backup)
	d.repairAfter("5s")
	mustRun(t, "restore", "--dir", d.Dir, backup)
	d.Kill("index-0-0")
	d.awaitStatus("index-0-0 is not replaced, since the cluster awaits picket release")
	mustRun(t, "release", "--accept-gap", "--dir", d.Dir)
	d.awaitWhole()
	d.Kill("index-0-1", "index-0-2")
	require.Equal(t, []string{"flood"}, open(t, d.Cluster).texts("ana"))
}

func TestARepairLetsAReshardFinish(t *testing.T) {
	d := deployWithThreeIndexNodes(t)
	s := open(t, d.Cluster)
	var tokens []string
	for _, id := range each(8, "memo-%d") {
		tokens = s.share("ana", doc(id, id))
	}
	adding := exec.CommandContext(s.ctx(), rig.Binary(t), "shard", "add", "--dir", d.Dir, "--hosts", "127.2.1.1=a,127.2.1.2=b,127.2.1.3=c")
	require.NoError(t, adding.Start())
	d.awaitStatus("index-1-2")
	d.run("index-1-0", "index-1-1") // the third machine never boots
	d.repairAfter("5s")
	require.NoError(t, adding.Wait())
	d.awaitWhole()
	require.Equal(t, "spare-0", d.holderOf("index-1-2"))
	mustRun(t, "shard", "retire", "--dir", d.Dir, "0")
	d.Kill("index-1-0", "index-1-1")
	require.ElementsMatch(t, each(8, "memo-%d"), s.texts("ana", tokens...))
}

// The second host learns of the place too, and starts as that replica. No peer calls it, so it must unseat nobody.
func TestASparesBundleOnASecondHostDoesNoHarm(t *testing.T) {
	d := deploy(t, map[cluster.Role]string{
		cluster.Permissions: "abc", cluster.Versions: "a", cluster.Index: "a", cluster.Gateway: "a", cluster.Spare: "c",
	})
	s := open(t, d.Cluster)
	s.share("ana", doc("memo", "flood"))
	data := t.TempDir()
	twin := exec.CommandContext(t.Context(), rig.Binary(t), "node", "--name", "spare-0", "--dir", filepath.Join(d.bundles, "spare-0"),
		"--data", data, "--listen", "127.2.1.1:0", "--listen-metrics", "127.2.1.1:0")
	require.NoError(t, twin.Start())
	t.Cleanup(func() { _ = twin.Wait() })
	d.Kill("permissions-2")
	d.repairAfter("5s")
	d.awaitWhole()
	rig.Eventually(t, "the twin runs as a replica", func() bool {
		files, _ := filepath.Glob(filepath.Join(data, "spare-0", "replica", "*"))
		return len(files) > 0
	})
	d.Kill("permissions-1")
	s.permit("-doc:memo viewer user:ana")
	d.Kill("permissions-0")
	d.run("permissions-1")
	d.awaitStatus("permissions-0 is not replaced, since no free spare answers")
	s.sees("ana", "memo", false)
}
