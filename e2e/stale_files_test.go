package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

func TestAStaleFileIsKnownAfterARestoreAndACatchUp(t *testing.T) {
	t.Parallel()
	shape := rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1, Gateways: 1}}
	backup, old := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	// Each night one person joins, and the one before leaves. Every file is newly written.
	sync := func(t *testing.T, c *rig.Cluster, member string, flags ...string) error {
		file := inputFile(t, "hr.csv", "group:claims,member,user:"+member, "doc:claim,viewer,group:claims")
		_, err := rig.Run(t, append([]string{"sync", "--dir", c.Dir, "--source", "hr", file}, flags...)...)
		return err
	}
	require.True(t, t.Run("the old cluster", func(t *testing.T) {
		c := rig.Start(t, shape)
		open(t, c).put(doc("claim", "claim file"))
		require.NoError(t, sync(t, c, "sun"))
		require.NoError(t, sync(t, c, "mon"))
		mustRun(t, "backup", "--dir", c.Dir, backup)
		require.NoError(t, sync(t, c, "tue"))
		require.NoError(t, sync(t, c, "wed"))
		c.Kill(c.All()...)
		require.NoError(t, os.CopyFS(old, os.DirFS(filepath.Join(c.Dir, "data"))))
	}))
	for name, edited := range map[string]bool{"as a copy": false, "as restrictions": true} {
		t.Run(name, func(t *testing.T) {
			c := rig.Start(t, shape)
			mustRun(t, "restore", "--dir", c.Dir, backup)
			require.ErrorContains(t, sync(t, c, "sun", "--dry-run"), "--as-of")
			if edited {
				mustRun(t, "grant", "--dir", c.Dir, "doc:claim", "viewer", "user:auditor")
				picketFails(t, `but: these later writes would open access, and are left out: "group:claims member user:wed";`, "catch-up", "--dir", c.Dir, old)
				catchUpAndApply(t, c, old, ".")
			} else {
				mustRun(t, "catch-up", "--dir", c.Dir, old)
			}
			mustRun(t, "release", "--accept-gap", "--dir", c.Dir)
			c.WaitReady()
			s := open(t, c)
			for _, leaver := range []string{"sun", "mon", "tue"} {
				require.ErrorContains(t, sync(t, c, leaver), "--as-of")
				require.Nil(t, s.get(leaver, "claim"))
			}
			require.NoError(t, sync(t, c, "wed"))
			require.NotNil(t, s.get("wed", "claim"))

			require.ErrorContains(t, sync(t, c, "tue", "--as-of", "2999-01-01"), "future")
			require.NoError(t, sync(t, c, "tue", "--as-of", "now"))
			require.NotNil(t, s.get("tue", "claim"))
		})
	}
}
