package display

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

func TestSafe(t *testing.T) {
	require.Equal(t, "a b \ufffd[2J\ufffd\ufffd\ufffd 保险 é", Safe("a\r\n\tb \x1b[2J\u009b\u202e\xff 保险 é "))
}

func TestResultsAlignAndWrap(t *testing.T) {
	var out strings.Builder
	require.NoError(t, Results(&out, &picketv1.SearchResponse{Partial: true, Results: []*picketv1.Result{
		{DocumentId: "保险", Version: 2, Score: 0.5, Title: "Title\nline", Text: strings.Repeat("word ", 20)},
	}}))
	note, table, _ := strings.Cut(out.String(), "\n")
	require.Contains(t, note, "Partial")
	margin := strings.Repeat(" ", 33)
	require.Equal(t, "SCORE  DOCUMENT  VERSION  CHUNK  TEXT\n0.500  保险      2        0      [Title line]\n"+
		margin+strings.Repeat("word ", 16)+"word\n"+margin+"word word word\n", table)
}

func TestCommand(t *testing.T) {
	require.Equal(t, `bin/picket --dir 'it'\''s $HOME' doc:a ''`, Command("bin/picket", "--dir", "it's $HOME", "doc:a", ""))
}

func TestJSONEscapesWhatSteersATerminal(t *testing.T) {
	const hostile = "保险 \\\u009b2J\x7f\x1b\u202e\u2066\u061c\u0085"
	for _, value := range []any{&picketv1.Result{Text: hostile}, map[string]string{"text": hostile}} {
		var out bytes.Buffer
		require.NoError(t, JSON(&out, value))
		require.Equal(t, out.String(), SafeLines(out.String()))
		require.Contains(t, out.String(), "保险")
		var read struct{ Text string }
		require.NoError(t, json.Unmarshal(out.Bytes(), &read))
		require.Equal(t, hostile, read.Text)
	}
}
