package source

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/convert"
	"larkmoor.example/picket/internal/ingest/memo"
	"larkmoor.example/picket/internal/ingest/textfile"
)

func TestTheEarlierWordingComesAlongHoweverAFileIsReached(t *testing.T) {
	dir, data, converters := t.TempDir(), book{rows: number("46084"), format: "id 31"}.bytes(t), convert.Set{}
	require.NoError(t, converters.Add("xls=cat {in}"))
	options := Options{FilesIn: dir, Reader: NewReader(t.Context(), ReaderOptions{Converters: converters})}
	for name, data := range map[string][]byte{
		"plain.xlsx":    data,
		"converted.xls": data,
		"attached.eml":  messageOf("--b\n\nHere it is.\n" + attached("a.xlsx", data)),
		"both.eml":      messageOf("--b\n\nHere it is.\n" + attached("a.xls", data)),
	} {
		path := filepath.Join(dir, name)
		require.NoError(t, os.WriteFile(path, data, 0o600))
		for way, item := range map[string]Item{
			"folder": TextFile{Path: path, ID: name}.item(options.Reader),
			"feed":   lineItem(textfile.Position{}, []byte(`{"id": "a", "file": "`+name+`"}`), options),
		} {
			doc, err := item.Decode()
			require.NoError(t, err)
			heirs := map[string]string{}
			for _, passage := range doc.GetEarlierReading().GetPassages() {
				for _, i := range passage.GetChunks() {
					heirs[passage.GetText()] += doc.GetChunks()[i].GetText()
				}
			}
			assert.Equal(t, "A | 2026-03-03 | Z", heirs["A | 46084 | Z"], "%s, by a %s", name, way)
		}
	}
}

// Release 0.4.0 has left conversions in the cache. It misread workbooks and slides, and read pages as today.
func TestAConversionThatAnEarlierReleaseMisreadIsMadeAgain(t *testing.T) {
	data, converters := book{rows: number("46084"), format: "id 31"}.bytes(t), convert.Set{}
	require.NoError(t, converters.Add("xls=cat {in}"))
	for label, want := range map[string]string{"sheet": "2026-03-03", "slide": "2026-03-03", "page": "as it was"} {
		r := NewReader(t.Context(), ReaderOptions{Converters: converters, CacheDir: t.TempDir(), Build: "new"})
		old, err := (&picketv1.Document{Chunks: []*picketv1.Chunk{{Text: "as it was", Metadata: map[string]string{label: "1"}}}}).MarshalVT()
		require.NoError(t, err)
		stored, err := json.Marshal(map[string][]byte{"Document": old})
		require.NoError(t, err)
		require.True(t, r.converted.Put(memo.KeyOf(fmt.Sprintf("xls %q", converters["xls"]), data), stored))
		got, err := r.Read("a.xls", data, nil)
		require.NoError(t, err)
		assert.Contains(t, textOf(got), want, label)
	}
}
