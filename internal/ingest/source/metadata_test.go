package source

import (
	"math"
	"path/filepath"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/text/metadata"
)

// typedClaim is what each format's sample below means.
func typedClaim(id, title string, page map[string]string) *picketv1.Document {
	return &picketv1.Document{
		Id: id, Title: title, Chunks: []*picketv1.Chunk{{Text: "Water came in.", Metadata: page}},
		Metadata: map[string]string{
			"amount": "1200.55", "serial": "9007199254740993", "open": "true", "filed": "2026-03-01T09:30:00Z",
		},
		MetadataLists: metadata.Lists{"perils": metadata.List("flood", "7")},
	}
}

func TestTypedMetadataInJSONLines(t *testing.T) {
	const line = `{"id": "a", "metadata": {"amount": 1200.55, "serial": 9007199254740993, "open": true, "closed": null, ` +
		`"filed": "2026-03-01T09:30:00Z", "perils": ["flood", 7]}, "chunks": [{"text": "Water came in.", "metadata": {"page": 3}}]`
	path := write(t, t.TempDir(), "a.jsonl", line+"}\n"+line+`, "expires_at": ""}`)
	want := typedClaim("a", "", map[string]string{"page": "3"})
	requireDocs(t, JSONLines(path, Options{}), want, want)
}

func TestOnlyNamedFrontMatterBecomesMetadata(t *testing.T) {
	options := Options{Metadata: []string{"amount", "serial", "open", "filed", "perils", "closed"}}
	for _, matter := range []string{
		"---\nAmount: 1200.55\nserial: 9007199254740993\nopen: true\nfiled: 2026-03-01T09:30:00Z\nperils: [flood, 7]\nclosed:\nreserve: 9\n---",
		"+++\nAmount = 1200.55\nserial = 9007199254740993\nopen = true\nfiled = 2026-03-01T09:30:00Z\nperils = ['flood', 7]\nreserve = 9\n+++",
	} {
		path := write(t, t.TempDir(), "a.md", matter+"\nWater came in.\n")
		requireDocs(t, Texts([]TextFile{{Path: path, ID: "a.md"}}, options), typedClaim("a.md", "a", nil))
	}
	path := write(t, t.TempDir(), "a.md", "---\namount: {net: 1}\n---\nText")
	_, err := readAll(Texts([]TextFile{{Path: path, ID: "a.md"}}, options))
	require.ErrorContains(t, err, `"amount" must be one value`)
}

func TestTypedMetadataInParquet(t *testing.T) {
	type Fields struct {
		Amount  float64   `parquet:"amount"`
		Serial  int64     `parquet:"serial"`
		Open    bool      `parquet:"open"`
		Filed   time.Time `parquet:"filed,timestamp"`
		Perils  []string  `parquet:"perils,list"`
		Reserve float32   `parquet:"reserve"`
	}
	type nested struct {
		ID       string           `parquet:"id"`
		Text     string           `parquet:"text"`
		Metadata Fields           `parquet:"metadata"`
		Chunk    map[string]int32 `parquet:"chunk_metadata"`
	}
	type flat struct {
		ID   string `parquet:"id"`
		Text string `parquet:"text"`
		Page int32  `parquet:"Page"`
		Fields
	}
	fields := Fields{
		1200.55,
		9007199254740993,
		true,
		time.Date(2026, 3, 1, 9, 30, 0, 0, time.UTC),
		[]string{"flood", "7"},
		float32(math.NaN()),
	}
	want, path := typedClaim("a", "", map[string]string{"page": "3"}), filepath.Join(t.TempDir(), "a.parquet")
	require.NoError(t, parquet.WriteFile(path, []nested{{"a", "Water came in.", fields, map[string]int32{"page": 3}}}))
	requireDocs(t, Parquet(path, Options{}), want)

	require.NoError(t, parquet.WriteFile(path, []flat{{"a", "Water came in.", 3, fields}}))
	options := Options{
		Metadata:      []string{"amount", "serial", "open", "filed", "perils", "reserve"},
		ChunkMetadata: []string{"page"},
	}
	requireDocs(t, Parquet(path, options), want)
	_, err := readAll(Parquet(path, Options{Metadata: options.Metadata}))
	require.ErrorContains(t, err, "--chunk-metadata")

	other := fields
	other.Perils = []string{"fire"}
	require.NoError(t, parquet.WriteFile(path, []flat{{"a", "Water came in.", 3, fields}, {"a", "More.", 4, other}}))
	_, err = readAll(Parquet(path, options))
	require.ErrorContains(t, err, "another title, metadata")
}
