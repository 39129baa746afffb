package e2e

import (
	"path/filepath"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/client"
	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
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
	_, err = rig.Run(t, "suspend", "--dir", c.Dir, "user:Ana")
	require.ErrorContains(t, err, "user:ana", "a misspelling is still refused")

	t.Log("an expiry that is noted doesn't postpone an earlier one that has been set since")
	mustRun(t, "expire", "--dir", c.Dir, "offer", "--at", "2200-01-01T00:00:00Z")
	s.share("ana", doc("offer", "offer"))
	s.expire(time.Date(2001, 1, 1, 0, 0, 0, 0, time.UTC), "offer")

	_, err = rig.Run(t, "release", "--dir", c.Dir, "--accept-gap")
	for _, left := range []string{`retract "gone"`, `retract "notice" --version 2`, `retract --folder "claim-9"`} {
		require.ErrorContains(t, err, left)
	}
	_, err = once(c, 0).Search(s.ctx(), everything("ana"))
	require.Equal(t, "HELD", client.Reason(err))
	_, err = once(c, 0).GetDocument(s.ctx(), &pb.GetDocumentRequest{User: "ana", DocumentId: "notice"})
	require.Equal(t, "HELD", client.Reason(err))

	mustRun(t, "release", "--dir", c.Dir, "--accept-gap", "--drop-unmatched")
	c.WaitReady()
	require.Equal(t, []string{"notice"}, s.texts("ana"))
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
