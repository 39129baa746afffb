package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

func TestCatchUpSaysThatAWitnessHasSeenMoreThanTheDisks(t *testing.T) {
	t.Parallel()
	backup, whole, older := filepath.Join(t.TempDir(), "backup"), t.TempDir(), t.TempDir()
	require.True(t, t.Run("the old cluster", func(t *testing.T) {
		c := rig.Start(t, smallClusterWith(cluster.Embedding{}))
		s, stores := open(t, c), slices.Concat(c.Role(cluster.Permissions), c.Role(cluster.Versions))
		s.share("ana", doc("claim", "the claim file"))
		mustRun(t, "backup", "--dir", c.Dir, backup)
		c.Kill(stores...) // both go back, or one would show that the other had gone further
		putBackPermissions, putBackVersions := c.CopyDisk(stores[0]), c.CopyDisk(stores[1])
		c.Start(stores...)
		c.WaitReady()
		mustRun(t, "revoke", "--dir", c.Dir, "doc:claim", "viewer", "user:ana")
		gateways := c.Role(cluster.Gateway)
		c.Stop(gateways...) // so that its file is written, however slow the disk
		c.Kill(slices.DeleteFunc(c.All(), func(name string) bool { return name == gateways[0] })...)
		data := os.DirFS(filepath.Join(c.Dir, "data"))
		require.NoError(t, os.CopyFS(whole, data))
		putBackPermissions()
		putBackVersions()
		require.NoError(t, os.CopyFS(older, data))
	}))
	c, s := restoredFrom(t, backup)
	for range 2 {
		_, err := rig.Run(t, "catch-up", "--dir", c.Dir, older)
		require.ErrorContains(t, err, "witness-permissions shows a revision")
		require.ErrorContains(t, err, "repeat the revocations and other restrictions made after revision")
	}
	gateway := filepath.Join(whole, c.Role(cluster.Gateway)[0])
	_, err := rig.Run(t, "catch-up", "--dir", c.Dir, gateway)
	require.ErrorContains(t, err, "witness-permissions shows a revision", "it may turn up alone")

	mustRun(t, "catch-up", "--dir", c.Dir, whole)
	mustRun(t, "catch-up", "--dir", c.Dir, gateway)
	serveAgain(t, c)
	require.Nil(t, s.get("ana", "claim"))
}
