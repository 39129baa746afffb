package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"larkmoor.example/picket/client"
	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

func loadServiceWith(t *testing.T, c *rig.Cluster, scope string) picketv1connect.LoadServiceClient {
	key := strings.TrimSpace(mustRun(t, "key", "create", "--dir", c.Dir, "--scope", scope, "only-"+scope))
	return client.Service(c.Client(client.Config{Key: key, RetryFor: rig.Patience}), picketv1connect.NewLoadServiceClient)
}

func TestDescribeAccessTellsEachScopeOnlyWhatItMayKnow(t *testing.T) {
	c, s := start(t, rig.Options{Options: releaseShape})
	s.put(doc("claim", "a claim"))
	s.permit("group:staff member user:ben", "doc:other viewer user:dee")
	s.permit("doc:claim parent folder:home", "folder:home parent folder:all", "doc:claim viewer user:ana", "doc:claim blocked user:ben",
		"folder:all viewer group:staff", "folder:all level 2", "folder:home viewer user:cy")
	s.permit("-folder:home viewer user:cy")
	mustRun(t, "hold", "--dir", c.Dir, "claim", "--reason", "matter-7")
	req := &pb.DescribeAccessRequest{Objects: []string{"doc:claim", "doc:absent"}}

	rules := func(onHold bool) []*pb.ObjectAccess {
		return []*pb.ObjectAccess{
			{Object: "doc:claim", Parent: "folder:home", ParentChosen: true, Viewers: []string{"user:ana"}, Blocked: []string{"user:ben"}, OnHold: onHold},
			{Object: "doc:absent"},
			{Object: "folder:home", Parent: "folder:all", ParentChosen: true, RevokedViewers: []string{"user:cy"}},
			{Object: "folder:all", Viewers: []string{"group:staff"}, Level: 2},
		}
	}
	for scope, want := range map[string]*pb.DescribeAccessResponse{
		"audit":       {Objects: rules(true)},
		"permissions": {Objects: rules(false), HoldsHidden: true},
		"documents":   {Objects: []*pb.ObjectAccess{{Object: "doc:claim", OnHold: true}, {Object: "doc:absent"}}, PermissionsHidden: true},
		"search":      nil,
		"kept":        nil,
	} {
		service := loadServiceWith(t, c, scope)
		got, err := service.DescribeAccess(s.ctx(), req)
		if want == nil {
			refused(t, err, connect.CodePermissionDenied)
		} else {
			require.NoError(t, err)
			require.True(t, proto.Equal(want, got), "%s: %v", scope, got)
			refused(t, errorOf(service.DescribeAccess(s.ctx(), &pb.DescribeAccessRequest{Objects: []string{"user:ana"}})), connect.CodeInvalidArgument, "user:ana")
		}
		if _, err := service.DescribeDocuments(s.ctx(), &pb.DescribeDocumentsRequest{ChangedSince: new("")}); scope != "documents" {
			refused(t, err, connect.CodePermissionDenied)
		}
	}
}

// A cachedShare is imported through one cache, whichever the cluster.
type cachedShare struct {
	t          *testing.T
	dir, cache string
}

func newCachedShare(t *testing.T) cachedShare {
	share := cachedShare{t, filepath.Join(t.TempDir(), "share"), t.TempDir()}
	require.NoError(t, os.Mkdir(share.dir, 0o700))
	return share
}

func (share cachedShare) save(name, text string) {
	require.NoError(share.t, os.WriteFile(filepath.Join(share.dir, name), []byte(text), 0o600))
}

func (share cachedShare) load(c *rig.Cluster) string {
	return mustRun(share.t, "import", "--dir", c.Dir, "--cache", share.cache, "--folders", share.dir)
}

func TestChangedSinceGivesOnlyTheFilesThatHaveChanged(t *testing.T) {
	shape := releaseShape
	shape.StoreReplicas = 3
	c, s := start(t, rig.Options{Options: shape})
	share, service := newCachedShare(t), loadServiceWith(t, c, "documents")
	share.save("a.md", "The first file says this.")
	share.save("b.md", "The second file says that.")
	share.load(c)
	since := func(cursor string) *pb.DescribeDocumentsResponse {
		resp, err := service.DescribeDocuments(s.ctx(), &pb.DescribeDocumentsRequest{ChangedSince: &cursor})
		require.NoError(t, err)
		return resp
	}
	first := since("")
	require.True(t, first.GetStartOver())
	require.Empty(t, since(first.GetCursor()).GetDocuments())

	s.put(doc("from-a-feed", "text"))
	mustRun(t, "hold", "--dir", c.Dir, "share/b.md", "--reason", "matter-7")
	s.retract("share/b.md")
	c.Stop("versions-0")
	changed := since(first.GetCursor())
	require.False(t, changed.GetStartOver())
	require.Len(t, changed.GetDocuments(), 1, "neither the feed's document nor the hold's copy")
	require.True(t, changed.GetDocuments()[0].GetRetracted())
	require.Empty(t, changed.GetDocuments()[0].GetDigest())

	for _, bad := range []string{"nonsense", first.GetCursor() + "1", strings.Replace(first.GetCursor(), "A", "B", 1)} {
		require.True(t, since(bad).GetStartOver(), bad)
	}
	refused(t, errorOf(service.DescribeDocuments(s.ctx(), &pb.DescribeDocumentsRequest{ChangedSince: new(""), Prefix: "share/"})), connect.CodeInvalidArgument)
}

func TestAnImportBringsBackLostContentThatItsCacheCallsLoaded(t *testing.T) {
	const text = "The reserve is nine hundred."
	c, s := start(t, rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1, Gateways: 1}})
	share, service := newCachedShare(t), loadServiceWith(t, c, "documents")
	share.save("memo.md", text)
	share.load(c)
	s.permit("folder:share viewer user:ana")
	since := func(cursor string) *pb.DescribeDocumentsResponse {
		resp, err := service.DescribeDocuments(s.ctx(), &pb.DescribeDocumentsRequest{ChangedSince: &cursor})
		require.NoError(t, err)
		return resp
	}
	cursor := since("").GetCursor()

	c.Kill("index-0-0")
	require.False(t, since(cursor).GetStartOver(), "a shard that is only down costs nobody a cache")
	c.Wipe("index-0-0")
	c.Start("index-0-0")
	rig.Eventually(t, "the gateway knows of the loss", func() bool { return since(cursor).GetStartOver() })
	share.load(c)
	require.Equal(t, []string{text}, s.texts("ana"))
	require.False(t, since(cursor).GetStartOver())
}

func TestACacheFromBeforeAClusterWentBackHidesNothingFromAnImport(t *testing.T) {
	const first, second = "The cover is limited to the house.", "The cover takes in the garden too."
	c, s := start(t, rig.Options{Options: releaseShape})
	share := newCachedShare(t)
	share.save("a.md", first)
	share.load(c)
	s.permit("folder:share viewer user:ana")
	backup, data, disks := filepath.Join(t.TempDir(), "backup"), filepath.Join(c.Dir, "data"), t.TempDir()
	mustRun(t, "backup", "--dir", c.Dir, backup)
	c.Stop(c.All()...)
	require.NoError(t, os.CopyFS(disks, os.DirFS(data)))
	c.Start(c.All()...)
	c.WaitReady()
	share.save("a.md", second)
	share.load(c)

	t.Log("every node goes back together, and the store passes the cache's revision again")
	c.Stop(c.All()...)
	require.NoError(t, os.RemoveAll(data))
	require.NoError(t, os.CopyFS(data, os.DirFS(disks)))
	c.Start(c.All()...)
	c.WaitReady()
	s = open(t, c)
	require.Equal(t, []string{first}, s.texts("ana"))
	for _, id := range each(20, "other-%d") {
		s.put(doc(id, "text"))
	}
	share.load(c)
	require.Equal(t, []string{second}, s.texts("ana"))

	t.Log("a backup is restored")
	restored, _ := restoredFrom(t, backup)
	mustRun(t, "release", "--accept-gap", "--dir", restored.Dir)
	restored.WaitReady()
	share.load(restored)
	require.Equal(t, []string{second}, open(t, restored).texts("ana"))
}
