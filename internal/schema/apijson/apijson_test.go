package apijson

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

func TestMetadataMayBeWrittenWithItsTypes(t *testing.T) {
	var got, want picketv1.PutDocumentsRequest
	require.NoError(t, Unmarshal([]byte(`{"request_id": "r", "documents": [{"id": "a", "metadata": {
		"amount": 1200.50, "big": 18446744073709551617, "open": true, "line": "h\u00f6me", "none": null,
		"perils": ["flood", 9007199254740993], "empty": []},
		"chunks": [{"text": "t", "vector": [0.1], "metadata": {"page": 3}}, {"text": "u"}]}]}`), &got))
	require.NoError(t, protojson.Unmarshal([]byte(`{"request_id": "r", "documents": [{"id": "a", "metadata": {
		"amount": "1200.50", "big": "18446744073709551617", "open": "true", "line": "höme"},
		"metadata_lists": {"perils": ["flood", "9007199254740993"], "empty": []},
		"chunks": [{"text": "t", "vector": [0.1], "metadata": {"page": "3"}}, {"text": "u"}]}]}`), &want))
	require.True(t, proto.Equal(&want, &got), "got %v", &got)
}

func TestRefusalsNameTheirCause(t *testing.T) {
	for text, cause := range map[string]string{
		`{"metadata": {"a": {"b": 1}}}`:                        `metadata["a"]: a value must be`,
		`{"metadata": {"a": [[1]]}}`:                           `metadata["a"]: a value must be`,
		`{"metadata": {"a": [null]}}`:                          `metadata["a"]: a value must be`,
		`{"metadata": [1]}`:                                    "must be an object",
		`{"metadata": {"a": [1]}, "metadataLists": {"b": []}}`: "keep them in one",
		`{"chunks": [{}, {"metadata": {"a": [1]}}]}`:           `chunks[1]: metadata["a"] is a list`,
		`{"metadata": {"a": 1}, "chunks": [null]}`:             "chunks[0] is null",
		`{"metadata": {"a": 1}, "expires": 1}`:                 `unknown field "expires"`,
		`{"metadata": {"a": "1", "a": "2"}}`:                   "duplicate",
	} {
		require.ErrorContains(t, Unmarshal([]byte(text), &picketv1.Document{}), cause, text)
	}
	for text, cause := range map[string]string{
		`{"where": {"line": "home"}}`:                `where["line"] is "home", and must be a condition`,
		`{"where": {"n": {"above": 1}}}`:             `where["n"] is {"above": 1}, and must`,
		`{"where": "n>1"}`:                           "a condition for each key",
		`{"where": null, "within": null, "limt": 1}`: `unknown field "limt"`,
		`{"filter": {"n": {"gte": 1}}}`:              "belong in where",
		`{"within": {"folder": "claims"}}`:           `must be like {"folders"`,
	} {
		require.ErrorContains(t, Unmarshal([]byte(text), &picketv1.SearchRequest{}), cause, text)
	}
}

func TestPartsCountsWhatIsCostlyToDecode(t *testing.T) {
	parts := func(m proto.Message, before, after string) int {
		return Count([]byte(before+strings.Repeat("1,", 999)+"1"+after), m.ProtoReflect().Descriptor()).Parts
	}
	put := &picketv1.PutDocumentsRequest{}
	require.Equal(t, 3, parts(put, `{"documents": [{"chunks": [{"vector": [`, `]}]}]}`))
	require.Greater(t, parts(put, `{"documents": [{"\u006detadata": {"vector": [`, `]}}]}`), 1000)
	require.Greater(t, parts(put, `{"documents": [{"metadataLists": {"a": [`, ``), 1000)
	require.Greater(t, parts(put, `{"documents": [`, `]}`), 1000)
	require.Greater(t, parts(&picketv1.SearchRequest{}, `{"where": {"a": {"one_of": [`, `]}}}`), 1000)
}

func TestTextThatIsNoUnicodeIsNamed(t *testing.T) {
	for _, text := range []string{`thanks \ud83d`, `\ud83d and more`, `\udc4d`, "caf\xe9"} {
		body := `{"documents": [{"id": "a"}, {"id": "b", "chunks": [{"text": "` + text + `"}]}]}`
		require.ErrorContains(t, Unmarshal([]byte(body), &picketv1.PutDocumentsRequest{}), "documents[1].chunks[0].text is not Unicode")
	}
	require.NotContains(t, Unmarshal([]byte(`{"documents": [`), &picketv1.PutDocumentsRequest{}).Error(), "Unicode")
}

func TestANullInAPatchRemovesItsKey(t *testing.T) {
	var got picketv1.PatchDocumentsRequest
	require.NoError(t, Unmarshal([]byte(`{"patches": [
		{"metadata": {"status": "closed", "reserve": null, "a": null}, "metadata_lists": {"tags": null}, "remove": ["a"]}]}`), &got))
	require.Equal(t, []string{"a", "reserve", "tags"}, got.Patches[0].Remove)
	require.Equal(t, map[string]string{"status": "closed"}, got.Patches[0].Metadata)
}
