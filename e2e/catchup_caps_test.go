package e2e

import (
	"path/filepath"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/client"
	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

func TestACatchUpSaysThatItCannotFollowRenamesOnceTheHistoryIsGone(t *testing.T) {
	t.Parallel()
	backup, old := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	require.True(t, t.Run("the old cluster", func(t *testing.T) {
		c := rig.Start(t, smallClusterWith(cluster.Embedding{}))
		s := open(t, c)
		s.share("ana", doc("draft", "the claim"), doc("final", "the claim again"), doc("menu", "soup"))
		mustRun(t, "backup", "--dir", c.Dir, backup)
		renamed := &pb.PermissionChange_CopyRestrictions{CopyRestrictions: &pb.CopyRestrictions{From: "doc:draft", To: "doc:final", Vacated: true}}
		require.NoError(t, errorOf(s.WritePermissions(s.ctx(), &pb.WritePermissionsRequest{Changes: []*pb.PermissionChange{{Change: renamed}}})))
		retire(t, c, old)
	}))
	forgetful := smallClusterWith(cluster.Embedding{})
	forgetful.Settings.HistoryKeep = 2 * time.Second
	c := rig.Start(t, forgetful)
	mustRun(t, "restore", "--dir", c.Dir, backup)
	serveAgain(t, c)
	s := open(t, c)
	s.permit("doc:draft blocked user:ana")
	walled := &pb.ExplainRequest{User: "ana", DocumentId: "menu", Snapshot: s.get("ana", "menu").Snapshot}
	rig.Eventually(t, "the history of the wall is gone", func() bool {
		s.permit("doc:menu viewer user:ben")
		s.permit("-doc:menu viewer user:ben")
		_, err := client.Service(s.Client, picketv1connect.NewAuditServiceClient).Explain(s.ctx(), walled)
		return connect.CodeOf(err) == connect.CodeFailedPrecondition
	})
	_, left := catchUpAndApply(t, c, old, ".")
	require.Contains(t, left, "history no longer says")
	s.sees("ana", "draft", false)
}

func TestAHeldVersionThatIsNumberedAmongOursIsKept(t *testing.T) {
	t.Parallel()
	backup, other := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	require.True(t, t.Run("the old cluster", func(t *testing.T) {
		c := rig.Start(t, smallClusterWith(cluster.Embedding{}))
		s := open(t, c)
		s.share("ana", doc("claim", "the first account"))
		s.hold("claim", "matter 1")
		mustRun(t, "backup", "--dir", c.Dir, backup)
	}))
	c, s := restoredFrom(t, backup)
	var held uint64
	require.True(t, t.Run("another restore, which numbers higher", func(t *testing.T) {
		c, s := restoredFrom(t, backup)
		serveAgain(t, c)
		numbers, err := s.tryPut(doc("claim", "the second account"))
		require.NoError(t, err)
		held = numbers[0]
		retire(t, c, other)
	}))
	picketFails(t, `put again: "claim"`, "catch-up", "--dir", c.Dir, other)
	serveAgain(t, c)
	numbers, err := s.tryPut(doc("claim", "a third account"))
	require.NoError(t, err)
	assert.Greater(t, numbers[0], held)
	assert.Equal(t, "the second account", s.kept("claim", held))
}
