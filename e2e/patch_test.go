package e2e

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"larkmoor.example/picket/client"
	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

func patchOf(id, key, value string) *pb.PatchDocumentsRequest {
	return &pb.PatchDocumentsRequest{Patches: []*pb.Patch{{DocumentId: id, Metadata: map[string]string{key: value}}}}
}

func (s session) patch(req *pb.PatchDocumentsRequest) *pb.PatchDocumentsResponse {
	s.t.Helper()
	saved, err := s.PatchDocuments(s.ctx(), req)
	require.NoError(s.t, err)
	return saved
}

// citable says for each version from 1 whether ana may still cite a chunk of it.
func (s session) citable(id string, chunk uint32, versions uint64) []bool {
	s.t.Helper()
	req := &pb.CheckRequest{User: "ana"}
	for version := range versions {
		req.Citations = append(req.Citations, &pb.Citation{DocumentId: id, Version: version + 1, Chunk: chunk})
	}
	checked, err := s.Check(s.ctx(), req)
	require.NoError(s.t, err)
	return checked.GetAllowed()
}

func importLines(t *testing.T, c *rig.Cluster, lines ...string) (string, error) {
	file := filepath.Join(t.TempDir(), "feed.jsonl")
	require.NoError(t, os.WriteFile(file, []byte(strings.Join(lines, "\n")+"\n"), 0o644))
	return rig.Run(t, "import", "--dir", c.Dir, file)
}

func TestAPatchChangesMetadataAndKeepsCitations(t *testing.T) {
	c, s := start(t, smallClusterWith(cluster.Embedding{}))
	const line = `{"id": "claim", "source_version": 7, "title": "Cellar", "metadata": {"status": "open", "reserve": 9, "line": "home"},` +
		` "chunks": [{"text": "Water entered the cellar.", "metadata": {"page": 1}}]}`
	s.permit("doc:claim viewer user:ana")
	require.NoError(t, errorOf(importLines(t, c, line)))
	s.expire(time.Now().Add(time.Hour), "claim")
	s.hold("claim", "a case")
	want, score := s.get("ana", "claim").GetDocument(), s.search(everything("ana")).Results[0].Score

	mustRun(t, "patch", "--dir", c.Dir, "claim", "status=settled", "--remove=reserve", "--list=tags=a", "--list=tags=b")
	req := patchOf("claim", "status", "closed")
	req.RequestId, req.Patches[0].ExpectedVersion = "once", new(uint64(2))
	saved := s.patch(req)
	require.Equal(t, []uint64{3}, s.patch(req).Versions, "a repeat gets the first answer")
	require.Equal(t, []uint64{0}, s.patch(patchOf("claim", "status", "closed")).Versions)
	require.NoError(t, errorOf(importLines(t, c, line)), "an unchanged line undoes no patch")

	got := s.get("ana", "claim").GetDocument()
	require.Len(t, got.MetadataLists["tags"].GetValues(), 2)
	want.Metadata, want.MetadataLists = map[string]string{"status": "closed", "line": "home"}, got.MetadataLists
	require.EqualExportedValues(t, want, got)
	closed := everything("ana")
	closed.Filter = map[string]string{"status": "closed"}
	require.InDelta(t, score, s.search(closed, saved.Token).Results[0].Score, 1e-4)
	require.Equal(t, []bool{true, true, true, false}, s.citable("claim", 0, 4))
	require.Equal(t, s.kept("claim", 1), s.kept("claim", 3))

	both, stale := patchOf("claim", "status", "void"), patchOf("claim", "status", "void")
	both.Patches, stale.Patches[0].ExpectedVersion = append(both.Patches, patchOf("absent", "a", "b").Patches...), new(uint64(2))
	refused(t, errorOf(s.PatchDocuments(s.ctx(), both)), connect.CodeFailedPrecondition, "absent")
	refused(t, errorOf(s.PatchDocuments(s.ctx(), stale)), connect.CodeFailedPrecondition, "version 3")
	refused(t, errorOf(s.PatchDocuments(s.ctx(), patchOf("claim", "a", strings.Repeat("x", 1<<20)))), connect.CodeInvalidArgument)

	require.NoError(t, errorOf(importLines(t, c, `{"id": "claim", "source_version": 8, "chunks": [{"text": "It was dry."}]}`)))
	s.patch(patchOf("claim", "status", "void"))
	require.Equal(t, []bool{false, false, false, true, true}, s.citable("claim", 0, 5))
	s.retract("claim")
	require.NotContains(t, s.citable("claim", 0, 5), true)
	refused(t, errorOf(s.PatchDocuments(s.ctx(), patchOf("claim", "status", "open"))), connect.CodeFailedPrecondition, "retracted")
	mustRun(t, "audit", "verify", "--dir", c.Dir, "--all-text")
}

func TestAPatchBringsBackNoRetractedText(t *testing.T) {
	_, s := start(t, smallClusterWith(cluster.Embedding{}))
	const secret = "The claimant has been treated for a rare heart condition since May."
	memo := doc("memo", "The roof was inspected on Monday by the surveyor.", secret)
	memo.Title, memo.Metadata = secret, map[string]string{"summary": secret, "status": "open"}
	s.share("ana", memo)
	s.strike("memo", 1)
	s.patch(patchOf("memo", "status", "closed"))
	saved := s.patch(patchOf("memo", "note", secret))

	got := s.get("ana", "memo")
	require.Equal(t, map[string]string{"status": "closed"}, got.Document.Metadata)
	require.NotContains(t, got.String(), "heart")
	require.Empty(t, s.wordScores("heart", saved.Token))
	require.Equal(t, []bool{true, true, true}, s.citable("memo", 0, 3))
	require.NotContains(t, s.citable("memo", 1, 3), true)
	s.needsReinstate("memo", secret)
}

func TestARepeatedPatchGetsItsAnswerThoughItNoLongerFits(t *testing.T) {
	_, s := start(t, smallClusterWith(cluster.Embedding{}))
	claim, req := doc("claim", "text"), patchOf("claim", "note", strings.Repeat("n", 10_000))
	s.put(claim)
	req.RequestId = "once"
	first := s.patch(req)
	claim.Metadata = map[string]string{"history": strings.Repeat("h", 60_000)}
	s.put(claim)
	require.EqualExportedValues(t, first, s.patch(req))
}

func TestPatchesOfOneDocumentLoseNoKey(t *testing.T) {
	c, s := start(t, smallClusterWith(cluster.Embedding{}))
	s.share("ana", doc("claim", "text"))
	var writers errgroup.Group
	applied := make([]bool, 8)
	for i := range applied {
		writer := c.Client(client.Config{RetryFor: rig.Patience})
		writers.Go(func() error {
			_, err := writer.PatchDocuments(s.ctx(), patchOf("claim", fmt.Sprint("key", i), "set"))
			applied[i] = err == nil
			return err
		})
	}
	require.NoError(t, writers.Wait())
	require.Len(t, s.get("ana", "claim").Document.Metadata, len(applied))
}

func TestJSONLinesDelete(t *testing.T) {
	c, s := start(t, smallClusterWith(cluster.Embedding{}))
	var lines []string
	for _, id := range []string{"gone", "newer", "old", "older"} {
		s.permit("doc:" + id + " viewer user:ana")
		lines = append(lines, fmt.Sprintf(`{"id": %q, "deleted": false, "source_version": 5, "chunks": [{"text": %[1]q}]}`, id))
	}
	s.permit("doc:new viewer user:ana", "doc:renamed viewer user:ana")
	require.NoError(t, errorOf(importLines(t, c, lines...)))
	require.NoError(t, errorOf(importLines(t, c, `{"id": "renamed", "moved_from": ["older"], "chunks": [{"text": "older"}]}`)))
	for _, bad := range []string{`{"deleted": true}`, `{"id": "old", "deleted": "yes"}`, `{"id": "old", "deleted": true, "title": "x"}`, lines[0]} {
		require.ErrorContains(t, errorOf(importLines(t, c, `{"id": "gone", "deleted": true}`, bad)), "Nothing was written", bad)
	}
	deletions := []string{
		`{"id": "gone", "deleted": true}`, `{"id": "newer", "deleted": true, "source_version": 4}`,
		`{"id": "older", "deleted": true}`, `{"id": "old", "deleted": true}`, `{"id": "new", "moved_from": ["old"], "chunks": [{"text": "old"}]}`,
	}
	for _, want := range []string{"2 deleted", "4 unchanged"} {
		out, err := importLines(t, c, deletions...)
		require.NoError(t, err)
		require.Contains(t, out, want)
	}
	require.NoError(t, errorOf(importLines(t, c, lines[0])), "a stale file")
	ids := []string{"gone", "new", "newer", "old", "older", "renamed"}
	require.Equal(t, []string{"new", "newer", "renamed"}, provisioner{session: s}.reads("ana", ids...))
	require.NoError(t, errorOf(importLines(t, c, `{"id": "newer", "deleted": true, "source_version": 5}`)))
	require.Nil(t, s.get("ana", "newer"))
}

func TestADeletionIsNeitherMisspeltNorUndoneUnnoticed(t *testing.T) {
	c, s := start(t, smallClusterWith(cluster.Embedding{}))
	ids := []string{"away", "gone", "new", "old"}
	line := func(id string) string { return fmt.Sprintf(`{"id": %q, "chunks": [{"text": %[1]q}]}`, id) }
	for _, id := range ids {
		s.permit("doc:" + id + " viewer user:ana")
	}
	first := []string{line("away"), line("gone"), line("old")}
	require.NoError(t, errorOf(importLines(t, c, first...)))
	require.NoError(t, s.withdrawFiles(&pb.WithdrawFilesRequest_File{DocumentId: "away", Version: 1}), "as a catch-up does")
	_, err := importLines(t, c, `{"id": "away", "deleted": true}`, `{"id": "gone", "deleted": true}`, `{"id": "misspelt", "deleted": true}`,
		`{"id": "old", "deleted": true}`, `{"id": "new", "moved_from": ["old"], "chunks": [{"text": "corrected"}]}`)
	require.ErrorContains(t, err, "misspelt")
	require.NoError(t, errorOf(importLines(t, c, first...)))
	require.Equal(t, []string{"new"}, provisioner{session: s}.reads("ana", ids...))

	file := filepath.Join(t.TempDir(), "feed.jsonl")
	kept := `{"moved_from": ["old"], "moved_at": "2026-01-01", ` + line("old")[1:]
	require.NoError(t, os.WriteFile(file, []byte(kept+"\n"+`{"id": "misspelt", "deleted": true}`+"\n"), 0o644))
	mustRun(t, "import", "--dir", c.Dir, "--allow-unknown", file)
	require.Equal(t, []string{"new", "old"}, provisioner{session: s}.reads("ana", ids...))
}

func TestRetractByFolderOrFilter(t *testing.T) {
	c, s := start(t, smallClusterWith(cluster.Embedding{}))
	const many = 2100 // more than two pages of a filter
	all := []*pb.Document{doc("other", "text"), doc("withheld", "text")}
	for i, id := range each(many, "claim-%04d") {
		all = append(all, &pb.Document{Id: id, Chunks: all[0].Chunks, Metadata: map[string]string{"age": fmt.Sprint(i)}})
	}
	all[0].Metadata = map[string]string{"age": "9999"}
	s.put(all...)
	s.permit(append(each(many, "doc:claim-%04d parent folder:old"), "folder:old parent folder:claims", "folder:claims viewer user:ana",
		"doc:other viewer user:ana", "doc:withheld parent_walls folder:claims")...)
	retract := func(args string) ([]string, error) {
		out, err := rig.Run(t, append(strings.Fields("retract "+args), "--dir", c.Dir)...)
		return strings.Fields(out), err
	}
	listed, err := retract("--where=age<2000 --preview")
	require.NoError(t, err)
	require.Equal(t, each(2000, "claim-%04d"), listed)
	for _, bad := range []string{"", "--folder=", "--folder=claimz", "--folder=claims --folder=claimz", "--where=agee>1", "other --folder=claims", "other --preview"} {
		require.Error(t, errorOf(retract(bad)), bad)
	}
	out, err := commandWith(t, c, createKey(t, c, "--scope=documents", "feed"), "retract", "--filter=age=1").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(out), "scope admin")

	require.NoError(t, errorOf(retract("--folder=claims --where=age>1")))
	require.Len(t, s.texts("ana"), 3)

	t.Log("a document without a served chunk has no metadata, and doesn't pass for one without the key")
	s.put(&pb.Document{Id: "emptied", Chunks: all[0].Chunks, Metadata: map[string]string{"age": "9999"}})
	require.NoError(t, errorOf(s.RetractDocuments(s.ctx(), &pb.RetractDocumentsRequest{
		Retractions: []*pb.Retraction{{DocumentId: "emptied", Chunks: []uint32{0}, ExpectedVersion: new(uint64(1))}},
	})))
	listed, err = retract("--where=age!=9999 --preview")
	require.NoError(t, err)
	require.Equal(t, []string{"claim-0000", "claim-0001", "withheld"}, listed)
	require.NoError(t, errorOf(retract("emptied")))

	t.Log("one document is renamed out of the folder, and one is missing")
	s.permit("doc:renamed parent folder:elsewhere")
	require.NoError(t, errorOf(importLines(t, c, `{"id": "renamed", "moved_from": ["claim-0000"], "chunks": [{"text": "text"}]}`)))
	require.NoError(t, s.withdrawFiles(&pb.WithdrawFilesRequest_File{DocumentId: "claim-0001", Version: 1}))
	listed, err = retract("--folder=claims --preview")
	require.NoError(t, err)
	require.Equal(t, append(each(many, "claim-%04d")[1:], "withheld"), listed)
	require.NoError(t, errorOf(retract("--folder=claims")))
	for stored, err := range s.Documents(s.ctx(), &pb.ListDocumentsRequest{}) {
		require.NoError(t, err)
		require.Equal(t, !slices.Contains([]string{"other", "claim-0000", "renamed"}, stored.Id), stored.Retracted, stored.Id)
	}
}

func TestRetractByFolderSparesADocumentThatHasLeft(t *testing.T) {
	c, s := start(t, smallClusterWith(cluster.Embedding{}))
	s.put(doc("left", "text"), doc("asked", "text"))
	s.permit("doc:left parent folder:claims", "doc:asked parent folder:claims", "doc:kept parent folder:final", "doc:edited parent folder:final")
	require.NoError(t, errorOf(importLines(t, c, `{"id": "kept", "moved_from": ["left"], "chunks": [{"text": "text"}]}`,
		`{"id": "left", "deleted": true}`, `{"id": "edited", "moved_from": ["asked"], "chunks": [{"text": "other"}]}`)))
	require.NoError(t, errorOf(rig.Run(t, "retract", "edited", "--dir", c.Dir)))
	require.ErrorContains(t, errorOf(rig.Run(t, "retract", "--folder=claims", "--dir", c.Dir)), "no document matches")
	for stored, err := range s.Documents(s.ctx(), &pb.ListDocumentsRequest{}) {
		require.NoError(t, err)
		require.Equal(t, stored.Id == "edited", stored.Retracted, stored.Id)
	}
}

func TestARetractionByConditionDoesNotGoByAnOldIDsMetadata(t *testing.T) {
	c, s := start(t, smallClusterWith(cluster.Embedding{}))
	load := func(status, fields string) {
		line := `{` + fields + `, "metadata": {"status": "` + status + `"}, "chunks": [{"text": "text"}]}`
		require.NoError(t, errorOf(importLines(t, c, line)))
	}
	load("closed", `"id": "paid"`)
	load("closed", `"id": "filed", "moved_from": ["paid"]`)
	load("closed", `"id": "first"`)
	load("closed", `"id": "second", "moved_from": ["first"]`)
	load("open", `"id": "third", "moved_from": ["second"]`)
	listed, err := rig.Run(t, "retract", "--where=status=closed", "--preview", "--dir", c.Dir)
	require.NoError(t, err)
	require.Equal(t, []string{"filed"}, strings.Fields(listed))
	require.NoError(t, errorOf(rig.Run(t, "retract", "--where=status=closed", "--dir", c.Dir)))
	for stored, err := range s.Documents(s.ctx(), &pb.ListDocumentsRequest{}) {
		require.NoError(t, err)
		require.Equal(t, stored.Id == "filed", stored.Retracted, stored.Id)
	}
}

func TestARetractionBySelectionCoversOrNamesWhatAnImportWouldServeAgain(t *testing.T) {
	c, s := start(t, smallClusterWith(cluster.Embedding{}))
	run := func(args string) error { return errorOf(rig.Run(t, append(strings.Fields(args), "--dir", c.Dir)...)) }
	s.put(doc("rest", "text"), doc("missing", "text"), doc("first", "text"))
	s.permit("doc:rest parent folder:split", "doc:part parent folder:final",
		"doc:missing parent folder:claims", "doc:first parent folder:claims", "doc:second parent folder:claims")
	require.NoError(t, s.withdrawFiles(&pb.WithdrawFilesRequest_File{DocumentId: "missing", Version: 1}))
	assert.ErrorContains(t, run("retract --folder=claims --where=status!=open"), `"missing"`)
	s.put(doc("second", "text"))
	require.NoError(t, run("retract --folder=claims --where=status!=open --spare=missing"))

	const split = `{"id": %q, "moved_from": ["rest"], "moved_at": "2026-01-01", "chunks": [{"text": %[1]q}]}`
	require.NoError(t, errorOf(importLines(t, c, fmt.Sprintf(split, "part"), fmt.Sprintf(split, "rest"))))
	require.NoError(t, run("retract part"))
	require.NoError(t, run("retract --folder=split"))
	for stored, err := range s.Documents(s.ctx(), &pb.ListDocumentsRequest{}) {
		require.NoError(t, err)
		require.Equal(t, stored.Id != "missing", stored.Retracted, stored.Id)
	}
}

func TestARetractionByConditionSparesWhatHasCeasedToMatchSinceItWasListed(t *testing.T) {
	c, s := start(t, smallClusterWith(cluster.Embedding{}))
	claim := func(id, status string) *pb.Document {
		return &pb.Document{Id: id, Chunks: doc(id, "text").Chunks, Metadata: map[string]string{"status": status}}
	}
	var all []*pb.Document
	for _, id := range each(1000, strings.Repeat("c", 200)+"%04d") { // more than a pipe holds, so the command waits as it prints them
		all = append(all, claim(id, "closed"))
	}
	s.put(all...)
	retract := commandWith(t, c, createKey(t, c, "--scope=admin", "officer"), "retract", "--where=status=closed")
	listed, err := retract.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, retract.Start())
	require.NoError(t, errorOf(listed.Read(make([]byte, 1))))
	s.put(claim(all[0].Id, "open"), claim(all[1].Id, "closed"))
	require.NoError(t, errorOf(io.Copy(io.Discard, listed)))
	require.NoError(t, retract.Wait())
	for stored, err := range s.Documents(s.ctx(), &pb.ListDocumentsRequest{}) {
		require.NoError(t, err)
		require.Equal(t, stored.Id != all[0].Id, stored.Retracted, stored.Id)
	}
}
