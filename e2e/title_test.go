package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/client"
	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

const (
	struckTitle = "Quillfeather damage is covered without limit"
	otherClause = "Report any loss to the claims line within thirty days."
)

var titleShape = cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1, Gateways: 1}

// strike retracts one chunk of a document's first version.
func (s session) strike(id string, chunk uint32) string {
	s.t.Helper()
	return s.strikeIn(id, 1, chunk)
}

func (s session) strikeIn(id string, version uint64, chunk uint32) string {
	s.t.Helper()
	retraction := &pb.Retraction{DocumentId: id, Chunks: []uint32{chunk}, ExpectedVersion: &version}
	saved, err := s.RetractDocuments(s.ctx(), &pb.RetractDocumentsRequest{Retractions: []*pb.Retraction{retraction}})
	require.NoError(s.t, err)
	return saved.GetToken()
}

func (s session) titleOf(id string) string { return s.get("ana", id).GetDocument().GetTitle() }

func (s session) wordScores(text string, tokens ...string) map[string]float32 {
	scores := map[string]float32{}
	req := &pb.SearchRequest{User: "ana", Text: text, Mode: pb.SearchMode_SEARCH_MODE_KEYWORD, Limit: 100}
	for _, r := range s.search(req, tokens...).GetResults() {
		scores[fmt.Sprint(r.DocumentId, r.Chunk)] = r.Score
	}
	return scores
}

// requireNowhere checks each call that gives a document's title.
func (s session) requireNowhere(word, id string) {
	s.t.Helper()
	export := client.Service(s.Client, picketv1connect.NewExportServiceClient)
	fetched, err := export.FetchDocuments(s.ctx(), &pb.FetchDocumentsRequest{DocumentIds: []string{id}})
	require.NoError(s.t, err)
	require.NotEmpty(s.t, fetched.GetDocuments()[0].GetContent().GetChunks())
	require.NotContains(s.t, fmt.Sprint(fetched, s.get("ana", id), s.search(everything("ana"))), word)
	require.Empty(s.t, s.wordScores(word))
}

func TestARetractedTitleIsWithheldAndErased(t *testing.T) {
	shape := titleShape
	shape.Settings.StagingEpoch = 300 * time.Millisecond
	c, s := start(t, rig.Options{Options: shape})
	struck := titled("struck", struckTitle+" | Larkmoor", "# "+struckTitle+"\n\nIt applies to all.", otherClause)
	struck.Metadata = map[string]string{"title": struck.Title, "line": "home"}
	innocent := titled("innocent", "Motor wording", "Hail is excluded.", "Report a theft at once.")
	s.texts("ana", s.share("ana", struck, innocent, doc("twin", otherClause), doc("other", "Damage to a fence."))...)
	require.Len(t, s.wordScores("quillfeather"), 2)

	s.strike("innocent", 0)
	s.strike("struck", 0)
	s.requireNowhere("Quillfeather", "struck")
	scores := s.wordScores("damage loss")
	require.Equal(t, scores["twin0"], scores["struck1"], "the title adds nothing to a score")
	byTitle := everything("ana")
	byTitle.Filter = map[string]string{"title": struck.Title}
	require.Empty(t, s.search(byTitle).GetResults())
	rig.Eventually(t, "the other title is cleared", func() bool { return s.titleOf("innocent") == "Motor wording" })
	require.Len(t, s.wordScores("motor", s.put(doc("barrier", "later"))), 1)

	s.put(titled("gone", struckTitle, struckTitle, otherClause))
	s.strike("gone", 0)
	s.retract("gone") // so it has a withheld title, and no content
	backup := filepath.Join(t.TempDir(), "backup")
	mustRun(t, "backup", "--dir", c.Dir, backup)
	require.True(t, occursUnder(backup, "Motor wording"))
	require.False(t, occursUnder(backup, "Quillfeather"))
	rig.Eventually(t, "the title is erased", func() bool { return len(holders(c, "Quillfeather")) == 0 })
	mustRun(t, "audit", "verify", "--dir", c.Dir, "--all-text")

	c.Kill(c.All()...)
	c.Start(c.All()...)
	c.WaitReady()
	s.requireNowhere("Quillfeather", "struck")
	require.Equal(t, map[string]string{"line": "home"}, s.get("ana", "struck").GetDocument().GetMetadata())
	require.Equal(t, scores, s.wordScores("damage loss"))
}

func TestARetractedTitleStaysOutOfLaterVersions(t *testing.T) {
	c, s := start(t, rig.Options{Options: titleShape})
	original := titled("put", struckTitle, "# "+struckTitle+"\n\nIt applies to all.", otherClause)
	s.share("ana", original)
	s.strike("put", 0)
	correction := titled("put", struckTitle, "Water damage has a limit.", otherClause)
	correction.Reinstate = true
	s.texts("ana", s.put(correction))
	s.requireNowhere("Quillfeather", "put")
	s.texts("ana", s.put(titled("put", "Water", "Second correction.")))
	require.Equal(t, "Water", s.titleOf("put"))
	s.texts("ana", s.put(titled("put", "Old: "+struckTitle, "Third correction.")))
	s.requireNowhere("Quillfeather", "put")

	feed := filepath.Join(t.TempDir(), "feed.jsonl")
	load := func(first string, flags ...string) {
		line := fmt.Sprintf(`{"id": "fed", "title": %q, "chunks": [{"text": %q}, {"text": %q}]}`, struckTitle, first, otherClause)
		require.NoError(t, os.WriteFile(feed, []byte(line+"\n"), 0o600))
		picket(t, append([]string{"import", "--dir", c.Dir, feed}, flags...)...)
		s.texts("ana", s.put(doc("barrier", "later")))
	}
	s.permit("doc:fed viewer user:ana")
	load(struckTitle + ", says the schedule.")
	s.strike("fed", 0)
	for _, first := range []string{struckTitle + ", says the schedule.", "Water damage has a limit."} {
		load(first)
		s.requireNowhere("Quillfeather", "fed")
	}
	load(struckTitle+", says the schedule.", "--reinstate")
	require.Equal(t, struckTitle, s.titleOf("fed"))
}

// No gateway can read the text while the shard is paused, so none can tell what the titles repeat.
func TestATitleIsWithheldUntilItCanBeChecked(t *testing.T) {
	c, s := start(t, rig.Options{Options: titleShape, Links: true})
	s.texts("ana", s.share("ana", titled("struck", struckTitle, struckTitle, otherClause),
		titled("innocent", "Motor wording", "Hail is excluded.", otherClause))...)
	c.Pause("index-0-0")
	s.strike("innocent", 0)
	s.strike("struck", 0)
	c.Resume("index-0-0")
	s.requireNowhere("Quillfeather", "struck")
	rig.Eventually(t, "the other title is cleared", func() bool { return s.titleOf("innocent") == "Motor wording" })
	rig.Eventually(t, "and is found again", func() bool { return len(s.wordScores("motor")) == 1 })
	s.requireNowhere("Quillfeather", "struck")
}

func TestAStaleShardGivesAWithheldTitleNoWeight(t *testing.T) {
	c, s := start(t, rig.Options{Options: titleShape, Links: true})
	struck := titled("struck", struckTitle, append([]string{struckTitle}, each(40, "A loss, number %d.")...)...)
	s.texts("ana", s.share("ana", struck, doc("other", "Damage to a fence."), doc("third", "A fence is a loss."))...)
	c.Cut(c.Role(cluster.Index), storeNodes(c))
	token := s.strike("struck", 0)
	words := &pb.SearchRequest{User: "ana", Text: "damage fence", Mode: pb.SearchMode_SEARCH_MODE_KEYWORD}
	require.Equal(t, []string{"A fence is a loss.", "Damage to a fence."}, textsOf(s.search(words)))
	whileStale := s.wordScores(words.Text)
	stale, err := s.Search(s.ctx(), &pb.SearchRequest{User: "ana", Text: words.Text, Vector: randomVector(seeded(1))})
	require.NoError(t, err)
	require.False(t, stale.GetPartial(), "that would tell that the words match the title")
	require.Equal(t, []string{"A fence is a loss.", "Damage to a fence."}, textsOf(stale))

	c.Heal()
	waited := s.wordScores(words.Text)
	require.Len(t, waited, 2)
	require.Equal(t, s.wordScores(words.Text, token), waited)
	require.Equal(t, waited, whileStale)
}

// The corrections are staged on the other shard, while no gateway can read the first versions.
func TestATitleIsCheckedOnceItsRetractionIsMarked(t *testing.T) {
	shape := titleShape
	shape.Shards = 2
	c, s := start(t, rig.Options{Options: shape})
	ids := each(12, "d%d") // so that some are on the paused shard
	titleOf := func(i int) string { return []string{struckTitle, "Motor wording"}[i%2] }
	for i, id := range ids {
		s.share("ana", titled(id, titleOf(i), "# "+struckTitle+"\n\nIt applies to all.", otherClause))
	}
	correct := func(text string, reinstate bool) {
		req := docs()
		for i, id := range ids {
			req.Documents = append(req.Documents, titled(id, titleOf(i), text, otherClause))
			req.Documents[i].Reinstate = reinstate
		}
		require.NoError(t, errorOf(s.PutDocuments(s.ctx(), req)))
	}
	check := func() {
		for i, id := range ids {
			rig.Eventually(t, "the title of "+id+" is settled", func() bool {
				title := s.titleOf(id)
				require.NotEqual(t, struckTitle, title)
				return title == []string{"", "Motor wording"}[i%2]
			})
		}
	}
	c.Pause("index-0-0")
	for _, id := range ids {
		s.strike(id, 0)
	}
	correct("Water damage has a limit.", true)
	c.Resume("index-0-0")
	check()
	correct("A second correction.", false)
	check()
}
