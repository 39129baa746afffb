package e2e

import (
	"bytes"
	"compress/gzip"
	"net/http"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "larkmoor.example/picket/gen/picket/v1"
	api "larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

func TestOddAndOversizedRequests(t *testing.T) {
	c, s := start(t, rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1, Gateways: 1}})
	key, err := c.AdminKey()
	require.NoError(t, err)
	b := newBrowser(t, c, true)
	s.sees("ana", "d", true, s.share("ana", doc("d", "flood exclusion"))...)
	for name, protocol := range map[string]connect.ClientOption{"Connect": connect.WithClientOptions(), "gRPC": connect.WithGRPC(), "gRPC-Web": connect.WithGRPCWeb()} {
		t.Run(name, func(t *testing.T) { testBodies(t, b, key, protocol) })
	}
	t.Run("damaged gzip", func(t *testing.T) { testDamagedGzip(t, b, key) })
	t.Run("a retraction for each chunk", func(t *testing.T) { testManyRetractionsOfOneDocument(t, s.in(t)) })
	t.Run("a large answer", func(t *testing.T) { testALargeAnswer(t, s.in(t)) })
}

// rawCodec sends a body as it is. The details of a gRPC error are decoded as usual.
type rawCodec struct{ name string }

func (c rawCodec) Name() string { return c.name }

func (rawCodec) Marshal(v any) ([]byte, error) { return []byte(*v.(*string)), nil }

func (rawCodec) Unmarshal(data []byte, v any) error {
	if m, ok := v.(proto.Message); ok {
		return proto.Unmarshal(data, m)
	}
	*v.(*string) = string(data)
	return nil
}

func testBodies(t *testing.T, b browser, key string, protocol connect.ClientOption) {
	call := func(path, codec, body string, options ...connect.ClientOption) (string, error) {
		req := connect.NewRequest(&body)
		req.Header().Set("Authorization", "Bearer "+key)
		resp, err := connect.NewClient[string, string](b.Client, b.url+path, append(options, protocol, connect.WithCodec(rawCodec{codec}))...).CallUnary(t.Context(), req)
		if err != nil {
			return "", err
		}
		return *resp.Msg, nil
	}
	invalid := func(named, path, codec, body string, options ...connect.ClientOption) {
		t.Helper()
		_, err := call(path, codec, body, options...)
		refused(t, err, connect.CodeInvalidArgument, named)
		require.Less(t, len(err.Error()), 1000)
	}
	const put = api.DocumentServicePutDocumentsProcedure
	answer, err := call(searchPath, "json", `{"user": "ana", "text": "flood"}`, connect.WithSendGzip())
	require.NoError(t, err)
	require.Contains(t, answer, "flood exclusion")
	invalid("requireCompleet", searchPath, "json", `{"requireCompleet": true}`)
	invalid("unknown field", searchPath, "json", `{"`+strings.Repeat("x", 1<<20)+`": 1}`)
	invalid("UTF-8", searchPath, "json", "{\"user\": \"\xff\"}")
	invalid("can't be parsed", api.CredentialServiceSetSignInProcedure, "json", `{`)
	invalid("64 MiB", searchPath, "json", strings.Repeat(" ", 64<<20+1), connect.WithSendGzip())
	invalid("documents has too many", put, "json", `{"documents": [`+strings.Repeat("{},", 2_000_000)+`{}]}`, connect.WithSendGzip())
	invalid("documents has too many", put, "proto", strings.Repeat("\x0a\x00", 2_000_001))
	invalid("items in all", put, "json", `{"documents": [{"chunks": [`+strings.Repeat("{},", 2_000_000)+`{}]}]}`, connect.WithSendGzip())
	chunks, err := proto.Marshal(&pb.PutDocumentsRequest{Documents: []*pb.Document{{Chunks: slices.Repeat([]*pb.Chunk{{}}, 2_000_001)}}})
	require.NoError(t, err)
	invalid("items in all", put, "proto", string(chunks))
}

func testDamagedGzip(t *testing.T, b browser, key string) {
	var whole bytes.Buffer
	w := gzip.NewWriter(&whole)
	_, _ = w.Write([]byte(`{"user": "ana", "text": "flood"}`))
	require.NoError(t, w.Close())
	for _, body := range []string{"not gzip at all", whole.String()[:whole.Len()-3]} {
		req, err := http.NewRequestWithContext(t.Context(), http.MethodPost, b.url+searchPath, strings.NewReader(body))
		require.NoError(t, err)
		req.Header = http.Header{"Authorization": {"Bearer " + key}, "Content-Type": {"application/json"}, "Content-Encoding": {"gzip"}}
		resp, err := b.Do(req)
		require.NoError(t, err)
		require.NoError(t, resp.Body.Close())
		require.Equal(t, []any{http.StatusBadRequest, "BAD_REQUEST"}, []any{resp.StatusCode, resp.Header.Get("Picket-Reason")})
	}
}

// Saved one by one, these would make a change of over 300 MB, which no gateway could follow.
func testManyRetractionsOfOneDocument(t *testing.T, s session) {
	const chunks = 29_998
	tokens := s.share("rita", doc("long", each(chunks, "clause %d")...))
	req := &pb.RetractDocumentsRequest{}
	for first := uint32(1); first < chunks; first += 3 {
		req.Retractions = append(req.Retractions, &pb.Retraction{DocumentId: "long", ExpectedVersion: new(uint64(1)), Chunks: []uint32{first + 2, first, first + 1}})
	}
	_, err := s.RetractDocuments(s.ctx(), req)
	require.NoError(t, err)
	require.Equal(t, []string{"clause 0"}, s.texts("rita", tokens...))
}

func testALargeAnswer(t *testing.T, s session) {
	var tokens []string
	for _, id := range []string{"big1", "big2"} {
		large := doc(id, slices.Repeat([]string{strings.Repeat("x", 1<<20)}, 35)...)
		for _, chunk := range large.Chunks {
			chunk.Vector = randomVector(seeded(1))
		}
		tokens = s.share("bea", large)
	}
	require.Len(t, s.search(&pb.SearchRequest{User: "bea", Text: "anything", Mode: byVector, Limit: 20}, tokens...).GetResults(), 20)
	_, err := s.Search(s.ctx(), everything("bea"))
	refused(t, err, connect.CodeInvalidArgument, "lower limit")
	require.Len(t, s.get("bea", "big1").GetDocument().GetChunks(), 35)
}
