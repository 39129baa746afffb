package source

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

func documentOf(t *testing.T, path string) (doc *picketv1.Document) {
	require.NoError(t, Texts([]TextFile{{Path: path, ID: filepath.Base(path)}}, Options{})(func(item Item) (err error) {
		doc, err = item.Decode()
		return err
	}))
	return doc
}

func saved(t *testing.T, name, content string) string {
	path := filepath.Join(t.TempDir(), name)
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// Clusters hold digests of these chunks, so no change to the readers may change them.
func TestTheEarlierReadingIsWhatWasServed(t *testing.T) {
	const fixtures = "../../../e2e/testdata/reread"
	data, err := os.ReadFile(filepath.Join(fixtures, "earlier.json"))
	require.NoError(t, err)
	var served map[string]struct {
		Chunks []string `json:"chunks"`
	}
	require.NoError(t, json.Unmarshal(data, &served))
	require.NotEmpty(t, served)
	for name, want := range served {
		var texts []string
		for _, passage := range documentOf(t, filepath.Join(fixtures, "files", name)).GetEarlierReading().GetPassages() {
			texts = append(texts, passage.GetText())
		}
		require.Equal(t, want.Chunks, texts, name)
	}
	require.Nil(t, documentOf(t, saved(t, "plain.html", "<p>It reads as it did.")).GetEarlierReading())
}

func TestALongRowKeepsItsColumnsInEveryChunk(t *testing.T) {
	doc := documentOf(t, saved(t, "t.html",
		"<table><tr><td>Covered<td>Excluded<tr><td>Fire<td>"+strings.Repeat("Rot of any kind. ", 150)))
	require.Len(t, doc.GetChunks(), 3)
	for _, chunk := range doc.GetChunks()[1:] {
		require.True(t, strings.HasPrefix(chunk.GetText(), "| Rot"), chunk.GetText())
	}
}

func TestMarkdownWrappedInsideAWordIsJoined(t *testing.T) {
	doc := documentOf(t, saved(t, "t.md", "不承保洪\n水的损失\n\n火灾\n- 地震\nand\nhail"))
	require.Equal(t, "不承保洪水的损失\n\n火灾\n- 地震\nand\nhail", doc.GetChunks()[0].GetText())
}
