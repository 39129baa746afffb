package source

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/dates"
)

// idIn reads one column of testdata/ids.parquet as the id.
func idIn(t *testing.T, name string) (string, error) {
	file, err := os.Open("testdata/ids.parquet")
	require.NoError(t, err)
	defer file.Close()
	table, err := openParquet(file)
	require.NoError(t, err)
	rows := make([]parquet.Row, 1)
	_, _ = table.RowGroups()[0].Rows().ReadRows(rows) // its only row comes with io.EOF
	columns := make([]column, len(table.Schema().Columns()))
	for i, path := range table.Schema().Columns() {
		if path[0] == name {
			leaf, _ := table.Schema().Lookup(path...)
			leaf.Path = path
			if columns[i], _ = columnFor("id", leaf, nil); columns[i] == nil {
				return "", os.ErrInvalid
			}
		}
	}
	r, err := readRow(columns, rows[0])
	return r.doc.GetId(), err
}

func TestEveryTypeGivesTheExactIDOrNone(t *testing.T) {
	for column, want := range map[string]string{
		"uint32": "3000000000", "uint64": "18446744073709551615", "int8": "-128",
		"decimal32": "1040", "decimal64": "1040", "decimal128": "-123456789012345678901234.05",
		"uuid": "123e4567-e89b-12d3-a456-426614174000", "date": "2030-12-31", "whole": "1042", "fixed": "ab-1",
	} {
		id, err := idIn(t, column)
		require.NoError(t, err, column)
		require.Equal(t, want, id, column)
	}
	for _, column := range []string{"rounded", "timestamp", "struct"} {
		_, err := idIn(t, column)
		require.Error(t, err, column)
	}
}

func TestValidParquetFilesAreRead(t *testing.T) {
	withVector := func(id string, vector []float32) *picketv1.Document {
		return &picketv1.Document{Id: id, Chunks: []*picketv1.Chunk{{Vector: vector}}}
	}
	requireDocs(t, Parquet("testdata/nulls.parquet", Options{}), withVector("a", nil))
	requireDocs(t, Parquet("testdata/v2-dictionary.parquet", Options{}),
		withVector("a", nil), withVector("b", slices.Repeat([]float32{1}, 64)), withVector("c", nil))
	docs, err := readAll(Parquet("testdata/empty-row-group.parquet", Options{}))
	require.NoError(t, err)
	require.Len(t, docs, 150)
}

func TestLocalTimestampsNeedAZone(t *testing.T) {
	berlin, err := dates.ParseZone("Europe/Berlin")
	require.NoError(t, err)
	for _, path := range []string{"testdata/local-time.parquet", "testdata/int96.parquet"} {
		_, err := readAll(Parquet(path, Options{}))
		require.ErrorContains(t, err, "--zone")
		requireDocs(t, Parquet(path, Options{Zone: berlin}), &picketv1.Document{
			Id: "a", ExpiresAt: timestamppb.New(newYearsEve.Add(16 * time.Hour)), Chunks: []*picketv1.Chunk{{}},
		})
	}
}

// Without checksums a flipped bit may change an id unseen, but it must not lose a document, or lose or delay an expiry.
func TestNoFlippedBitLosesADocumentOrAnExpiry(t *testing.T) {
	whole, err := os.ReadFile("testdata/empty-row-group.parquet")
	require.NoError(t, err)
	want, err := readAll(Parquet("testdata/empty-row-group.parquet", Options{}))
	require.NoError(t, err)
	expiries := func(docs []*picketv1.Document) (all []int64) {
		for _, doc := range docs {
			for range doc.Chunks {
				all = append(all, doc.ExpiresAt.GetSeconds())
			}
		}
		return all
	}
	path := filepath.Join(t.TempDir(), "d.parquet")
	for bit := 0; bit < 8*len(whole); bit += 3 {
		damaged := slices.Clone(whole)
		damaged[bit/8] ^= 1 << (bit % 8)
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		if got, err := readAll(Parquet(path, Options{})); err == nil {
			require.Equal(t, expiries(want), expiries(got), "bit %d", bit)
		} else {
			require.True(t, strings.HasPrefix(err.Error(), path), err)
		}
	}
}

func TestHalfPrecisionVectorsAreRead(t *testing.T) {
	docs, err := readAll(Parquet("testdata/float16.parquet", Options{}))
	require.NoError(t, err)
	require.Equal(t, slices.Repeat([]float32{1, -2.5, 65504, 0x1p-24}, 16), docs[0].Chunks[0].Vector)
}

func TestDuckDBsWideDeltasAreRead(t *testing.T) {
	// COPY (SELECT (i * 2654435761 % 4294967296)::UINTEGER id, (CASE WHEN i % 7 > 0 THEN 4294967295 - i END)::UINTEGER
	// source_version, 'x' AS text FROM range(300) t(i)) TO 'wide-deltas.parquet' (PARQUET_VERSION v2)
	docs, err := readAll(Parquet("testdata/wide-deltas.parquet", Options{}))
	require.NoError(t, err)
	require.Len(t, docs, 300)
	for i, doc := range docs {
		require.Equal(t, fmt.Sprint(uint32(i)*2654435761), doc.GetId())
		if i%7 == 0 {
			require.Nil(t, doc.SourceVersion)
		} else {
			require.Equal(t, math.MaxUint32-uint64(i), doc.GetSourceVersion())
		}
	}
}

func TestDeltasThatWrapAroundAreRead(t *testing.T) {
	type claim struct {
		ID      int32  `parquet:"id,delta"`
		Version uint32 `parquet:"source_version,delta"`
		Chunk   int32  `parquet:"chunk,plain"`
		Text    string `parquet:"text"`
	}
	random, claims := rand.New(rand.NewPCG(1, 2)), make([]claim, 2000)
	for i := range claims {
		claims[i] = claim{ID: int32(random.Uint32()), Version: random.Uint32(), Text: "x"}
	}
	path := filepath.Join(t.TempDir(), "claims.parquet")
	require.NoError(t, parquet.WriteFile(path, claims, parquet.MaxRowsPerRowGroup(300)))
	docs, err := readAll(Parquet(path, Options{}))
	require.NoError(t, err)
	require.Len(t, docs, len(claims))
	for i, doc := range docs {
		require.Equal(t, fmt.Sprint(claims[i].ID), doc.GetId())
		require.Equal(t, uint64(claims[i].Version), doc.GetSourceVersion())
	}
}

func TestSparksTimestampsAreInUTCWhateverTheZone(t *testing.T) {
	docs, err := readAll(Parquet("testdata/spark.parquet", Options{Zone: time.FixedZone("", -5*3600)}))
	require.NoError(t, err)
	require.Equal(t, "2050-01-01T05:00:00Z", docs[0].ExpiresAt.AsTime().Format(time.RFC3339))
}

func TestALongNoteUnderAHeadingForAnEndCannotBeIgnored(t *testing.T) {
	type noted struct{ ID, ValidUntil string }
	path := writeParquet(t, noted{"a", "2020-12-31, after which legal says that this offer must not be shown to staff"})
	_, err := readAll(Parquet(path, Options{IgnoredColumns: []string{"ValidUntil"}}))
	require.ErrorContains(t, err, "may say when this document ends")
}
