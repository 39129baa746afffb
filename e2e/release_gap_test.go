package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

func TestReleaseAfterARestoreNeedsAWholeCatchUpOrTheGapAccepted(t *testing.T) {
	t.Parallel()
	backup, old := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	require.True(t, t.Run("the old cluster", func(t *testing.T) {
		c := rig.Start(t, rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 3, Gateways: 1}})
		s := open(t, c)
		s.share("ana", doc("d", "secret"))
		mustRun(t, "backup", "--dir", c.Dir, backup)
		s.withdraw(cluster.Permissions, "ana", "d")
		c.WaitReady()
		c.Kill(c.All()...)
		require.NoError(t, os.CopyFS(old, os.DirFS(filepath.Join(c.Dir, "data"))))
	}))

	t.Run("with its disks", func(t *testing.T) {
		c, s := restoredFrom(t, backup)
		refusedFor := func(store string) {
			picketFails(t, "The "+store+" store may lack", "release", "--dir", c.Dir)
			awaitHeld(t, c, 0)
		}
		refusedFor("permission")
		picketFails(t, "only 1 of the 3", catchUpWith(t, c, old, "permissions-0")...)
		mustRun(t, catchUpWith(t, c, old, "versions-*")...)
		refusedFor("permission")
		mustRun(t, catchUpWith(t, c, old, "[pv]*")...)
		require.NotContains(t, mustRun(t, "release", "--dir", c.Dir), "may lack")
		c.WaitReady()
		s.sees("ana", "d", false)
	})

	t.Run("without them", func(t *testing.T) {
		c, s := restoredFrom(t, backup)
		picketFails(t, "--accept-gap", "release", "--dir", c.Dir)
		require.Contains(t, mustRun(t, "release", "--accept-gap", "--dir", c.Dir), "may lack")
		c.WaitReady()
		s.sees("ana", "d", true)
	})
}

func TestReleaseAfterAStoreWentBackNeedsTheGapAccepted(t *testing.T) {
	options := rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1, Gateways: 1}}
	forEachStore(t, options, func(t *testing.T, c *rig.Cluster, s session, store cluster.Role) {
		loseWithdrawal(t, c, store)
		c.Start(c.All()...)
		awaitHeld(t, c, 0)
		_, err := rig.Run(t, "release", "--dir", c.Dir)
		require.Regexp(t, `(?s)store may lack .* in the \w+ from \S+Z to \S+Z\..*--accept-gap`, err)
		awaitHeld(t, c, 0)
		mustRun(t, "release", "--accept-gap", "--dir", c.Dir)
		c.WaitReady()
	})
}
