package e2e

import (
	"net/http"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/base/header"
	"larkmoor.example/picket/internal/lab/rig"
)

// What a wide answer shares on its way, labels and the snapshot, must be in every result when it arrives.
func TestEveryResultOfAWideAnswerIsWhole(t *testing.T) {
	c, s := start(t, rig.Options{})
	var documents []*pb.Document
	for _, id := range each(8, "w%d") {
		documents = append(documents, with(doc(id, each(30, id+" clause %d")...), func(d *pb.Document) {
			d.Title, d.Metadata = "title of "+id, map[string]string{"id": id}
		}))
	}
	req := &pb.SearchRequest{User: "wim", Text: "clause", Limit: 200}
	found := s.search(req, s.share("wim", documents...)...)
	require.Len(t, found.GetResults(), 200)
	for _, r := range found.GetResults() {
		id := r.GetDocumentId()
		want := &pb.Result{
			DocumentId: id, Version: 1, Chunk: r.GetChunk(), Score: r.GetScore(), Text: each(30, id+" clause %d")[r.GetChunk()],
			Title: "title of " + id, Metadata: map[string]string{"id": id}, Snapshot: found.GetSnapshot(),
			Matches: []*pb.Match{{Start: 3, End: 9}},
		}
		require.True(t, proto.Equal(want, r), "%v", r)
	}

	key, err := c.AdminKey()
	require.NoError(t, err)
	for _, once := range []string{"", "1"} {
		ctx, call := connect.NewClientContext(s.ctx())
		call.RequestHeader().Set("Authorization", "Bearer "+key)
		call.RequestHeader().Set(header.SnapshotOnce, once)
		plain, err := picketv1connect.NewSearchServiceClient(http.DefaultClient, c.URL(0)).Search(ctx, req)
		require.NoError(t, err)
		require.NotEmpty(t, plain.GetSnapshot())
		require.Len(t, plain.GetResults(), 200)
		for _, r := range plain.GetResults() {
			require.Equal(t, map[string]string{"": plain.GetSnapshot()}[once], r.GetSnapshot())
		}
	}
}
