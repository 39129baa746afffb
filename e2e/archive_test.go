package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"larkmoor.example/picket/client"
	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/archive"
	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/lab/s3test"
	"larkmoor.example/picket/internal/schema/wire"
)

// A testArchive is where a cluster's archive is, and its key.
type testArchive struct{ dir, url, key string }

func newArchive(t *testing.T) testArchive {
	dir := filepath.Join(t.TempDir(), "archive")
	return testArchive{dir, "file://" + dir, filepath.Join(t.TempDir(), "key")}
}

func (a testArchive) start(c *rig.Cluster, flags ...string) []string {
	return append([]string{"archive", "start", "--dir", c.Dir, a.url, "--key-file", a.key}, flags...)
}

func (a testArchive) restore(c *rig.Cluster, flags ...string) []string {
	return append([]string{"restore", "--dir", c.Dir, a.url, "--key-file", a.key}, flags...)
}

// startSite is start for a test with several clusters.
func startSite(t *testing.T, options rig.Options) (*rig.Cluster, session) {
	c := rig.Start(t, options)
	return c, open(t, c)
}

// awaitArchive returns once a cluster's archive, or a standby, has every write that has been acknowledged.
func awaitArchive(t *testing.T, c *rig.Cluster) {
	since := time.Now()
	rig.Eventually(t, "the archive has caught up", func() bool {
		for _, status := range c.Statuses() {
			if status.GetArchive() != "" && status.Clock-status.ArchiveLagMicros > since.UnixMicro() && !hasWarning(status, "archive") {
				return true
			}
		}
		return false
	})
}

func hasWarning(status *wire.NodeStatus, text string) bool {
	return slices.ContainsFunc(status.GetWarnings(), func(warning string) bool { return strings.Contains(warning, text) })
}

func awaitWarning(t *testing.T, c *rig.Cluster, text string) {
	rig.Eventually(t, "status warns that the archive "+text, func() bool { return hasWarning(c.Status("gateway-0"), text) })
}

func serveUnfenced(t *testing.T, c *rig.Cluster) {
	mustRun(t, "release", "--accept-gap", "--no-fence", "--dir", c.Dir)
	c.WaitReady()
}

func requireFenced(t *testing.T, c *rig.Cluster) {
	ctx := within(t, rig.Patience)
	awaitHeld(t, c, 0)
	refused(t, errorOf(once(c, 0).WritePermissions(ctx, changes("doc:d viewer user:bo"))), connect.CodeUnavailable, "archive")
	require.Equal(t, refusal.Held, refusal.ReasonOf(errorOf(once(c, 0).RetractDocuments(ctx, retractions("unknown")))))
	refused(t, errorOf(once(c, 0).PutDocuments(ctx, docs(doc("d", "too late")))), connect.CodeUnavailable)
	requireNoListing(t, c)
}

func TestAFencedClusterTakesNoChangeFromAnOperator(t *testing.T) {
	c, _ := start(t, smallClusterWith(cluster.Embedding{}))
	mustRun(t, newArchive(t).start(c)...)
	settings := mustRun(t, "settings", "--dir", c.Dir)
	key, err := c.AdminKey()
	require.NoError(t, err)
	mustRun(t, "archive", "hand-over", "--dir", c.Dir)
	changes := []string{
		"settings --slow-search 2s", "settings --history-keep 100000h",
		"settings --keep-superseded 100000h --log-keep 5000", "rotate secret", "rotate admin-key", "rotate admin-key --end-old",
	}
	for _, change := range changes {
		picketFails(t, "handed its archive over", append(strings.Fields(change), "--dir", c.Dir)...)
	}
	require.Equal(t, settings, mustRun(t, "settings", "--dir", c.Dir))
	unchanged, err := c.AdminKey()
	require.NoError(t, err)
	require.Equal(t, key, unchanged)
	picketFails(t, "failed_precondition", "export", "--dir", c.Dir) // which no client repeats
	mustRun(t, "settings", "--dir", c.Dir, "--repair-after", "never")

	t.Log("a leaked admin key can be ended before the cluster serves again")
	mustRun(t, "archive", "stop", "--dir", c.Dir)
	picketFails(t, "fenced", "settings", "--dir", c.Dir, "--slow-search", "2s")
	mustRun(t, "rotate", "admin-key", "--dir", c.Dir)
	mustRun(t, "release", "--accept-gap", "--dir", c.Dir)
	require.Contains(t, mustRun(t, "settings", "--dir", c.Dir, "--slow-search", "2s"), "2s")
}

func requireNoListing(t *testing.T, c *rig.Cluster) {
	ctx, exports := within(t, rig.Patience), client.Service(once(c, 0), picketv1connect.NewExportServiceClient)
	require.Equal(t, refusal.Held, refusal.ReasonOf(errorOf(exports.ListPermissions(ctx, &pb.ListPermissionsRequest{}))))
	require.Equal(t, refusal.Held, refusal.ReasonOf(errorOf(exports.ListDocuments(ctx, &pb.ListDocumentsRequest{}))))
	loads := client.Service(once(c, 0), picketv1connect.NewLoadServiceClient)
	reviews := client.Service(once(c, 0), picketv1connect.NewReviewServiceClient)
	for name, err := range map[string]error{
		"access":    errorOf(loads.DescribeAccess(ctx, &pb.DescribeAccessRequest{Objects: []string{"doc:d"}})),
		"documents": errorOf(loads.DescribeDocuments(ctx, &pb.DescribeDocumentsRequest{DocumentIds: []string{"d"}})),
		"roots":     errorOf(loads.ListRoots(ctx, &pb.ListRootsRequest{})),
		"questions": errorOf(reviews.ListQuestions(ctx, &pb.ListQuestionsRequest{})),
		"answers":   errorOf(reviews.ListAnswers(ctx, &pb.ListAnswersRequest{})),
	} {
		require.Equal(t, refusal.Held, refusal.ReasonOf(err), name)
	}
}

func TestAnArchiveRestoresAllThatWasAcknowledged(t *testing.T) {
	t.Parallel()
	a := newArchive(t)
	testArchiveAndRestore(t, a, func(during func()) {
		require.NoError(t, os.Rename(a.dir, a.dir+".unmounted"))
		during()
		require.NoError(t, os.Rename(a.dir+".unmounted", a.dir))
	})
	for _, text := range []string{"kept clause", "group:claims", "AGE-SECRET-KEY"} {
		require.False(t, anyFileHolds(a.dir, []byte(text)), text)
	}
}

func TestAnArchiveInS3RestoresAllThatWasAcknowledged(t *testing.T) {
	server, a := s3test.Start(t), newArchive(t)
	a.url = s3test.Bucket + "/site"
	testArchiveAndRestore(t, a, func(during func()) {
		require.NoError(t, server.Signal(syscall.SIGSTOP))
		during()
		require.NoError(t, server.Signal(syscall.SIGCONT))
	})
}

func testArchiveAndRestore(t *testing.T, a testArchive, outage func(during func())) {
	old, s := startSite(t, smallClusterWith(cluster.Embedding{}))
	s.share("ana", doc("early", "in the snapshot"), doc("d", "revoked in the outage"))
	require.Contains(t, mustRun(t, a.start(old)...), "away from this site")
	require.False(t, anyFileHolds(old.Dir, []byte("AGE-SECRET-KEY")))
	fillForBackup(t, s)
	s.hold("revised", "matter 7")
	awaitArchive(t, old)
	require.Contains(t, mustRun(t, "status", "--dir", old.Dir, "--wait", "60s"), "The lag of the archive at "+a.url)

	t.Log("an archive that can't be reached stops nothing, and catches up")
	outage(func() {
		s.permit("-doc:d viewer user:ana")
		s.put(doc("revised", "third wording"), doc("early", "replaced and erased"))
		s.sees("ana", "d", false, s.put(doc("early", "the last wording")))
		awaitErased(t, old, "replaced and erased")
		awaitWarning(t, old, "lags")
	})
	awaitArchive(t, old)
	before, texts, rows := documentsOf(s), s.texts("ana"), mustRun(t, "export", "--dir", old.Dir)
	old.Kill(old.All()...)

	shape := smallClusterWith(cluster.Embedding{})
	shape.Shards = 3
	c, s := startSite(t, shape)
	other := a
	other.key = filepath.Join(t.TempDir(), "other")
	picketFails(t, "is not empty", other.start(c)...)
	require.NoFileExists(t, other.key)
	require.NoError(t, archive.MakeKey(other.key))
	picketFails(t, "wrong key", other.restore(c)...)
	picketFails(t, "another cluster's", a.start(c)...)
	mustRun(t, a.restore(c)...)
	mustRun(t, a.restore(c)...)
	picketFails(t, "may lack", "release", "--dir", c.Dir)
	awaitHeld(t, c, 0)
	serveAgain(t, c)
	require.Equal(t, texts, s.texts("ana"))
	require.Equal(t, rows, mustRun(t, "export", "--dir", c.Dir))
	for id, got := range documentsOf(s) {
		require.True(t, proto.Equal(before[id], got), "%s was %v and is %v", id, before[id], got)
	}
	require.Contains(t, s.kept("revised", 2), "second wording")
	s.needsReinstate("partly", "struck clause")

	t.Log("the new cluster goes on with the archive, and the old one answers nothing when it comes back")
	mustRun(t, a.start(c)...)
	old.Start(old.All()...)
	requireFenced(t, old)
	picketFails(t, "fenced", "release", "--accept-gap", "--dir", old.Dir)
	require.Contains(t, mustRun(t, "archive", "verify", a.url, "--key-file", a.key), "is sound")
}

func TestAStandbyKeepsRestoringAndServesNothingUntilItIsReleased(t *testing.T) {
	t.Parallel()
	a, shape := newArchive(t), smallClusterWith(cluster.Embedding{})
	shape.Shards, shape.Gateways = 1, 2
	old, s := startSite(t, shape)
	titled := doc("claim", "The claimant was convicted of arson.", "The roof was mended.")
	titled.Title = titled.Chunks[0].Text
	s.share("ana", titled, doc("d", "first wording"), doc("memo", "a memo"))
	mustRun(t, a.start(old)...)
	c, standby := startSite(t, shape)
	mustRun(t, a.restore(c, "--standby")...)
	awaitHeld(t, c, 0)
	refused(t, errorOf(once(c, 0).RetractDocuments(s.ctx(), retractions("d"))), connect.CodeUnavailable, "standby")
	for _, command := range [][]string{{"shard", "retire", "0"}, {"shard", "add"}, {"shard", "balance"}} {
		picketFails(t, "after picket release", append(command, "--dir", c.Dir)...)
	}
	picketFails(t, "may lack", "release", "--dir", c.Dir)
	requireNoListing(t, c)
	require.Contains(t, s.texts("ana"), "a memo")
	picketFails(t, "incomplete", "audit", "who", "--dir", c.Dir, "--doc", "memo")

	t.Log("either gateway ships, and either replays")
	for i, gateway := range old.Role(cluster.Gateway) {
		old.Kill(gateway)
		c.Kill(gateway)
		s.put(doc("d", fmt.Sprint("wording ", i)))
		awaitArchive(t, c)
		old.Start(gateway)
		c.Start(gateway)
		old.WaitReady()
	}
	s.strike("claim", 0)
	s.permit("-doc:memo viewer user:ana")
	awaitErased(t, c, "convicted of arson", "first wording")

	t.Log("a hand-over leaves no gap")
	s.put(doc("d", "the last wording"))
	mustRun(t, "archive", "hand-over", "--dir", old.Dir)
	requireFenced(t, old)
	require.NotContains(t, mustRun(t, "release", "--dir", c.Dir), "may lack")
	c.WaitReady()
	require.Equal(t, []string{"The roof was mended.", "the last wording"}, standby.texts("ana"))
	require.NotContains(t, standby.titleOf("claim"), "arson")
	standby.sees("ana", "d", false, standby.retract("d"))
}

func TestAReleaseFencesAClusterThatStillRunsUnlessItIsADrill(t *testing.T) {
	t.Parallel()
	a := newArchive(t)
	old, s := startSite(t, smallClusterWith(cluster.Embedding{}))
	s.share("ana", doc("d", "first wording"), doc("memo", "a memo"))
	mustRun(t, a.start(old)...)

	t.Log("a hand-over that is taken back no longer vouches for the archive")
	mustRun(t, "archive", "hand-over", "--dir", old.Dir)
	mustRun(t, "archive", "stop", "--dir", old.Dir)
	serveAgain(t, old)
	drill, drilled := startSite(t, smallClusterWith(cluster.Embedding{}))
	mustRun(t, a.restore(drill)...)
	picketFails(t, "may lack", "release", "--dir", drill.Dir)

	t.Log("a cluster that has been written to gets only the later restrictions")
	mustRun(t, a.start(old)...)
	drilled.permit("doc:d viewer user:bo")
	s.permit("-doc:memo viewer user:ana", "doc:memo viewer user:bo")
	awaitArchive(t, old)
	mustRun(t, "release", "--accept-gap", "--no-fence", "--dir", drill.Dir)
	drill.WaitReady()
	require.Equal(t, []string{"first wording"}, drilled.texts("ana"))
	require.Equal(t, []string{"first wording"}, drilled.texts("bo"))
	drill.Kill(drill.All()...)

	c, restored := startSite(t, smallClusterWith(cluster.Embedding{}))
	mustRun(t, a.restore(c)...)
	s.put(doc("d", "after the restore"))
	awaitArchive(t, old)
	serveAgain(t, c)
	rig.Eventually(t, "the fence is seen", func() bool { return strings.Contains(old.Status("gateway-0").GetProblem(), "fenced") })
	requireFenced(t, old)
	require.Equal(t, []string{"after the restore"}, restored.texts("ana"))
}

func TestNothingIsServedFromBeyondAGapInAnArchive(t *testing.T) {
	t.Parallel()
	a := newArchive(t)
	old, s := startSite(t, smallClusterWith(cluster.Embedding{}))
	mustRun(t, a.start(old)...)
	s.share("ana", doc("d", "before the gap"))
	awaitArchive(t, old)
	awaitArchive(t, old)
	entries, err := filepath.Glob(a.dir + "/log/*/[0-9]*")
	require.NoError(t, err)
	s.put(doc("d", "beyond the gap"))
	awaitArchive(t, old)
	old.Kill(old.All()...)

	c, s := startSite(t, smallClusterWith(cluster.Embedding{}))
	object := slices.Max(entries)
	sound, err := os.ReadFile(object)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(object, sound[:len(sound)-1], 0o600))
	picketFails(t, object+": it is damaged", "archive", "verify", a.url, "--key-file", a.key)
	picketFails(t, object+": it is damaged", a.restore(c)...)
	picketFails(t, "unfinished", "release", "--accept-gap", "--dir", c.Dir)
	require.NoError(t, os.Remove(object))
	_, err = rig.Run(t, a.restore(c)...)
	require.ErrorContains(t, err, object+": it is missing")
	awaitHeld(t, c, 0)
	advice := regexp.MustCompile(`--to \S+ --drop-later-restrictions`).FindString(err.Error())
	mustRun(t, a.restore(c, strings.Fields(advice)...)...)
	serveAgain(t, c)
	require.Equal(t, []string{"before the gap"}, s.texts("ana"))
}

func TestARestoreToATimeBringsBackNothingThatWasClosedLater(t *testing.T) {
	t.Parallel()
	a, shelf := newArchive(t), filepath.Join(t.TempDir(), "shelf")
	shape := smallClusterWith(cluster.Embedding{})
	shape.Settings.StagingEpoch = 0 // the default, under which replaced text outlasts its way to the archive
	old, s := startSite(t, shape)
	mustRun(t, a.start(old)...)
	const moved = "The adjuster found the cellar flooded to the second step."
	loadTexts(t, old, shelf, map[string]string{"report.md": moved})
	s.permit("folder:shelf viewer user:ana", "group:staff member user:ana", "group:staff member user:leaver", "group:staff member user:temp",
		"folder:all viewer group:staff", "group:board member user:chair")
	ids := []string{"classified", "corrected", "cut-off", "expired", "requiring", "held", "purged", "retracted", "walled"}
	for _, id := range ids {
		s.permit("doc:" + id + " parent folder:all")
		s.put(doc(id, id))
	}
	s.share("ana", doc("partly", "kept clause", "struck clause"))
	credentials := client.Service(s.Client, picketv1connect.NewCredentialServiceClient)
	key, err := credentials.CreateKey(s.ctx(), &pb.CreateKeyRequest{Name: "leaked", Scopes: []string{"search"}})
	require.NoError(t, err)
	awaitArchive(t, old)
	s.share("ana", doc("overwritten", "overwritten"))
	to := time.Now().Format(time.RFC3339Nano)

	s.put(doc("overwritten", "by mistake"), doc("corrected", "corrected", "and more"))
	s.share("ana", doc("later", "later"))
	s.permit("doc:overwritten viewer user:public", "-group:staff member user:leaver", "doc:walled blocked user:ana", "doc:classified level 2")
	limits := changes("group:staff member user:temp", "doc:requiring requires group:board", "doc:cut-off inherit false")
	limits.Changes[0].GetAdd().Until = timestamppb.Now()
	require.NoError(t, errorOf(s.WritePermissions(s.ctx(), limits)))
	s.permit("group:board member user:ana") // which is a later grant
	s.strike("partly", 1)
	require.NoError(t, errorOf(s.RetractDocuments(s.ctx(), &pb.RetractDocumentsRequest{Retractions: []*pb.Retraction{
		{DocumentId: "corrected", Chunks: []uint32{0}, ExpectedVersion: new(uint64(2))},
	}})))
	s.retract("retracted")
	s.hold("held", "matter 7")
	s.put(doc("held", "a later held wording"))
	require.NoError(t, errorOf(s.SetExpiry(s.ctx(), &pb.SetExpiryRequest{DocumentIds: []string{"expired"}, ExpiresAt: timestamppb.Now()})))
	require.NoError(t, errorOf(credentials.RevokeKey(s.ctx(), &pb.RevokeKeyRequest{Name: "leaked"})))
	loadTexts(t, old, shelf, map[string]string{"renamed.md": moved})
	s.retract("shelf/renamed.md")
	awaitArchive(t, old) // a purge hurries all erasing
	receipt, err := retentionOf(s).Purge(s.ctx(), &pb.PurgeRequest{DocumentId: "purged"})
	require.Contains(t, fmt.Sprint(receipt.GetCaveats()), "The archive at "+a.url+" may have it", err)
	awaitArchive(t, old)
	old.Kill(old.All()...)

	t.Run("by default", func(t *testing.T) {
		c, s := startSite(t, smallClusterWith(cluster.Embedding{}))
		picketFails(t, "goes back only to", a.restore(c, "--to", "2020-01-01T00:00:00Z")...)
		require.Contains(t, mustRun(t, a.restore(c, "--to", to)...), `put again: "corrected", "shelf/report.md"`)
		serveAgain(t, c)
		require.Equal(t, []string{"held", "kept clause", "overwritten"}, s.texts("ana"))
		require.Empty(t, s.texts("leaver"))
		require.Empty(t, s.texts("temp"))
		require.Empty(t, s.texts("public"))
		require.Contains(t, s.kept("held", 2), "a later held wording")
		leaked := c.Client(client.Config{Key: key.GetSecret(), RetryFor: rig.Patience})
		refused(t, errorOf(leaked.Search(s.ctx(), everything("ana"))), connect.CodeUnauthenticated)
		mustRun(t, "purge", "--receipt", "--dir", c.Dir, "purged")
		picketFails(t, "legal hold", "purge", "--dir", c.Dir, "held")
		s.needsReinstate("shelf/report.md", moved)
	})
	t.Run("unless the operator says so", func(t *testing.T) {
		c, s := startSite(t, smallClusterWith(cluster.Embedding{}))
		mustRun(t, a.restore(c, "--to", to, "--drop-later-restrictions")...)
		serveUnfenced(t, c)
		require.ElementsMatch(t, append(ids, moved, "overwritten", "kept clause", "struck clause"), s.texts("ana"))
	})
}

func TestPurgedTextLapsesFromAnArchiveWhenItsReceiptSaysSo(t *testing.T) {
	t.Parallel()
	a := newArchive(t)
	old, s := startSite(t, smallClusterWith(cluster.Embedding{}))
	s.share("ana", doc("subject", "Ana Ruiz has asthma."), doc("claim", "a held wording"))
	s.hold("claim", "matter 7")
	s.put(doc("claim", "its next wording"))
	mustRun(t, a.start(old)...)
	require.True(t, a.holds(t, "asthma"))
	require.Contains(t, mustRun(t, "purge", "--dir", old.Dir, "subject"), a.url)
	mustRun(t, a.start(old, "--keep", "1s", "--snapshot-every", "1s")...)
	rig.Eventually(t, "the receipt no longer names the archive", func() bool {
		return !strings.Contains(mustRun(t, "purge", "--receipt", "--dir", old.Dir, "subject"), a.url)
	})
	old.Kill(old.All()...)
	require.False(t, a.holds(t, "asthma"))

	c, s := startSite(t, smallClusterWith(cluster.Embedding{}))
	mustRun(t, a.restore(c)...)
	serveAgain(t, c)
	require.Equal(t, []string{"its next wording"}, s.texts("ana"))
	require.Contains(t, s.kept("claim", 1), "a held wording")
}

// holds decrypts every object.
func (a testArchive) holds(t *testing.T, text string) bool {
	key, err := archive.ReadKey(a.key)
	require.NoError(t, err)
	opened, err := archive.Open(t.Context(), archive.Access{Location: archive.Location{URL: a.url}, Key: key})
	require.NoError(t, err)
	names, err := opened.List(t.Context(), "", "")
	require.NoError(t, err)
	return slices.ContainsFunc(names, func(name string) bool {
		data, err := opened.Get(t.Context(), name)
		require.NoError(t, err)
		return strings.Contains(string(data), text)
	})
}

func TestAShardThatIsDownKeepsNoRevocationFromTheArchive(t *testing.T) {
	t.Parallel()
	a := newArchive(t)
	old, s := startSite(t, smallClusterWith(cluster.Embedding{}))
	s.share("ana", doc("d", "a secret wording"), doc("memo", "a memo"))
	mustRun(t, a.start(old)...)
	require.NoError(t, os.Rename(a.dir, a.dir+".unmounted"))
	awaitWarning(t, old, "lags")
	s.share("public", doc("d", "a redacted wording"))
	old.Kill(old.Role(cluster.Index)...)
	s.permit("-doc:memo viewer user:ana")
	require.NoError(t, os.Rename(a.dir+".unmounted", a.dir))
	awaitWarning(t, old, "lacks the content of 1 documents")
	_, unsound := rig.Run(t, "archive", "verify", a.url, "--key-file", a.key)
	require.ErrorContains(t, unsound, "lacks the content")

	restored := func() (session, string) {
		c, s := startSite(t, smallClusterWith(cluster.Embedding{}))
		said := mustRun(t, a.restore(c)...)
		serveUnfenced(t, c)
		return s, said
	}
	s, said := restored()
	require.Contains(t, said, `put again: "d"`)
	require.Empty(t, s.texts("ana"))
	require.Empty(t, s.texts("public"))

	old.Start(old.Role(cluster.Index)...)
	awaitArchive(t, old)
	s, _ = restored()
	require.Equal(t, []string{"a redacted wording"}, s.texts("public"))
}

// Each step grants a document to a new user, puts its next version, and revokes the user before.
func TestDestroyingEveryNodeLosesNoWriteThatIsTenSecondsOld(t *testing.T) {
	t.Parallel()
	const writers, mayLose = 4, 10 * time.Second
	a, shape := newArchive(t), smallClusterWith(cluster.Embedding{})
	shape.Gateways = 2
	old, s := startSite(t, shape)
	mustRun(t, a.start(old, "--snapshot-every", "3s", "--keep", "1s")...)
	ctx, burn := context.WithCancel(t.Context())
	var acknowledged [writers][]time.Time
	var writing sync.WaitGroup
	for w := range writers {
		s.permit(fmt.Sprintf("doc:d%d viewer user:ana", w), fmt.Sprintf("doc:d%d viewer user:u0", w))
		writing.Go(func() {
			for n := 1; clock.Sleep(ctx, 20*time.Millisecond); n++ {
				if errorOf(s.WritePermissions(ctx, changes(fmt.Sprintf("-doc:d%d viewer user:u%d", w, n-1)))) != nil ||
					errorOf(s.PutDocuments(ctx, docs(doc(fmt.Sprint("d", w), fmt.Sprint("step ", n))))) != nil ||
					errorOf(s.WritePermissions(ctx, changes(fmt.Sprintf("doc:d%d viewer user:u%d", w, n)))) != nil {
					return
				}
				acknowledged[w] = append(acknowledged[w], time.Now())
			}
		})
	}
	time.Sleep(mayLose + 2*time.Second + rand.N(3*time.Second))
	burnt := time.Now()
	old.Kill(old.All()...)
	old.Wipe(old.All()...)
	burn()
	writing.Wait()

	c, s := startSite(t, shape)
	mustRun(t, a.restore(c)...)
	serveAgain(t, c)
	var loss time.Duration
	for w, times := range acknowledged {
		id := fmt.Sprint("d", w)
		found := s.get("ana", id)
		require.NotNil(t, found)
		step := int(found.GetVersion())
		require.Equal(t, fmt.Sprint("step ", step), found.GetDocument().GetChunks()[0].GetText())
		require.Nil(t, s.get(fmt.Sprint("u", step-1), id), "a version is there without the revocation before it")
		require.Nil(t, s.get(fmt.Sprint("u", step+1), id), "a grant is there without the version before it")
		if step <= len(times) { // its grant may be lost too
			loss = max(loss, burnt.Sub(times[step-1]))
		}
	}
	t.Logf("of %d steps, the oldest that may be lost was %v old", len(slices.Concat(acknowledged[:]...)), loss)
	require.Less(t, loss, mayLose)
}

// The stores then use the same revisions again, in the same history.
func TestOnlyTheOperatorStartsAnArchiveAnewIfEveryNodeHasGoneBack(t *testing.T) {
	t.Parallel()
	t.Run("once its gateway has stopped shipping", func(t *testing.T) { testArchiveAfterGoingBack(t, false) })
	t.Run("once it is mounted again", func(t *testing.T) { testArchiveAfterGoingBack(t, true) })
}

func testArchiveAfterGoingBack(t *testing.T, isAway bool) {
	t.Parallel()
	a := newArchive(t)
	old, s := startSite(t, smallClusterWith(cluster.Embedding{}))
	s.share("ana", doc("d", "first wording"), doc("memo", "a memo"))
	mustRun(t, a.start(old)...)
	old.Stop(old.All()...)
	var goBack []func()
	for _, name := range old.All() {
		goBack = append(goBack, old.CopyDisk(name))
	}
	old.Start(old.All()...)
	s.permit(each(3, "doc:d viewer user:u%d")...)
	s.put(doc("d", "a lost wording"))
	awaitArchive(t, old)
	old.Kill(old.All()...)
	for _, restore := range goBack {
		restore()
	}
	if isAway {
		require.NoError(t, os.Rename(a.dir, a.dir+".unmounted"))
	}
	if old.Start(old.All()...); isAway {
		mustRun(t, "archive", "stop", "--dir", old.Dir) // or else it would wait for its archive, which may have a fence
	} else {
		awaitHeld(t, old, 0) // which fails at any answer before the hold
	}
	s.permit("-doc:memo viewer user:ana")
	for _, id := range each(200, "filler%d") {
		s.permit("doc:" + id + " viewer user:bo")
		require.NoError(t, errorOf(s.PutDocuments(s.ctx(), docs(doc(id, id)))))
	}
	if isAway {
		require.NoError(t, os.Rename(a.dir+".unmounted", a.dir))
	} else {
		awaitWarning(t, old, "is ahead of the")
		picketFails(t, "picket archive stop", "release", "--accept-gap", "--dir", old.Dir)
		picketFails(t, "lost acknowledged writes", a.start(old)...)
		drill, s := startSmallSite(t)
		mustRun(t, a.restore(drill)...)
		serveUnfenced(t, drill)
		require.ElementsMatch(t, []string{"a lost wording", "a memo"}, s.texts("ana"), "the archive is as the lost writes left it")
		mustRun(t, "archive", "stop", "--dir", old.Dir)
		serveAgain(t, old)
	}
	require.Contains(t, mustRun(t, a.start(old)...), "starts anew")
	old.Kill(old.All()...)

	c, s := startSite(t, smallClusterWith(cluster.Embedding{}))
	mustRun(t, a.restore(c)...)
	serveAgain(t, c)
	require.Equal(t, []string{"first wording"}, s.texts("ana"))
}
