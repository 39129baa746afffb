package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

func keptText(t *testing.T, c *rig.Cluster, id, version string) string {
	return mustRun(t, "audit", "kept", "--dir", c.Dir, id, "--version", version)
}

func awaitErased(t *testing.T, c *rig.Cluster, texts ...string) {
	for _, text := range texts {
		rig.Eventually(t, text+" is erased", func() bool { return len(holders(c, text)) == 0 })
	}
}

func TestAHoldKeepsEveryVersionForAuditorsOnly(t *testing.T) {
	settings := cluster.Settings{StagingEpoch: 300 * time.Millisecond}
	shape := rig.Options{Options: cluster.Options{Shards: 1, Replicas: 2, StoreReplicas: 1, Gateways: 1, Settings: settings}}
	c, s := start(t, shape)
	tokens := s.share("ana", doc("claim", "first wording"), doc("other", "unheld wording"))
	mustRun(t, "hold", "--dir", c.Dir, "claim", "--reason", "matter 7")
	require.Equal(t, []string{"first wording", "unheld wording"}, s.texts("ana", tokens...))
	s.put(doc("claim", "second wording", "struck clause"))
	_, err := s.RetractDocuments(s.ctx(), &pb.RetractDocumentsRequest{Retractions: []*pb.Retraction{
		{DocumentId: "claim", Chunks: []uint32{1}, ExpectedVersion: new(uint64(2))},
	}})
	require.NoError(t, err)
	require.Empty(t, s.texts("ana", s.retract("claim", "other")))
	awaitErased(t, c, "unheld wording")
	requireKept := func(c *rig.Cluster) {
		require.Contains(t, keptText(t, c, "claim", "1"), "first wording")
		require.Contains(t, keptText(t, c, "claim", "2"), "struck clause")
		require.Contains(t, mustRun(t, "audit", "kept", "--dir", c.Dir), "matter 7")
		_, err := rig.Run(t, "purge", "--dir", c.Dir, "claim")
		require.ErrorContains(t, err, "legal hold")
		require.Empty(t, open(t, c).texts("ana"))
	}
	requireKept(c)

	t.Log("through the loss of each disk in turn")
	for _, replica := range c.Replicas(0) {
		c.Kill(replica)
		c.Wipe(replica)
		c.Start(replica)
		c.WaitReady()
		rig.Eventually(t, replica+" is repaired", func() bool { return len(holders(c, "first wording")) == 2 && len(holders(c, "struck clause")) == 2 })
	}
	requireKept(c)

	t.Log("through a restore into more shards")
	backup := filepath.Join(t.TempDir(), "backup")
	mustRun(t, "backup", "--dir", c.Dir, backup)
	shape.Shards, shape.Replicas = 2, 1
	restored := rig.Start(t, shape)
	mustRun(t, "restore", "--dir", restored.Dir, backup)
	mustRun(t, "release", "--accept-gap", "--dir", restored.Dir)
	restored.WaitReady()
	requireKept(restored)

	mustRun(t, "audit", "verify", "--dir", c.Dir)
	mustRun(t, "hold", "--dir", c.Dir, "claim", "--release")
	require.Contains(t, mustRun(t, "purge", "--dir", c.Dir, "claim"), backup)
	for _, text := range []string{"first wording", "second wording", "struck clause"} {
		require.Empty(t, holders(c, text), text)
	}
}

func TestAPurgeLeavesNothingOnAnyDisk(t *testing.T) {
	settings := cluster.Settings{KeepSuperseded: time.Hour}
	c, s := start(t, rig.Options{Options: cluster.Options{Shards: 1, Replicas: 3, StoreReplicas: 1, Gateways: 1, Settings: settings}})
	early := filepath.Join(t.TempDir(), "early")
	mustRun(t, "backup", "--dir", c.Dir, early)
	titled := doc("patient", "zebrawood diagnosis")
	titled.Title, titled.Metadata = "quillfeather title", map[string]string{"name": "marzipan surname"}
	s.share("ana", titled, doc("other", "lasting wording"))
	s.put(doc("patient", "yellowhammer prognosis"))
	require.Contains(t, keptText(t, c, "patient", "1"), "zebrawood diagnosis")
	require.Equal(t, []string{"lasting wording", "yellowhammer prognosis"}, s.texts("ana", s.allWrites()))
	away := c.Replicas(0)[2]
	rig.Eventually(t, "every replica has it", func() bool { return len(holders(c, "yellowhammer")) == 3 })
	c.Stop(away)

	receipt := mustRun(t, "purge", "--dir", c.Dir, "patient")
	require.Contains(t, receipt, "when they return: "+away)
	require.NotContains(t, receipt, early)
	traces := []string{"zebrawood", "yellowhammer", "quillfeather", "marzipan"}
	for _, text := range traces {
		require.Subset(t, []string{away}, holders(c, text), text)
	}
	c.Start(away)
	c.WaitReady()
	require.NotContains(t, mustRun(t, "purge", "--dir", c.Dir, "patient"), "when they return")
	for _, text := range traces {
		require.Empty(t, holders(c, text), text)
	}
	_, err := rig.Run(t, "audit", "kept", "--dir", c.Dir, "patient", "--version", "1")
	require.ErrorContains(t, err, "not kept")
	require.Equal(t, []string{"lasting wording"}, s.texts("ana"))
	mustRun(t, "audit", "verify", "--dir", c.Dir)
}

func TestHoldsAndPurgesFollowAMovedFileAndARestore(t *testing.T) {
	settings := cluster.Settings{StagingEpoch: 300 * time.Millisecond, KeepSuperseded: time.Hour}
	shape := rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1, Gateways: 1, Settings: settings}}
	c, s := start(t, shape)
	folder := filepath.Join(t.TempDir(), "in")
	require.NoError(t, os.Mkdir(folder, 0o700))
	load := func(name, text string) {
		require.NoError(t, os.WriteFile(filepath.Join(folder, name), []byte(text), 0o600))
		mustRun(t, "import", "--dir", c.Dir, folder)
	}
	load("a.md", "The zebrawood clause came first.")
	load("a.md", "The yellowhammer clause came second.")
	mustRun(t, "hold", "--dir", c.Dir, "in/a.md", "--reason", "matter 1")
	require.NoError(t, os.Remove(filepath.Join(folder, "a.md")))
	load("b.md", "The yellowhammer clause came second.")
	mustRun(t, "hold", "--dir", c.Dir, "in/b.md", "--reason", "matter 2")
	_, err := rig.Run(t, "hold", "--dir", c.Dir, "in/b.md", "--release")
	require.ErrorContains(t, err, `"matter 1", "matter 2"`)
	for _, hold := range [][2]string{{"in/b.md", "matter 1"}, {"in/b.md", "matter 2"}, {"in/a.md", "matter 1"}} {
		_, err = rig.Run(t, "purge", "--dir", c.Dir, "in/b.md")
		require.ErrorContains(t, err, "legal hold")
		mustRun(t, "hold", "--dir", c.Dir, hold[0], "--release", "--reason", hold[1])
	}

	s.put(doc("disputed", "marzipan wording"))
	backup := filepath.Join(t.TempDir(), "backup")
	mustRun(t, "backup", "--dir", c.Dir, backup)
	mustRun(t, "purge", "--dir", c.Dir, "in/b.md")
	require.Empty(t, holders(c, "zebrawood"))
	mustRun(t, "hold", "--dir", c.Dir, "disputed", "--reason", "matter 3")
	s.retract("disputed")
	c.Kill(c.All()...)

	restored := rig.Start(t, shape)
	mustRun(t, "restore", "--dir", restored.Dir, backup)
	mustRun(t, "catch-up", "--dir", restored.Dir, filepath.Join(c.Dir, "data"))
	mustRun(t, "release", "--accept-gap", "--dir", restored.Dir)
	awaitErased(t, restored, "zebrawood", "yellowhammer")
	require.Contains(t, keptText(t, restored, "disputed", "1"), "marzipan")
}
