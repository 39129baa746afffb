package e2e

import (
	"io"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"larkmoor.example/picket/client"
	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/backup"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/awaited"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/embed"
)

// heldSinceMonday returns a cluster on hold that has a notice and a closed claim's letter, both open to ana.
func heldSinceMonday(t *testing.T) (*rig.Cluster, session) {
	old, s := startSite(t, smallClusterWith(cluster.Embedding{}))
	s.permit("folder:all viewer user:ana", "folder:claim-7 parent folder:all", "doc:notice parent folder:all", "doc:old-letter parent folder:claim-7")
	s.put(doc("notice", "notice"), doc("old-letter", "old letter"))
	monday := filepath.Join(t.TempDir(), "monday")
	mustRun(t, "backup", "--dir", old.Dir, monday)
	old.Kill(old.All()...)
	return restoredFrom(t, monday)
}

// After Monday's backup, files are loaded and restricted, and the site is lost. The operator repeats the restrictions and
// the loads, in either order.
func TestARecoveryKeepsTheRestrictionsOfWhatOnlyItsLoadsBring(t *testing.T) {
	t.Parallel()
	for _, loadsFirst := range []bool{false, true} {
		c, s := heldSinceMonday(t)
		load := func() {
			s.permit("folder:claim-8 parent folder:all", "doc:new-letter parent folder:claim-7", "doc:report parent folder:claim-8",
				"folder:all viewer user:joiner")
			for _, id := range []string{"struck", "lapsed", "sued", "erased", "walled", "tagged"} {
				s.permit("doc:" + id + " parent folder:all")
				s.put(with(doc(id, id), func(d *pb.Document) { d.Metadata = map[string]string{"name": id} }))
			}
			s.put(doc("new-letter", "new letter"), doc("report", "report"))
		}
		if loadsFirst {
			load()
		}
		for _, command := range [][]string{
			{"retract", "struck"},
			{"retract", "--folder", "claim-7", "--folder", "claim-8"},
			{"retract", "--filter", "name=tagged"},
			{"expire", "lapsed", "--at", "2001-01-01T00:00:00Z"},
			{"hold", "sued", "--reason", "matter 7"},
			{"purge", "erased"},
			{"grant", "doc:walled", "blocked", "user:ana"},
			{"suspend", "user:joiner"},
		} {
			mustRun(t, append(command, "--dir", c.Dir)...)
		}
		if !loadsFirst {
			load()
		}
		serveAgain(t, c)
		require.Equal(t, []string{"notice", "sued"}, s.texts("ana"))
		require.Empty(t, s.texts("joiner"))
		require.Equal(t, "sued", s.kept("sued", s.get("ana", "sued").GetVersion()))
		mustRun(t, "purge", "--dir", c.Dir, "erased", "--receipt")

		_, err := s.RetractDocuments(s.ctx(), &pb.RetractDocumentsRequest{Retractions: []*pb.Retraction{{DocumentId: "misspelt"}}})
		require.Equal(t, "UNKNOWN_NAME", client.Reason(err), "a cluster that serves notes nothing")
	}
}

func TestAReleaseWaitsForRestrictionsThatHaveReachedNothing(t *testing.T) {
	t.Parallel()
	c, s := heldSinceMonday(t)
	_, err := s.RetractDocuments(s.ctx(), &pb.RetractDocumentsRequest{Retractions: []*pb.Retraction{{DocumentId: "old-letter"}, {DocumentId: "gone"}}})
	refused(t, err, connect.CodeNotFound, "picket release repeats it")
	mustRun(t, "retract", "--dir", c.Dir, "notice", "--version", "2", "--chunks", "1")
	mustRun(t, "retract", "--dir", c.Dir, "--folder", "claim-9")
	mustRun(t, "suspend", "--dir", c.Dir, "user:naa")
	mustRun(t, "retract", "--dir", c.Dir, "--folder", "claim-7")

	t.Log("an expiry that is noted doesn't postpone an earlier one that has been set since")
	mustRun(t, "expire", "--dir", c.Dir, "offer", "--at", "2200-01-01T00:00:00Z")
	s.share("ana", doc("offer", "offer"))
	s.expire(time.Date(2001, 1, 1, 0, 0, 0, 0, time.UTC), "offer")

	_, err = rig.Run(t, "release", "--dir", c.Dir, "--accept-gap")
	for _, left := range []string{`retract "gone"`, `retract "notice" --version 2`, `retract --folder "claim-9"`, `"user:naa"`} {
		require.ErrorContains(t, err, left)
	}
	_, err = once(c, 0).Search(s.ctx(), everything("ana"))
	require.Equal(t, "HELD", client.Reason(err))
	_, err = once(c, 0).GetDocument(s.ctx(), &pb.GetDocumentRequest{User: "ana", DocumentId: "notice"})
	require.Equal(t, "HELD", client.Reason(err))

	t.Log("a release that was refused has forgotten no folder")
	s.permit("doc:new-letter parent folder:claim-7")
	s.put(doc("new-letter", "new letter"))
	mustRun(t, "release", "--dir", c.Dir, "--accept-gap", "--drop-unmatched")
	c.WaitReady()
	require.Equal(t, []string{"notice"}, s.texts("ana"))
}

// The gap had two loads of a document, and a hold and an expiry between them.
func TestANotedHoldAndExpiryBindTheLoadsThatFollow(t *testing.T) {
	t.Parallel()
	c, s := heldSinceMonday(t)
	lapsed := time.Date(2001, 1, 1, 0, 0, 0, 0, time.UTC)
	load := func(text string, expires time.Time) uint64 {
		offer := with(doc("offer", text), func(d *pb.Document) { d.ExpiresAt = timestamppb.New(expires) })
		saved, err := s.PutDocuments(s.ctx(), &pb.PutDocumentsRequest{Documents: []*pb.Document{offer}, Load: &pb.Load{Source: "dms"}})
		require.NoError(t, err)
		return saved.Versions[0]
	}
	mustRun(t, "hold", "--dir", c.Dir, "offer", "--reason", "matter 7")
	mustRun(t, "expire", "--dir", c.Dir, "offer", "--at", lapsed.Format(time.RFC3339))
	s.permit("doc:offer parent folder:all")
	first := load("first offer", lapsed)
	load("second offer", lapsed)
	serveAgain(t, c)
	require.Equal(t, "first offer", s.kept("offer", first))
	load("third offer", lapsed.AddDate(200, 0, 0))
	s.sees("ana", "offer", false)
}

// In the gap a letter was retracted, corrected and reinstated, and an offer's expiry was set and lifted.
func TestANoteUndoesNoLaterWrite(t *testing.T) {
	t.Parallel()
	c, s := heldSinceMonday(t)
	mustRun(t, "retract", "--dir", c.Dir, "letter")
	mustRun(t, "expire", "--dir", c.Dir, "offer", "--at", "2001-01-01T00:00:00Z")
	s.share("ana", doc("letter", "wrong"), doc("offer", "offer"))
	s.retract("letter")
	s.put(with(doc("letter", "corrected"), func(d *pb.Document) { d.Reinstate = true }))
	mustRun(t, "expire", "--dir", c.Dir, "offer", "--never")
	serveAgain(t, c)
	require.Equal(t, []string{"corrected", "notice", "offer", "old letter"}, s.texts("ana"))
}

// The gap had a file that was retracted and then quoted, and one that left a retracted folder.
func TestWhatIsNotedBindsTheLoadsBeforeTheRelease(t *testing.T) {
	t.Parallel()
	const secret, other = "The claimant has been treated for depression since the spring.", "Asbestos was found in the roof space of the annex."
	c, s := heldSinceMonday(t)
	mustRun(t, "retract", "--dir", c.Dir, "shelf/letter.md", "old-letter")
	mustRun(t, "retract", "--dir", c.Dir, "--folder", "shelf/claim")
	require.Contains(t, mustRun(t, "retract", "--dir", c.Dir, "--folder", "claim-7", "--preview", "--json"), `"retracted"`, "what is here doesn't wait")
	s.permit("folder:shelf viewer user:ana")
	shelf := filepath.Join(t.TempDir(), "shelf")
	files := map[string]string{"letter.md": secret, "claim/survey.md": other, "claim/photo.md": "The van was parked beside the old mill all night."}
	loadTexts(t, c, shelf, files)
	files["memo.md"], files["survey.md"] = "The broker rang twice on Monday about the renewal.\n\n"+secret, other
	delete(files, "claim/survey.md")
	loadTexts(t, c, shelf, files)

	_, err := rig.Run(t, "release", "--dir", c.Dir, "--accept-gap")
	require.ErrorContains(t, err, "shelf/claim/survey.md")
	mustRun(t, "release", "--dir", c.Dir, "--accept-gap", "--drop-unmatched")
	c.WaitReady()
	require.NotContains(t, strings.Join(s.texts("ana"), " "), "depression")
}

func TestNotedHoldsFollowAMoveEachWithItsReason(t *testing.T) {
	t.Parallel()
	c, s := heldSinceMonday(t)
	mustRun(t, "hold", "--dir", c.Dir, "claim-17", "--reason", "first matter")
	mustRun(t, "hold", "--dir", c.Dir, "claim-17", "--reason", "second matter")
	s.loadForAna("CLM-17", "The reserve is 90,000.", "claim-17")
	_, err := rig.Run(t, "purge", "--dir", c.Dir, "CLM-17")
	require.ErrorContains(t, err, "hold")
	mustRun(t, "hold", "--dir", c.Dir, "CLM-17", "--reason", "second matter", "--release")
	_, err = rig.Run(t, "purge", "--dir", c.Dir, "CLM-17")
	require.ErrorContains(t, err, "hold")
}

// A release has died just after it lifted the hold.
func TestAReleaseThatIsRunAgainForgetsTheNotes(t *testing.T) {
	c, _ := start(t, smallClusterWith(cluster.Embedding{}))
	session, err := operator.Open(t.Context(), c.Dir, io.Discard)
	require.NoError(t, err)
	defer session.Close()
	require.NoError(t, backup.NoteAwaited(t.Context(), session, awaited.Restriction{Kind: awaited.Selection, Folders: []string{"claim-7"}}))
	mustRun(t, "release", "--dir", c.Dir)
	left, err := session.Read(t.Context(), token.Versions, &wire.GetRequest{Prefixes: [][]byte{keys.AwaitedPrefix}})
	require.NoError(t, err)
	require.Empty(t, left.Values)
}

func TestANoteLeavesACatchUpWhole(t *testing.T) {
	t.Parallel()
	old, s := startSite(t, smallClusterWith(cluster.Embedding{}))
	monday := filepath.Join(t.TempDir(), "monday")
	s.share("ana", doc("notice", "notice"))
	mustRun(t, "backup", "--dir", old.Dir, monday)
	s.share("ana", doc("letter", "letter"), doc("report", "report"))
	old.Stop(old.All()...)
	c, s := restoredFrom(t, monday)
	mustRun(t, "retract", "--dir", c.Dir, "letter")
	mustRun(t, "catch-up", "--dir", c.Dir, filepath.Join(old.Dir, "data"))
	serveAgain(t, c)
	require.Equal(t, []string{"notice", "report"}, s.texts("ana"))
}

// The last release's command can still lift this cluster's hold, and would repeat no note.
func TestNothingIsNotedBeforeTheUpgradeIsFinalized(t *testing.T) {
	t.Parallel()
	behind := rig.Options{Options: releaseShape, Founder: rig.BinaryBehind(t)}
	old, s := startSite(t, behind)
	monday := filepath.Join(t.TempDir(), "monday")
	s.share("ana", doc("notice", "notice"))
	mustRun(t, "backup", "--dir", old.Dir, monday)
	c := rig.Start(t, behind)
	mustRun(t, "restore", "--dir", c.Dir, monday)
	for _, what := range []string{"letter", "--folder=claim-7"} {
		_, err := rig.Run(t, "retract", "--dir", c.Dir, what)
		require.ErrorContains(t, err, awaited.Unfinalized)
	}
}

func TestNothingIsNotedOnceAReleaseHasBegun(t *testing.T) {
	t.Parallel()
	c, _ := heldSinceMonday(t)
	session, err := operator.Open(t.Context(), c.Dir, io.Discard)
	require.NoError(t, err)
	defer session.Close()
	mustRun(t, "retract", "--dir", c.Dir, "--folder", "claim-7")
	var late error
	require.NoError(t, backup.Release(t.Context(), session, backup.ReleaseOptions{
		AcceptGap: true,
		RetractSelection: func(*client.Client, awaited.Restriction) error {
			_, late = rig.Run(t, "retract", "--dir", c.Dir, "notice", "appendix")
			return nil
		},
	}))
	require.ErrorContains(t, late, awaited.TooLate)
}

// A load waits for the index last. Clients repeat a call that is refused as unavailable, which kept each load for 30 s.
func TestAClusterOnHoldRefusesTheWaitForItsIndexForGood(t *testing.T) {
	t.Parallel()
	c, s := heldSinceMonday(t)
	loads := client.Service(once(c, 0), picketv1connect.NewLoadServiceClient)
	rig.Eventually(t, "the gateway knows of the hold", func() bool {
		_, err := loads.AwaitIndex(s.ctx(), &pb.AwaitIndexRequest{})
		return client.Reason(err) == "HELD" && connect.CodeOf(err) == connect.CodeFailedPrecondition
	})
}

func TestARestoreGivesUpNoModelUnasked(t *testing.T) {
	t.Parallel()
	a := newArchive(t)
	old, s := startSite(t, smallClusterWith(cluster.Embedding{Space: embed.Space{Model: "acme-1"}}))
	s.share("ana", with(doc("claim", "flood"), func(d *pb.Document) { d.Chunks[0].Vector = ramp() }))
	monday := filepath.Join(t.TempDir(), "monday")
	mustRun(t, "backup", "--dir", old.Dir, monday)
	mustRun(t, a.start(old)...)

	c := rig.Start(t, smallClusterWith(cluster.Embedding{}))
	for _, restore := range [][]string{{"restore", "--dir", c.Dir, monday}, a.restore(c)} {
		_, err := rig.Run(t, restore...)
		require.ErrorContains(t, err, `--embedding-model "acme-1"`)
	}
	mustRun(t, "restore", "--dir", c.Dir, monday, "--allow-missing-vectors")
}
