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
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/types/known/structpb"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/text/metadata"
)

func TestMetadataThatRepeatsARetractedChunkIsWithheld(t *testing.T) {
	shape := titleShape
	shape.Settings.StagingEpoch = 300 * time.Millisecond
	c, s := start(t, rig.Options{Options: shape})
	original := titled("memo", "Home policy", struckTitle+".", otherClause, "Fences are not covered.")
	original.Metadata = map[string]string{"heading": struckTitle, "line": "home"}
	original.MetadataLists = metadata.Lists{"headings": metadata.List("Claims", "Re: "+struckTitle)}
	original.Chunks[1].Metadata = map[string]string{"section": strings.ToUpper(struckTitle), "page": "2"}
	s.texts("ana", s.share("ana", original)...)
	found := func(key, value string) int {
		req := everything("ana")
		req.Filter = map[string]string{key: value}
		return len(s.search(req).GetResults())
	}
	requireWithheld := func() {
		t.Helper()
		s.requireNowhere("Quillfeather", "memo")
		withContext := everything("ana")
		withContext.Context = 1
		require.NotContains(t, strings.ToLower(fmt.Sprint(s.search(withContext))), "quillfeather")
		require.Zero(t, found("heading", struckTitle)+found("headings", "Re: "+struckTitle))
		require.Positive(t, found("line", "home"))
		require.Positive(t, found("headings", "Claims"))
		require.True(t, s.get("ana", "memo").GetMetadataWithheld())
		require.Equal(t, map[string]string{"page": "2"}, s.get("ana", "memo").GetDocument().GetChunks()[1].GetMetadata())
	}
	require.Equal(t, 3, found("heading", struckTitle))
	require.False(t, s.get("ana", "memo").GetMetadataWithheld() || s.get("ana", "memo").GetTitleWithheld())

	s.strike("memo", 0)
	rig.Eventually(t, "the chunk has fingerprints", func() bool { return s.titleOf("memo") != "" })
	requireWithheld()
	awaitErased(t, c, "Quillfeather", "QUILLFEATHER")
	requireWithheld()
	mustRun(t, "backup", "--dir", c.Dir, filepath.Join(t.TempDir(), "backup"))
	mustRun(t, "audit", "verify", "--dir", c.Dir, "--all-text")

	feed := filepath.Join(t.TempDir(), "feed.jsonl")
	line, err := protojson.Marshal(original)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(feed, append(line, '\n'), 0o600))
	original.Chunks[0], original.Reinstate = &pb.Chunk{Text: "Water damage has a limit.", Vector: original.Chunks[0].Vector}, true
	s.texts("ana", s.put(original))
	requireWithheld()
	mustRun(t, "import", "--dir", c.Dir, feed)
	requireWithheld()

	mustRun(t, "import", "--dir", c.Dir, "--reinstate", feed)
	require.Equal(t, 3, found("heading", struckTitle))
}

func (s session) documentsWithout(key, value string, tokens ...string) []string {
	req := everything("ana")
	req.Where = map[string]*pb.Condition{key: {Not: &pb.Condition{Eq: structpb.NewStringValue(value)}}}
	return slices.Compact(slices.Sorted(slices.Values(idsFound(s.search(req, tokens...)))))
}

func TestAnExcludingFilterTellsNothingOfAWithheldValue(t *testing.T) {
	_, s := start(t, rig.Options{Options: titleShape})
	memo := doc("memo", struckTitle+".", otherClause)
	memo.Metadata = map[string]string{"heading": struckTitle}
	s.texts("ana", s.share("ana", memo)...)
	token := s.strike("memo", 0)
	rig.Eventually(t, "the chunk has fingerprints", func() bool { return len(s.documentsWithout("heading", "A guess", token)) == 1 })
	require.Equal(t, []string{"memo"}, s.documentsWithout("heading", struckTitle, s.put(doc("x", "x"))))
}

// The corrections are staged on the other shard, while no gateway can read the first versions.
func TestMetadataIsWithheldUntilItCanBeChecked(t *testing.T) {
	const innocent = "Issued by the Leeds office"
	shape := titleShape
	shape.Shards, shape.Settings.StagingEpoch = 2, 300*time.Millisecond
	c, s := start(t, rig.Options{Options: shape})
	ids := each(12, "d%d") // so that some are on the paused shard
	edition := func(text string) (documents []*pb.Document) {
		for _, id := range ids {
			d := correction(id, text, otherClause)
			d.Metadata = map[string]string{"summary": struckTitle, "note": innocent, "line": "home", "flag": "Quillon lied."}
			documents = append(documents, d)
		}
		return documents
	}
	s.share("ana", edition(struckTitle+". Quillon lied.")...)
	c.Pause(c.Replicas(0)...)
	s.retract(ids...)
	token := s.put(edition("Water damage has a limit.")...)
	for _, id := range ids {
		metadata := s.get("ana", id).GetDocument().GetMetadata()
		require.NotContains(t, metadata, "summary")
		require.NotContains(t, metadata, "flag")
	}
	c.Resume(c.Replicas(0)...)
	require.Empty(t, s.documentsWithout("note", innocent, token))

	rig.Eventually(t, "the other value is cleared", func() bool {
		req := everything("ana")
		req.Filter = map[string]string{"note": innocent}
		return len(s.search(req).GetResults()) == 2*len(ids)
	})
	for _, id := range ids {
		require.Equal(t, map[string]string{"note": innocent, "line": "home"}, s.get("ana", id).GetDocument().GetMetadata())
	}
	rig.Eventually(t, "the value is erased", func() bool { return len(holders(c, "Quillfeather")) == 0 })
	mustRun(t, "audit", "verify", "--dir", c.Dir, "--all-text")
	require.Len(t, s.texts("ana"), 2*len(ids))
}

// A caller that reads a document, edits it and puts it must know that its copy lacks something.
func TestAnAnswerSaysThatItsTitleAndMetadataAreWithheld(t *testing.T) {
	c, s := start(t, rig.Options{Options: cluster.Options{Shards: 2, Replicas: 1, StoreReplicas: 1, Gateways: 1}})
	version := func(id, clause string) *pb.Document {
		document := correction(id, steadyClause, clause)
		document.Title, document.Metadata = "Home policy", map[string]string{"line": "home"}
		return document
	}
	ids := each(4, "policy-%d")
	var corrected []*pb.Document
	for _, id := range ids {
		s.share("ana", version(id, wrongClause))
		corrected = append(corrected, version(id, rightClause))
	}
	withheld := func() (n int) {
		for _, id := range ids {
			got := s.get("ana", id)
			require.Equal(t, got.GetDocument().GetTitle() == "", got.GetTitleWithheld())
			require.Equal(t, len(got.GetDocument().GetMetadata()) == 0, got.GetMetadataWithheld())
			if got.GetTitleWithheld() || got.GetMetadataWithheld() {
				n++
			}
		}
		return n
	}
	c.Pause(c.Replicas(0)...)
	s.retract(ids...)
	s.put(corrected...)
	require.Positive(t, withheld())
	c.Resume(c.Replicas(0)...)
	rig.Eventually(t, "all have been compared with the retracted text", func() bool { return withheld() == 0 })
}
