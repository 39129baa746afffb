package e2e

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"larkmoor.example/picket/client"
	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/audit/verify"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

// Each release leaves testdata/VERSION.tar.gz, which all later ones must open. It
// has a stopped cluster's data and cluster.json, a backup, and what clients kept.
// Its only secrets, the gateways' and some named keys, guard nothing else. It has no
// certificates, since those expire.
var newRelease = flag.String("release", "", "write testdata/`VERSION`.tar.gz from this code")

var releaseShape = cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1, Gateways: 1}

const (
	keptFile   = "clients.json"
	secretFile = "keys/gateway.secret"
	// fillerRows is the least that an index node saves as a segment.
	fillerRows = 32768
)

// keptByClients is what a client may hold across an upgrade.
type keptByClients struct {
	Key, RevokedKey string
	// Token is that of the request "second-wording". Snapshot is from before cy's revocation.
	Token, Snapshot string
	// DirectoryKey is set if the archive has what fillRestricted writes. Release 0.1.0 could store none of that.
	DirectoryKey string
}

func TestDataOfEveryRelease(t *testing.T) {
	t.Parallel()
	archives, err := filepath.Glob("testdata/*.tar.gz")
	require.NoError(t, err)
	require.NotEmpty(t, archives)
	for _, archive := range archives {
		old, release := t.TempDir(), strings.TrimSuffix(filepath.Base(archive), ".tar.gz")
		tar(t, "-xzf", archive, "-C", old)
		var kept keptByClients
		data, err := os.ReadFile(filepath.Join(old, keptFile))
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(data, &kept))
		t.Run(release+" cluster", func(t *testing.T) { testOldCluster(t, old, kept, release) })
		t.Run(release+" backup", func(t *testing.T) { testOldBackup(t, old, kept) })
		if kept.DirectoryKey != "" {
			t.Run(release+" catch-up", func(t *testing.T) { testOldSurvivors(t, old, kept) })
		}
	}
}

// isOfRollingRelease reports whether a release records its membership, and may run beside a later one.
func isOfRollingRelease(release string) bool { return release >= "0.3.0" }

func testOldCluster(t *testing.T, old string, kept keptByClients, release string) {
	c := rig.Start(t, rig.Options{Options: releaseShape, Prepare: func(dir string) {
		require.NoError(t, os.CopyFS(filepath.Join(dir, "data"), os.DirFS(filepath.Join(old, "data"))))
		require.NoError(t, os.Rename(filepath.Join(old, secretFile), filepath.Join(dir, secretFile)))
	}})
	config, err := cluster.Load(old)
	require.NoError(t, err)
	require.Equal(t, c.All(), cluster.Names(config.Nodes))
	if isOfRollingRelease(release) {
		requireOldContents(t, c, kept)
		_, err := once(c, 0).WritePermissions(within(t, rig.Patience), changes("folder:empty viewer user:zed"))
		require.NoError(t, err, "a write needs no operator")
		mustRun(t, "upgrade", "finalize", "--dir", c.Dir)
		c.WaitReady()
	}
	require.Contains(t, mustRun(t, "upgrade", "status", "--dir", c.Dir), "There is nothing to finalize.")

	check := func() {
		s := open(t, c)
		requireOldContents(t, c, kept)
		require.Len(t, s.search(everything("bo"), kept.Token).GetResults(), 1000)
		require.Len(t, s.get("bo", "filler").GetDocument().GetChunks(), fillerRows)

		again, err := s.PutDocuments(s.ctx(), secondWording())
		require.NoError(t, err)
		require.Equal(t, []uint64{2}, again.GetVersions(), "a repeated request was applied again")
		require.Contains(t, mustRun(t, "explain", "--dir", c.Dir, "--user", "cy", "--doc", "revised", "--at", kept.Snapshot), "cy may see version 1")
		require.True(t, slices.ContainsFunc(s.whoSaw("revised").GetShowings(), func(showing *pb.Showing) bool {
			return showing.GetUser() == "cy" && showing.GetSnapshot() == kept.Snapshot
		}), "the trail has lost cy's search")
		report := verified(t, c, verify.Options{AllText: true})
		require.Empty(t, report.Findings)
		require.Zero(t, report.TooOld)
	}
	check()
	if kept.DirectoryKey != "" {
		requireRestricted(t, c, kept.DirectoryKey, true)
	}

	t.Log("after a crash, and fifty years on, all is the same")
	c.Kill(c.All()...)
	for _, name := range c.All() {
		c.StartWith(name, "--clock-offset", "438000h")
	}
	c.WaitReady()
	check()
	require.EqualValues(t, 3, requireOldDataWritable(open(t, c)))
}

func testOldBackup(t *testing.T, old string, kept keptByClients) {
	c := rig.Start(t, rig.Options{Options: releaseShape})
	mustRun(t, "restore", "--dir", c.Dir, filepath.Join(old, "backup"))
	mustRun(t, "release", "--accept-gap", "--dir", c.Dir)
	c.WaitReady()
	requireOldContents(t, c, kept)
	if kept.DirectoryKey != "" {
		requireRestricted(t, c, kept.DirectoryKey, false)
	}
	require.Greater(t, requireOldDataWritable(open(t, c)), uint64(1_000_000), "numbers that the old cluster may have used")
}

func testOldSurvivors(t *testing.T, old string, kept keptByClients) {
	c, _ := restoredFrom(t, filepath.Join(old, "backup"))
	mustRun(t, "catch-up", "--dir", c.Dir, filepath.Join(old, "data"))
	serveAgain(t, c)
	requireOldContents(t, c, kept)
	requireRestricted(t, c, kept.DirectoryKey, true)
}

// requireOldContents checks what fillForRelease wrote, through the old named key.
func requireOldContents(t *testing.T, c *rig.Cluster, kept keptByClients) {
	s := session{c.Client(client.Config{Key: kept.Key, RetryFor: rig.Patience}), t}
	require.Equal(t, []string{"from the source", "kept clause", "lasting cover", "own vector", "second wording"}, s.texts("ana"))
	require.Equal(t, []string{"above her level", "behind a wall", "from the source", "kept clause", "lasting cover", "own vector", "second wording"}, s.texts("dee"))
	require.Empty(t, s.texts("cy"), "revoked")
	require.Empty(t, s.texts("eve"), "suspended")
	require.EqualValues(t, 2, s.get("ana", "revised").GetVersion())
	require.Equal(t, 2200, s.get("ana", "lasting").GetDocument().GetExpiresAt().AsTime().Year())
	require.Nil(t, s.get("ana", "withdrawn"))
	require.Nil(t, s.get("ana", "expired"))

	byText := s.search(&pb.SearchRequest{User: "ana", Text: "kept clause", Mode: byVector}).GetResults()[0]
	require.Equal(t, "partly", byText.GetDocumentId())
	require.InDelta(t, 1, byText.GetScore(), 0.02)
	byWords := s.search(&pb.SearchRequest{User: "ana", Text: "floods and clauses"})
	require.Equal(t, []string{"kept clause", "own vector"}, textsOf(byWords), "by its title, and not the retracted clause")
	byOwnVector := s.search(&pb.SearchRequest{User: "ana", Vector: ramp(), Filter: map[string]string{"line": "home"}}).GetResults()
	require.Len(t, byOwnVector, 1)
	require.Equal(t, "Flood", byOwnVector[0].GetTitle())
	require.InDelta(t, 1, byOwnVector[0].GetScore(), 0.02)

	refused(t, errorOf(s.WritePermissions(s.ctx(), changes("doc:revised viewer user:cy"))), connect.CodePermissionDenied)
	revoked := c.Client(client.Config{Key: kept.RevokedKey, RetryFor: rig.Patience})
	refused(t, errorOf(revoked.Search(s.ctx(), everything("ana"))), connect.CodeUnauthenticated)
}

// requireOldDataWritable checks that writes go on from the old records, including what no search shows.
// It returns the number of the version after the second.
func requireOldDataWritable(s session) uint64 {
	refused(s.t, errorOf(s.tryPut(doc("withdrawn", "back again"))), connect.CodeFailedPrecondition, "reinstate")
	versions, err := s.tryPut(doc("revised", "third wording"), sourced(40, "older"))
	require.NoError(s.t, err)
	require.Zero(s.t, versions[1])
	revived, err := s.SetExpiry(s.ctx(), &pb.SetExpiryRequest{DocumentIds: []string{"expired"}, NeverExpires: true})
	require.NoError(s.t, err)
	s.sees("ana", "expired", true, revived.GetToken())
	s.sees("ana", "expired", false, s.permit("-group:staff member group:claims"))
	return versions[0]
}

func TestWriteRelease(t *testing.T) {
	if *newRelease == "" {
		t.Skip("it runs only with -release VERSION")
	}
	c, s := start(t, rig.Options{Options: releaseShape})
	kept := fillForRelease(c, s)
	kept.DirectoryKey = fillRestricted(c, s)
	data, err := json.MarshalIndent(kept, "", "  ")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(c.Dir, keptFile), data, 0o600))
	mustRun(t, "backup", "--dir", c.Dir, filepath.Join(c.Dir, "backup"))
	restrictFurther(c, s)

	// Seals don't compress, so the filler stays out of the backup.
	s.search(everything("bo"), s.share("bo", doc("filler", slices.Repeat([]string{"filler"}, fillerRows)...))...)
	rig.Eventually(t, "a segment is saved", func() bool {
		saved, _ := filepath.Glob(filepath.Join(c.Dir, "data/index-0-0/segments/*.catalog"))
		return len(saved) > 0
	})
	c.Stop("index-0-0")
	retractUnmarked(c, s)
	c.Stop("gateway-0", "versions-0", "permissions-0")
	tar(t, "-czf", filepath.Join("testdata", *newRelease+".tar.gz"), "-C", c.Dir, "cluster.json", "data", "backup", secretFile, keptFile)
}

func fillForRelease(c *rig.Cluster, s session) (kept keptByClients) {
	t := s.t
	lines := []string{"group:staff member group:claims", "folder:all viewer group:staff", "folder:home parent folder:all"}
	for _, user := range []string{"ana", "cy", "dee", "eve"} {
		lines = append(lines, "group:claims member user:"+user)
	}
	for _, id := range []string{"revised", "withdrawn", "partly", "expired", "lasting", "sourced", "walled", "secret", "vectors"} {
		lines = append(lines, "doc:"+id+" parent folder:home")
	}
	s.permit(append(lines, "doc:walled blocked user:ana", "doc:secret level 2", "user:dee level 2", "suspend user:eve")...)
	expired, lasting, vectors := doc("expired", "lapsed cover"), doc("lasting", "lasting cover"), doc("vectors", "own vector")
	expired.ExpiresAt = timestamppb.New(time.Date(2001, 1, 1, 0, 0, 0, 0, time.UTC))
	lasting.ExpiresAt = timestamppb.New(time.Date(2200, 1, 1, 0, 0, 0, 0, time.UTC))
	vectors.Title, vectors.Metadata, vectors.Chunks[0].Vector = "Flood", map[string]string{"line": "home"}, ramp()
	kept.Snapshot = s.search(everything("cy"), s.put(expired, lasting, vectors, sourced(41, "from the source"),
		doc("revised", "first wording"), doc("withdrawn", "withdrawn clause"), doc("partly", "kept clause", "struck clause"),
		doc("walled", "behind a wall"), doc("secret", "above her level"))).GetSnapshot()

	s.permit("-group:claims member user:cy")
	_, err := s.RetractDocuments(s.ctx(), &pb.RetractDocumentsRequest{Retractions: []*pb.Retraction{
		{DocumentId: "withdrawn"}, {DocumentId: "partly", Chunks: []uint32{1}, ExpectedVersion: new(uint64(1))},
	}})
	require.NoError(t, err)
	saved, err := s.PutDocuments(s.ctx(), secondWording())
	require.NoError(t, err)
	kept.Token = saved.GetToken()

	kept.Key = strings.TrimSpace(mustRun(t, "key", "create", "--dir", c.Dir, "--scope", "search", "assistant"))
	kept.RevokedKey = strings.TrimSpace(mustRun(t, "key", "create", "--dir", c.Dir, "--scope", "search", "leaver"))
	mustRun(t, "key", "revoke", "--dir", c.Dir, "leaver")
	return kept
}

func secondWording() *pb.PutDocumentsRequest {
	return &pb.PutDocumentsRequest{RequestId: "second-wording", Documents: []*pb.Document{doc("revised", "second wording")}}
}

func sourced(version uint64, text string) *pb.Document {
	return with(doc("sourced", text), func(document *pb.Document) { document.SourceVersion = &version })
}

// ramp is a vector that no generator's future can change.
func ramp() []float32 {
	vector := make([]float32, 64)
	for i := range vector {
		vector[i] = float32(i - 20)
	}
	return vector
}

func tar(t *testing.T, args ...string) {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), "tar", args...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}
