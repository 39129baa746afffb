package source

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

func TestAMoveIsReadFromJSONLinesAndParquet(t *testing.T) {
	type listRow struct {
		ID   string     `parquet:"id"`
		Text string     `parquet:"text"`
		From []string   `parquet:"moved_from,list"`
		At   *time.Time `parquet:"moved_at,optional,timestamp(microsecond)"`
	}
	type flatRow struct {
		ID   string `parquet:"id"`
		Text string `parquet:"text"`
		From string `parquet:"moved_from"`
		At   string `parquet:"moved_at"`
	}
	chunks := []*picketv1.Chunk{{Text: "t"}}
	moved := &picketv1.Document{Id: "b", MovedFrom: []string{"a"}, MovedAt: timestamppb.New(newYearsEve), Chunks: chunks}
	plain := &picketv1.Document{Id: "c", Chunks: chunks}
	lines := `{"id": "b", "moved_from": ["a"], "moved_at": "31 Dec 2030", "expires_at": "", "chunks": [{"text": "t"}]}
{"id": "c", "movedAt": "", "chunks": [{"text": "t"}]}`
	requireDocs(t, JSONLines(write(t, t.TempDir(), "d.jsonl", lines), Options{}), moved, plain)
	requireDocs(t, Parquet(writeParquet(t, flatRow{"b", "t", "a", "2030-12-31"}, flatRow{"c", "t", "", ""}), Options{}), moved, plain)
	moved.MovedFrom = []string{"a", "z"}
	requireDocs(t, Parquet(writeParquet(t, listRow{"b", "t", moved.MovedFrom, &newYearsEve}, listRow{"c", "t", nil, nil}), Options{}), moved, plain)

	_, err := readAll(Parquet(writeParquet(t, flatRow{"b", "t", "a", ""}, flatRow{"b", "t", "z", ""}), Options{}))
	require.ErrorContains(t, err, "than in its first row")
	_, err = readAll(JSONLines(write(t, t.TempDir(), "d.jsonl", `{"id": "b", "moved_at": "soon"}`), Options{}))
	require.ErrorContains(t, err, `moved_at "soon" is not a date`)
}
