package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/embedtest"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/text/embed"
)

func TestARestoreToATimeHasTextThatReachedTheArchiveLater(t *testing.T) {
	t.Parallel()
	const many = 10_500
	a := newArchive(t)
	old, s := startSmallSite(t)
	mustRun(t, a.start(old)...)
	mount := a.unmount(t)
	awaitWarning(t, old, "lags")
	for ids := range slices.Chunk(each(many, "d%d"), 500) {
		var batch []*pb.Document
		for _, id := range ids {
			batch = append(batch, doc(id, "text of "+id))
		}
		s.put(batch...)
	}
	old.Kill(old.Role(cluster.Index)...)
	s.permit("doc:d1 viewer user:ana", fmt.Sprintf("doc:d%d viewer user:ana", many-1))
	to := time.Now()
	mount()
	rig.Eventually(t, "the archive goes on without all that text", func() bool {
		status := old.Status("gateway-0")
		return status.GetClock()-status.GetArchiveLagMicros() > to.UnixMicro()
	})
	old.Start(old.Role(cluster.Index)...)
	awaitArchive(t, old)
	old.Kill(old.All()...)

	c, s := startSmallSite(t)
	picketFails(t, "is not a past time", a.restore(c, "--to", "")...)
	require.NotContains(t, mustRun(t, a.restore(c, "--to", to.Format(time.RFC3339Nano))...), "put again")
	serveAgain(t, c)
	require.Len(t, s.texts("ana"), 2)
}

func TestARestoreComparesRetractedTextThatHadNoFingerprintsYet(t *testing.T) {
	t.Parallel()
	const secret = "Hollis Brandreth"
	a := newArchive(t)
	old, s := startSmallSite(t)
	claim := doc("claim", secret, "The informant reported a staged collision.")
	claim.Title, claim.Metadata = "Motor claim of last March", map[string]string{"informant": secret, "desk": "north west motor desk"}
	mustRun(t, a.start(old)...)
	s.share("ana", claim)
	awaitArchive(t, old)
	old.Kill(old.Role(cluster.Index)...)
	mustRun(t, "retract", "--dir", old.Dir, "claim", "--version", "1", "--chunks", "0")
	awaitArchive(t, old)
	old.Kill(slices.Concat(old.Role(cluster.Gateway), old.Role(cluster.Versions), old.Role(cluster.Permissions))...)

	c, s := startSmallSite(t)
	mustRun(t, a.restore(c)...)
	serveAgain(t, c)
	var got *pb.Document
	rig.Eventually(t, "its innocent title and value are served", func() bool {
		got = s.get("ana", "claim").GetDocument()
		require.NotContains(t, got.String(), secret)
		return got.GetTitle() == claim.Title && len(got.GetMetadata()) == 1
	})
	awaitErased(t, c, secret)
}

func TestARestoreSendsAnEndpointNoTextThatItsArchiveRetracts(t *testing.T) {
	t.Parallel()
	a := newArchive(t)
	old, s := startSmallSite(t)
	s.share("ana", doc("purged", "Mr Quill has a heart condition."), doc("claim", "Mr Quill is suspected.", "The cellar flooded."))
	mustRun(t, a.start(old)...)
	to := time.Now().Format(time.RFC3339Nano)
	s.strike("claim", 0)
	require.NoError(t, errorOf(retentionOf(s).Purge(s.ctx(), &pb.PurgeRequest{DocumentId: "purged"})))
	awaitArchive(t, old)
	old.Kill(old.All()...)

	for _, flags := range [][]string{nil, {"--to", to}} {
		service := embedtest.Start(t)
		c, _ := startSite(t, smallClusterWith(withEndpoint(t, service, 48)))
		mustRun(t, a.restore(c, flags...)...)
		sent := fmt.Sprint(service.TakeCalls())
		require.Contains(t, sent, "The cellar flooded.")
		require.NotContains(t, sent, "Quill")
		c.Kill(c.All()...)
	}
}

func TestAFeedMaySendAVersionAgainWithTheVectorsThatARestoreDropped(t *testing.T) {
	t.Parallel()
	backup, disks := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	start := func(dimensions int) (*rig.Cluster, session, *pb.Document) {
		c, s := startSite(t, smallClusterWith(cluster.Embedding{Space: embed.Space{Dimensions: dimensions, Model: "ours"}}))
		d := doc("d", "flood")
		d.SourceVersion, d.Chunks[0].Vector = new(uint64(7)), embedtest.Vector("flood", dimensions)
		return c, s, d
	}
	old, s, d := start(32)
	s.share("ana", d)
	mustRun(t, "backup", "--dir", old.Dir, backup)
	retire(t, old, disks)

	c, s, d := start(48)
	mustRun(t, "restore", "--dir", c.Dir, backup)
	mustRun(t, "catch-up", "--dir", c.Dir, disks)
	serveAgain(t, c)
	found, err := s.Search(s.ctx(), &pb.SearchRequest{User: "ana", Vector: d.Chunks[0].Vector, AtLeast: []string{s.put(d)}, WaitForIndex: true})
	require.Len(t, found.GetResults(), 1, err)
}

func TestVersionsAreKeptAsLongAsTheOldClusterCameToKeepThem(t *testing.T) {
	t.Parallel()
	a, backup, disks := newArchive(t), filepath.Join(t.TempDir(), "backup"), t.TempDir()
	old, s := startSmallSite(t)
	s.put(doc("policy", "The excess is 100."))
	mustRun(t, "backup", "--dir", old.Dir, backup)
	mustRun(t, a.start(old)...)
	mustRun(t, "settings", "--dir", old.Dir, "--keep-superseded", "8761h")
	awaitArchive(t, old)
	retire(t, old, disks)

	restored, _ := startSmallSite(t)
	mustRun(t, a.restore(restored)...)
	caughtUp, _ := restoredFrom(t, backup)
	mustRun(t, "catch-up", "--dir", caughtUp.Dir, disks)
	for _, c := range []*rig.Cluster{restored, caughtUp} {
		require.Contains(t, mustRun(t, "settings", "--dir", c.Dir), "8761h")
	}
}

func TestTheRetentionKeepsASoundSnapshot(t *testing.T) {
	t.Parallel()
	a := newArchive(t)
	old, s := startSmallSite(t)
	for _, id := range each(100, "d%d") { // enough for a snapshot to have a part
		s.put(doc(id, strings.Repeat("flood ", 600)))
	}
	mustRun(t, a.start(old, "--snapshot-every", "1s")...)
	under := func(folder string) []string {
		names, err := filepath.Glob(filepath.Join(a.dir, folder, "*", "*"))
		require.NoError(t, err)
		return names
	}
	rig.Eventually(t, "there are three snapshots", func() bool { return len(under("snapshots")) >= 3 })
	mustRun(t, "archive", "stop", "--dir", old.Dir)
	rig.Eventually(t, "the gateway has stopped", func() bool { return old.Status("gateway-0").GetArchive() == "" })
	snapshots := under("snapshots")
	// A snapshot's parts have the number after its own.
	isFrom := func(snapshot int, part string) bool {
		return strings.TrimPrefix(part, a.dir+"/parts") > strings.TrimPrefix(snapshots[snapshot], a.dir+"/snapshots")+"z"
	}
	for _, part := range under("parts") {
		if isFrom(2, part) {
			require.NoError(t, os.Truncate(part, 100))
		}
	}
	old.Kill(old.All()...)
	for _, name := range old.All() {
		old.StartWith(name, "--clock-offset", "20m")
	}
	mustRun(t, a.start(old, "--keep", "10m")...)
	rig.Eventually(t, "the first snapshot's part is deleted", func() bool {
		return isFrom(1, under("parts")[0])
	})
	require.FileExists(t, snapshots[1])
}
