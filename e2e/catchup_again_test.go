package e2e

import (
	"path/filepath"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

func TestACatchUpTakesNoneOfItsOwnWritesForAClients(t *testing.T) {
	t.Parallel()
	backup, disks := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	old, s := startSite(t, smallClusterWith(cluster.Embedding{}))
	s.share("ana", doc("retracted", "one"), doc("held", "two"), doc("purged", "three"), doc("revoked", "four"), doc("plain", "five"))
	mustRun(t, "backup", "--dir", old.Dir, backup)
	s.retract("retracted")
	s.hold("held", "matter 1")
	require.NoError(t, errorOf(retentionOf(s).Purge(s.ctx(), &pb.PurgeRequest{DocumentId: "purged"})))
	again := docs(doc("purged", "another text"))
	again.Documents[0].Reinstate = true
	require.NoError(t, errorOf(s.PutDocuments(s.ctx(), again)))
	s.hold("purged", "matter 2")
	s.permit("-doc:revoked viewer user:ana")
	retire(t, old, disks)

	c, s := restoredFrom(t, backup)
	for _, pattern := range []string{"versions-*", "permissions-*"} {
		said, err := rig.Run(t, catchUpWith(t, c, disks, pattern)...)
		require.Contains(t, said, "later restrictions, of the list", err)
		mustRun(t, "catch-up", "--dir", c.Dir, "--apply", filepath.Join(c.Dir, "missing-restrictions.jsonl"))
	}
	serveAgain(t, c)
	require.ElementsMatch(t, []string{"two", "five"}, s.texts("ana"))
}

func TestARepeatedPurgeSparesTheFileThatTookAnOldName(t *testing.T) {
	t.Parallel()
	const secret, innocent = "Quill has been treated for a long illness since last spring.", "The canteen opens at nine on all weekdays."
	const later = "Marlow was dismissed in the autumn, after a long inquiry."
	backup, disks, shelf := filepath.Join(t.TempDir(), "backup"), t.TempDir(), filepath.Join(t.TempDir(), "shelf")
	old, s := startSite(t, smallClusterWith(cluster.Embedding{}))
	loadTexts(t, old, shelf, map[string]string{"report.md": secret, "note.md": later})
	loadTexts(t, old, shelf, map[string]string{"quill.md": secret, "note.md": later})
	loadTexts(t, old, shelf, map[string]string{"quill.md": secret, "note.md": later, "report.md": innocent})
	s.permit("folder:shelf viewer user:ana")
	mustRun(t, "backup", "--dir", old.Dir, backup)
	loadTexts(t, old, shelf, map[string]string{"quill.md": secret, "marlow.md": later, "report.md": innocent})
	for _, id := range []string{"shelf/quill.md", "shelf/marlow.md"} {
		require.NoError(t, errorOf(retentionOf(s).Purge(s.ctx(), &pb.PurgeRequest{DocumentId: id})))
	}
	retire(t, old, disks)

	c, s := restoredFrom(t, backup)
	serveAgain(t, c)
	_, left := catchUpAndApply(t, c, disks, ".")
	require.Empty(t, left)
	require.Equal(t, []string{innocent}, s.texts("ana"))
	awaitErased(t, c, secret, later)
}

func TestACatchUpOntoClocksThatAreBehindRevivesNothing(t *testing.T) {
	t.Parallel()
	backup, disks := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	old, s := startSmallSite(t)
	s.share("ana", doc("policy", "flood"))
	mustRun(t, "expire", "--dir", old.Dir, "--at", time.Now().Add(time.Hour).Format(time.RFC3339), "policy")
	mustRun(t, "backup", "--dir", old.Dir, backup)
	old.Stop(old.All()...)
	for _, name := range old.All() {
		old.StartWith(name, "--clock-offset", "2h")
	}
	s.sees("ana", "policy", false)
	s.permit("doc:policy viewer user:bo")
	retire(t, old, disks)

	c, s := restoredFrom(t, backup)
	mustRun(t, "catch-up", "--dir", c.Dir, disks)
	mustRun(t, "release", "--dir", c.Dir)
	_, err := once(c, 0).GetDocument(s.ctx(), &pb.GetDocumentRequest{User: "ana", DocumentId: "policy"})
	refused(t, err, connect.CodeUnavailable, "the clocks have gone back")
}

func TestARepeatedPurgeSparesTheFileThatHadANameBefore(t *testing.T) {
	t.Parallel()
	const secret, innocent = "Quill has been treated for a long illness since last spring.", "The canteen opens at nine on all weekdays."
	backup, disks, shelf := filepath.Join(t.TempDir(), "backup"), t.TempDir(), filepath.Join(t.TempDir(), "shelf")
	old, s := startSmallSite(t)
	loadTexts(t, old, shelf, map[string]string{"report.md": innocent})
	s.permit("folder:shelf viewer user:ana")
	mustRun(t, "backup", "--dir", old.Dir, backup)
	loadTexts(t, old, shelf, map[string]string{"canteen.md": innocent})
	loadTexts(t, old, shelf, map[string]string{"canteen.md": innocent, "report.md": secret})
	loadTexts(t, old, shelf, map[string]string{"canteen.md": innocent, "quill.md": secret})
	require.NoError(t, errorOf(retentionOf(s).Purge(s.ctx(), &pb.PurgeRequest{DocumentId: "shelf/quill.md"})))
	require.ElementsMatch(t, []string{innocent}, s.texts("ana"))
	retire(t, old, disks)

	c, s := restoredFrom(t, backup)
	serveAgain(t, c)
	catchUpAndApply(t, c, disks, ".")
	loadTexts(t, c, shelf, map[string]string{"canteen.md": innocent})
	require.ElementsMatch(t, []string{innocent}, s.texts("ana"))
}
