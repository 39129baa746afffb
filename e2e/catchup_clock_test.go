package e2e

import (
	"io"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

func TestACatchUpDatesAReleaseByTheClustersClocks(t *testing.T) {
	t.Parallel()
	backup, old := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	require.True(t, t.Run("the old cluster", func(t *testing.T) {
		c := rig.Start(t, smallClusterWith(cluster.Embedding{}))
		s := open(t, c)
		s.share("ana", doc("claim", "first"))
		require.NoError(t, errorOf(retentionOf(s).Hold(s.ctx(), &pb.HoldRequest{DocumentId: "claim", Reason: "suit"})))
		mustRun(t, "backup", "--dir", c.Dir, backup)
		require.NoError(t, errorOf(retentionOf(s).ReleaseHold(s.ctx(), &pb.ReleaseHoldRequest{DocumentId: "claim"})))
		retire(t, c, old)
	}))

	c, _ := restoredFrom(t, backup)
	admin, err := operator.Open(t.Context(), c.Dir, io.Discard)
	require.NoError(t, err)
	defer admin.Close()
	require.NoError(t, admin.Edit(t.Context(), func(config *cluster.Config) error {
		config.Settings.KeepSuperseded = 12 * time.Hour
		return nil
	}))
	for _, name := range slices.Concat(c.Role(cluster.Permissions), c.Role(cluster.Versions), c.Role(cluster.Index), c.Role(cluster.Gateway)) {
		c.Stop(name)
		c.StartWith(name, "--clock-offset", "24h")
	}
	began := time.Now().Add(24 * time.Hour)
	mustRun(t, "catch-up", "--dir", c.Dir, old)

	key := keys.KeptKey("claim", 1)
	found, err := admin.Read(t.Context(), token.Versions, &wire.GetRequest{Keys: [][]byte{key}})
	require.NoError(t, err)
	var kept wire.KeptVersion
	require.NoError(t, kept.UnmarshalVT(found.Values[string(key)]))
	require.GreaterOrEqual(t, kept.Since, keys.Minute(began)-1)
}
