package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"larkmoor.example/picket/client"
	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

// stoppedEarly are the replicas of the old cluster that stop soon after its backup.
var stoppedEarly = []string{"permissions-2", "versions-0"}

func TestCatchUp(t *testing.T) {
	t.Parallel()
	shape := rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1, Gateways: 1}}
	backup, old := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	var leakedKey string
	require.True(t, t.Run("the old cluster", func(t *testing.T) {
		replicated := shape
		replicated.StoreReplicas = 3
		c := rig.Start(t, replicated)
		leakedKey = liveOnAfterABackup(t, c, backup)
		c.Kill(slices.DeleteFunc(c.All(), func(name string) bool { return slices.Contains(stoppedEarly, name) })...)
		require.NoError(t, os.CopyFS(old, os.DirFS(filepath.Join(c.Dir, "data"))))
	}))
	restored := func(t *testing.T) (*rig.Cluster, session) {
		c := rig.Start(t, shape)
		_, err := rig.Run(t, "catch-up", "--dir", c.Dir, old)
		require.ErrorContains(t, err, "picket restore")
		mustRun(t, "restore", "--dir", c.Dir, backup)
		return c, open(t, c)
	}
	release := func(t *testing.T, c *rig.Cluster, s session) {
		mustRun(t, "release", "--accept-gap", "--dir", c.Dir)
		c.WaitReady()
		for _, user := range []string{"leaver", "suspended", "walled"} {
			require.Empty(t, s.texts(user), user)
		}
		leaked := c.Client(client.Config{Key: leakedKey, RetryFor: rig.Patience})
		refused(t, errorOf(leaked.Search(s.ctx(), everything("ana"))), connect.CodeUnauthenticated)
	}

	t.Run("from both stores", func(t *testing.T) {
		c, s := restored(t)
		_, err := rig.Run(t, "catch-up", "--dir", c.Dir, filepath.Join(c.Dir, "data"))
		require.ErrorContains(t, err, "running")
		picketFails(t, `put again: "later", "redacted"`, catchUpWith(t, c, old, "[pv]*")...)
		said := mustRun(t, append(catchUpWith(t, c, old, "[pv]*"), "--allow-unrecovered")...)
		require.Contains(t, said, `put again: "later", "redacted"`)
		release(t, c, s)
		require.Equal(t, []string{"kept clause", "untouched"}, s.texts("ana"))
		require.Equal(t, []string{"kept clause", "untouched"}, s.texts("joiner"))
		require.Empty(t, s.texts("public"))

		refused(t, errorOf(s.tryPut(doc("retracted", "unlawful"))), connect.CodeFailedPrecondition, "reinstate")
		refused(t, errorOf(s.tryPut(doc("short-lived", "unlawful"))), connect.CodeFailedPrecondition, "reinstate")
		require.Equal(t, []string{"names removed"}, s.texts("public", s.put(doc("redacted", "names removed"))))
	})

	t.Run("from one store at a time, beside the operator's own writes", func(t *testing.T) {
		c, s := restored(t)
		_, err := rig.Run(t, "catch-up", "--dir", c.Dir, filepath.Join(old, "permissions-0"))
		require.ErrorContains(t, err, "no replica of the version store")
		require.ErrorContains(t, err, "only 1 of the 3 replicas of the permission store")
		s.permit("doc:untouched blocked user:ana")
		release(t, c, s)
		require.Empty(t, s.texts("public"), "a grant came without the new version before it")
		require.Empty(t, s.texts("joiner"))

		catchUpAndApply(t, c, old, ".")
		require.Equal(t, []string{"kept clause"}, s.texts("ana"))

		regrant := changes("group:staff member user:short-stay")
		regrant.Source = "hr"
		require.NoError(t, errorOf(s.WritePermissions(s.ctx(), regrant)))
		require.Empty(t, s.texts("short-stay"), "a feed undid a revocation of which only the pin was left")
	})

	t.Run("from an earlier restore, after the release", func(t *testing.T) {
		earlier := t.TempDir()
		require.True(t, t.Run("the earlier restore", func(t *testing.T) {
			c, s := restored(t)
			s.retract("untouched")
			s.permit("suspend user:leaver")
			c.Kill(c.All()...)
			require.NoError(t, os.CopyFS(earlier, os.DirFS(filepath.Join(c.Dir, "data"))))
		}))
		c, s := restored(t)
		mustRun(t, "release", "--accept-gap", "--dir", c.Dir)
		c.WaitReady()
		s.share("newcomer", doc("fresh", "made here"))
		mustRun(t, "catch-up", "--allow-unrecovered", "--dir", c.Dir, earlier, old)
		require.Equal(t, []string{"kept clause"}, s.texts("ana"))
		require.Empty(t, s.texts("leaver"))
		require.NotNil(t, s.get("newcomer", "fresh"))
	})
}

// liveOnAfterABackup returns the secret of a key that it revokes.
func liveOnAfterABackup(t *testing.T, c *rig.Cluster, backup string) (leakedKey string) {
	s := open(t, c)
	lines := []string{"folder:all viewer group:staff", "folder:all blocked group:conflicted", "folder:board level 3"}
	for _, user := range []string{"ana", "leaver", "suspended", "walled"} {
		lines = append(lines, "group:staff member user:"+user)
	}
	for _, id := range []string{"untouched", "retracted", "partly", "expired", "redacted", "moved", "classified"} {
		lines = append(lines, "doc:"+id+" parent folder:all")
		s.put(doc(id, id))
	}
	s.put(doc("partly", "kept clause", "struck clause"))
	req := changes(lines...)
	req.AllowUnknown = true
	require.NoError(t, errorOf(s.WritePermissions(s.ctx(), req)))
	keys := client.Service(s.Client, picketv1connect.NewCredentialServiceClient)
	key, err := keys.CreateKey(s.ctx(), &pb.CreateKeyRequest{Name: "leaked", Scopes: []string{"search"}})
	require.NoError(t, err)
	mustRun(t, "backup", "--dir", c.Dir, backup)
	c.WaitReady()
	c.Kill(stoppedEarly...)

	s.put(doc("redacted", "names removed"), doc("later", "later"), doc("short-lived", "unlawful"))
	s.permit("doc:redacted viewer user:public", "group:staff member user:joiner", "-group:staff member user:leaver",
		"suspend user:suspended", "group:conflicted member user:walled", "doc:moved parent folder:board", "doc:classified level 1")
	s.permit("group:staff member user:short-stay", "-group:staff member user:short-stay")
	require.NoError(t, errorOf(keys.RevokeKey(s.ctx(), &pb.RevokeKeyRequest{Name: "leaked"})))
	require.NoError(t, errorOf(s.SetExpiry(s.ctx(), &pb.SetExpiryRequest{
		DocumentIds: []string{"expired"}, ExpiresAt: timestamppb.New(time.Now().Add(-time.Hour)),
	})))
	require.NoError(t, errorOf(s.RetractDocuments(s.ctx(), &pb.RetractDocumentsRequest{Retractions: []*pb.Retraction{
		{DocumentId: "retracted"}, {DocumentId: "short-lived"}, {DocumentId: "partly", Chunks: []uint32{1}, ExpectedVersion: new(uint64(2))},
	}})))
	return key.GetSecret()
}

func TestCatchUpKeepsMoreWallsThanOneWriteMay(t *testing.T) {
	t.Parallel()
	shape := rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1, Gateways: 1}}
	backup, old := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	before, after := []string{}, []string{"suspend user:u7"}
	for i := range 150 {
		before = append(before, fmt.Sprintf("folder:old blocked user:u%d", i), fmt.Sprintf("doc:d%d parent folder:old", i))
		after = append(after, fmt.Sprintf("doc:d%d parent folder:new", i))
	}
	require.True(t, t.Run("the old cluster", func(t *testing.T) {
		c := rig.Start(t, shape)
		s := open(t, c)
		permit := func(lines []string) {
			req := changes(lines...)
			req.AllowUnknown = true
			require.NoError(t, errorOf(s.WritePermissions(s.ctx(), req)))
		}
		permit(before)
		mustRun(t, "backup", "--dir", c.Dir, backup)
		s.put(doc("later", "a write that the version store takes with it"))
		permit(after)
		c.Kill(c.All()...)
		require.NoError(t, os.CopyFS(old, os.DirFS(filepath.Join(c.Dir, "data"))))
	}))

	c := rig.Start(t, shape)
	mustRun(t, "restore", "--dir", c.Dir, backup)
	_, err := rig.Run(t, "catch-up", "--dir", c.Dir, filepath.Join(old, "permissions-0"))
	require.ErrorContains(t, err, "all that could be read is applied")
	mustRun(t, "release", "--accept-gap", "--dir", c.Dir)
	c.WaitReady()
	rows := mustRun(t, "export", "--dir", c.Dir)
	require.Contains(t, rows, "user:u7,suspended,true")
	require.Contains(t, rows, "doc:d149,blocked,user:u149")
}
