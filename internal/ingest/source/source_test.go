package source

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/dates"
)

func write(t *testing.T, dir, name, text string) string {
	path := filepath.Join(dir, name)
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func readAll(each Source) (docs []*picketv1.Document, err error) {
	err = each(func(item Item) error {
		doc, err := item.Decode()
		docs = append(docs, doc)
		return item.At.Wrap(err)
	})
	return docs, err
}

func requireDocs(t *testing.T, each Source, want ...*picketv1.Document) {
	t.Helper()
	got, err := readAll(each)
	require.NoError(t, err)
	require.True(t, slices.EqualFunc(want, got, func(a, b *picketv1.Document) bool { return proto.Equal(a, b) }), "got %v", got)
}

var newYearsEve = time.Date(2030, 12, 31, 0, 0, 0, 0, time.UTC)

func TestJSONLinesAsWindowsSavesThem(t *testing.T) {
	const clean = `{"id": "é", "expires_at": "2030-12-31T00:00:00Z", "source_version": 18446744073709551615, "chunks": [{"text": "t"}]}` + "\n"
	want := &picketv1.Document{Id: "é", ExpiresAt: timestamppb.New(newYearsEve), SourceVersion: new(uint64(1<<64 - 1)), Chunks: []*picketv1.Chunk{{Text: "t"}}}
	utf16, err := unicode.UTF16(unicode.BigEndian, unicode.UseBOM).NewEncoder().String(clean)
	require.NoError(t, err)
	for _, text := range []string{clean, utf16, "\ufeff\r\n" + strings.TrimSpace(clean) + "\r\n \r\n", strings.Replace(clean, "2030-12-31T00:00:00Z", "31.12.2030", 1)} {
		requireDocs(t, JSONLines(write(t, t.TempDir(), "d.jsonl", text), Options{}), want)
	}
}

func TestJSONLinesErrors(t *testing.T) {
	for line, want := range map[string]string{
		`{"id": "a", "expires": "2030-01-01"}`:    `d.jsonl:2: unknown field "expires"`,
		`{"id": "a", "id": "b"}`:                  `d.jsonl:2: duplicate field "id"`,
		`{"id": "a", "expires_at": "01/02/2030"}`: "could be 2030-02-01 or 2030-01-02",
		`{"id": "a",`:        "d.jsonl:2: each line must be one whole JSON object",
		`[{"id": "a"}]`:      "found a JSON array",
		"{\"id\": \"\xe9\"}": "d.jsonl:2: the text is not UTF-8",
	} {
		_, err := readAll(JSONLines(write(t, t.TempDir(), "d.jsonl", "\n"+line), Options{}))
		require.ErrorContains(t, err, want)
	}
}

func TestDateSpellings(t *testing.T) {
	for _, spelling := range []string{
		"2030-12-31", "2030/12/31", "20301231", "31.12.2030", "12/31/2030", "31/12/2030", "31 Dec 2030", "31-dec-2030", "December 31, 2030",
		"2030-12-31 00:00:00.000", "2030-12-31 01:00+01:00", "12/31/2030 12:00 am", "Tue, 31 Dec 2030 00:00:00 GMT",
	} {
		at, err := dates.Parse(spelling, time.UTC)
		require.NoError(t, err)
		require.True(t, at.Equal(newYearsEve), "%s read as %v", spelling, at)
	}
	for _, spelling := range []string{"1/2/2030", "31/12/30", "47848", "2030-02-30", "2030-12-31 00:00 EST", "never"} {
		_, err := dates.Parse(spelling, time.UTC)
		require.ErrorContains(t, err, spelling)
	}
}

func TestFolderOfTexts(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "handbook")
	long := strings.TrimSpace(strings.Repeat("Flood is excluded. ", 10))
	write(t, dir, "home/water.MD", "\ufeff# Water #\r\n\r\n"+long+"\r\n\r\nShort.\r\n## Code\r\n```\r\n# no heading\r\n\r\n```\r\n")
	write(t, dir, "notes.txt", "# one\n\ntwo\n")
	write(t, dir, ".git/x.md", "hidden")
	picture := write(t, dir, "logo.png", "")
	files, others, err := new(Reader).Walk(dir)
	require.NoError(t, err)
	require.Equal(t, []string{picture}, others)
	requireDocs(t, Texts(files, Options{}),
		&picketv1.Document{Id: "handbook/home/water.MD", Title: "Water", Chunks: []*picketv1.Chunk{
			{Text: "# Water #\n\n" + long}, {Text: "Short."}, {Text: "## Code\n\n```\n# no heading\n\n```"},
		}},
		&picketv1.Document{Id: "handbook/notes.txt", Title: "notes", Chunks: []*picketv1.Chunk{{Text: "# one\n\ntwo"}}})
}

func TestLongParagraphsAreCutAtSentences(t *testing.T) {
	_, chunks := split(strings.Repeat("This is one sentence, of many. ", 200), false)
	require.Greater(t, len(chunks), 5)
	for _, chunk := range chunks {
		require.True(t, strings.HasPrefix(chunk, "This") && strings.HasSuffix(chunk, "many."), chunk)
	}
}

func FuzzChunksKeepAllTheText(f *testing.F) {
	for _, text := range []string{"", "# a\n#  \n## b\nc", strings.Repeat("洪", 900), strings.Repeat("# h\n", 900), "```\n\n", "# " + strings.Repeat("x ", 900)} {
		f.Add(text, true)
	}
	f.Fuzz(func(t *testing.T, text string, markdown bool) {
		if !utf8.ValidString(text) {
			t.Skip()
		}
		_, chunks := split(text, markdown)
		for _, chunk := range chunks {
			require.True(t, chunk != "" && utf8.ValidString(chunk) && len(chunk) <= 3*longChunk, "%q", chunk)
		}
		require.Equal(t, strings.Join(strings.Fields(text), ""), strings.Join(strings.Fields(strings.Join(chunks, "")), ""))
	})
}

type chunkRow struct {
	ID       string            `parquet:"id"`
	Position int32             `parquet:"chunk"`
	Title    string            `parquet:"Title,optional"`
	Text     string            `parquet:"text"`
	Vector   []float64         `parquet:"embedding,list"`
	Metadata map[string]string `parquet:"metadata"`
	Expires  *time.Time        `parquet:"expires_at,optional,timestamp(microsecond)"`
	Owner    string            `parquet:"owner"`
}

func writeParquet[T any](t *testing.T, rows ...T) string {
	path := filepath.Join(t.TempDir(), "d.parquet")
	require.NoError(t, parquet.WriteFile(path, rows, parquet.MaxRowsPerRowGroup(1)))
	return path
}

func TestParquet(t *testing.T) {
	metadata := map[string]string{"kind": "home", "year": ""}
	path := writeParquet(t,
		chunkRow{ID: "a", Title: "A", Text: "one", Vector: []float64{1, 0.5}, Metadata: metadata, Expires: &newYearsEve},
		chunkRow{ID: "a", Position: 1, Text: "two"},
		chunkRow{ID: "b", Text: "three"})
	requireDocs(t, Parquet(path, Options{IgnoredColumns: []string{"owner"}}),
		&picketv1.Document{Id: "a", Title: "A", Metadata: metadata, ExpiresAt: timestamppb.New(newYearsEve), Chunks: []*picketv1.Chunk{
			{Text: "one", Vector: []float32{1, 0.5}}, {Text: "two"},
		}},
		&picketv1.Document{Id: "b", Chunks: []*picketv1.Chunk{{Text: "three"}}})

	_, err := readAll(Parquet(path, Options{}))
	require.ErrorContains(t, err, `--ignore-column "owner"`)
}

func TestParquetMetadataAsAStruct(t *testing.T) {
	type structRow struct {
		ID       int64
		Metadata struct{ Kind, Year string }
	}
	row := structRow{ID: 17}
	row.Metadata.Kind, row.Metadata.Year = "home", "2030"
	requireDocs(t, Parquet(writeParquet(t, row), Options{}),
		&picketv1.Document{Id: "17", Metadata: map[string]string{"Kind": "home", "Year": "2030"}, Chunks: []*picketv1.Chunk{{}}})
}

func TestParquetErrors(t *testing.T) {
	type vectorAsText struct{ ID, Vector string }
	for want, path := range map[string]string{
		"d.parquet:2: document \"a\": chunk is 2 where 1 is due": writeParquet(t, chunkRow{ID: "a"}, chunkRow{ID: "a", Position: 2}),
		"d.parquet:2: document \"a\" has another title":          writeParquet(t, chunkRow{ID: "a"}, chunkRow{ID: "a", Position: 1, Expires: &newYearsEve}),
		"must hold lists of": writeParquet(t, vectorAsText{"a", "[1, 2]"}),
		"d.parquet: ":        write(t, t.TempDir(), "d.parquet", "PAR1 and then cut off"),
	} {
		_, err := readAll(Parquet(path, Options{IgnoredColumns: []string{"owner"}}))
		require.ErrorContains(t, err, want)
	}
}
