package validate

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// verdicts checks requests written in JSON against a part of their refusal, or "" if they are valid.
func verdicts[M any, P interface {
	*M
	proto.Message
}](t *testing.T, check func(P) error, cases map[string]string) {
	for body, want := range cases {
		req := P(new(M))
		require.NoError(t, protojson.Unmarshal([]byte(body), req))
		err := check(req)
		if want == "" {
			require.NoError(t, err, "%.200s", body)
			req.ProtoReflect().SetUnknown([]byte{0xf8, 0x07, 1})
			err, want = check(req), "doesn't know"
		}
		require.ErrorContains(t, err, want, "%.200s", body)
		require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err))
	}
}

func xs(n int) string { return strings.Repeat("x", n) }

func TestPermissionChange(t *testing.T) {
	add := func(object, relation, subject string) string {
		return fmt.Sprintf(`{"add": {"object": %q, "relation": %q, "subject": %q}}`, object, relation, subject)
	}
	verdicts(t, PermissionChange, map[string]string{
		add("group:a", "member", "group:a"):                  "",
		add("doc:a:b", "blocked", "user:"+xs(MaxID)):         "",
		add("doc:a", "viewer", "user:"+xs(MaxID+1)):          "513 bytes",
		add("doc:a", "viewer", "ana"):                        `"user:" or "group:"`,
		add("doc:", "viewer", "user:ana"):                    "empty",
		add("doc:a", "parent", "doc:b"):                      `"folder:"`,
		add("doc:a", "member", "user:ana"):                   `"group:"`,
		add("doc:a", "owner", "user:ana"):                    `"owner"`,
		`{}`:                                                 "set one of",
		`{"suspend": "user:a"}`:                              "",
		`{"resume": "group:a"}`:                              `"user:"`,
		`{"set_level": {"object": "doc:a", "level": 0}}`:     "",
		`{"set_level": {"object": "doc:a"}}`:                 "missing",
		`{"set_level": {"object": "user:a", "level": 256}}`:  "256",
		`{"set_level": {"object": "group:a", "level": 255}}`: "must begin",
	})
}

func TestDocument(t *testing.T) {
	doc := func(more string) string { return `{"id": "a", "chunks": [{"text": "t"}]` + more + `}` }
	verdicts(t, func(doc *picketv1.Document) error { return Document(doc, 64) }, map[string]string{
		doc(""):                       "",
		`{"chunks": [{"text": "t"}]}`: "id is empty",
		`{"id": "a"}`:                 "0 chunks",
		`{"id": "a", "chunks": [{}]}`: "chunks[0]: a chunk needs",
		`{"id": "a", "chunks": [{"vector": [1]}]}`:                          "1 dimensions",
		`{"id": "a", "chunks": [{"text": "` + xs(MaxChunkText+1) + `"}]}`:   "limit",
		doc(`, "title": "` + xs(MaxHeader) + `", "metadata": {"a": ""}`):    "title and metadata",
		doc(`, "expires_at": "2030-01-01T00:00:00Z", "never_expires":true`): "both",
	})
	late := &picketv1.Document{Id: "a", Chunks: []*picketv1.Chunk{{Text: "t"}}, ExpiresAt: &timestamppb.Timestamp{Seconds: 1 << 60}}
	require.ErrorContains(t, Document(late, 64), "years 1 to 9999")
}

func TestWrites(t *testing.T) {
	const doc = `{"id": "a", "chunks": [{"text": "t"}]}`
	verdicts(t, func(req *picketv1.PutDocumentsRequest) error { return PutDocuments(req, 64) }, map[string]string{
		`{"documents": [` + doc + `]}`:             "",
		`{"documents": [` + doc + `,` + doc + `]}`: `documents[1]: document "a" appears twice`,
		`{}`: "0 items",
		`{"documents": [` + doc + `], "request_id": "` + xs(MaxRequestID+1) + `"}`: "request_id",
	})
	verdicts(t, RetractDocuments, map[string]string{
		`{"retractions": [{"document_id": "a"}]}`:                                       "",
		`{"retractions": [{"document_id": "a", "chunks": [1]}]}`:                        "expected_version",
		`{"retractions": [{"document_id": "a", "chunks": [1], "expected_version": 1}]}`: "",
	})
	verdicts(t, SetExpiry, map[string]string{
		`{"document_ids": ["a"], "never_expires": true}`: "",
		`{"document_ids": ["a"]}`:                        "set one of",
		`{"document_ids": [""], "never_expires": true}`:  "document_ids[0]",
	})
}

func TestLongListsGetShortRefusals(t *testing.T) {
	changes := slices.Repeat([]*picketv1.PermissionChange{{}}, MaxItems+1)
	require.ErrorContains(t, WritePermissions(&picketv1.WritePermissionsRequest{Changes: changes}), "10001 items")
	require.ErrorContains(t, WritePermissions(&picketv1.WritePermissionsRequest{Changes: changes[1:]}), "and 9990 more")
}

func TestReads(t *testing.T) {
	verdicts(t, Search, map[string]string{
		`{"user": "a", "text": "t", "limit": 1000}`: "",
		`{"user": "a", "text": "t", "limit": 1001}`: "limit",
		`{"text": "t"}`: "user is empty",
		`{"user": "a"}`: "text, vector or both",
		`{"user": "a", "text": "t", "vector": [1]}`:                   "",
		`{"user": "a", "vector": [1], "mode": "SEARCH_MODE_KEYWORD"}`: "needs text",
		`{"user": "a", "text": "t", "mode": 9}`:                       "mode is 9",
		`{"user": "a", "text": "t", "min_similarity": "NaN"}`:         "from 0 to 1",
		`{"user": "a", "vector": [1], "min_similarity": 0.5}`:         "only for hybrid",
		`{"user": "a", "text": "` + xs(MaxQueryText+1) + `"}`:         "limit",
	})
	verdicts(t, GetDocument, map[string]string{
		`{"user": "a", "document_id": "d"}`: "",
		`{"user": "a"}`:                     "document_id",
		`{"user": "a", "document_id": "d", "at_least": [` + strings.Repeat(`"t",`, MaxTokens) + `"t"]}`: "65 items",
	})
}
