package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/metadata"
)

func TestMetadataThatRepeatsARetractedChunkIsWithheld(t *testing.T) {
	c, s := start(t, rig.Options{Options: titleShape})
	original := titled("memo", "Home policy", struckTitle+".", otherClause, "Fences are not covered.")
	original.Metadata = map[string]string{"heading": struckTitle, "line": "home"}
	original.MetadataLists = metadata.Lists{"headings": metadata.List("Claims", "Re: "+struckTitle)}
	original.Chunks[1].Metadata = map[string]string{"section": struckTitle, "page": "2"}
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
		require.NotContains(t, fmt.Sprint(s.search(withContext)), "Quillfeather")
		require.Zero(t, found("heading", struckTitle)+found("headings", "Re: "+struckTitle))
		require.Positive(t, found("line", "home"))
		require.Positive(t, found("headings", "Claims"))
		require.Equal(t, map[string]string{"page": "2"}, s.get("ana", "memo").GetDocument().GetChunks()[1].GetMetadata())
	}
	require.Equal(t, 3, found("heading", struckTitle))

	s.strike("memo", 0)
	rig.Eventually(t, "the chunk has fingerprints", func() bool { return s.titleOf("memo") != "" })
	requireWithheld()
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
