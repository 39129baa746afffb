package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/wire"
)

// Two versions of a document and a put that failed are all held up on their way to one replica, until after its receipt.
func TestPurgedContentThatArrivesLateIsRefused(t *testing.T) {
	w := newWorld(t)
	late := shard0[1]
	version := func(id uint64) content.Blob {
		return sealer.Encode(id, &picketv1.Document{Id: "a", Chunks: []*picketv1.Chunk{{Text: "text of a", Vector: w.vector()}}})
	}
	first, second, failed := version(1), version(2), version(3)
	w.advanceEpoch(1)
	for _, blob := range []content.Blob{first, second} {
		w.send(blob, shard0[0])
		w.commit(blob.Key(), 0, false)
		w.caughtUp(shard0...)
	}
	purge := &wire.RemainsRequest{Documents: []string{"a"}, Revision: w.commit(second.Key(), 0, true)}
	w.advanceEpoch(2)
	w.eventually(func() bool {
		var resp wire.RemainsResponse
		if err := w.peers[late].Call(t.Context(), wire.MethodRemains, purge, &resp); err == nil && resp.Content {
			w.advanceEpoch(1)
		}
		return resp.Erased
	})

	point, _ := w.versions.Fence(t.Context())
	for _, req := range []*wire.StageRequest{
		{Blobs: [][]byte{first}}, {Blobs: [][]byte{second}}, {Epoch: 1, Blobs: [][]byte{failed}},
	} {
		req.History = point.History
		require.ErrorContains(t, w.peers[late].Call(t.Context(), wire.MethodStage, req, &wire.Empty{}), "purged")
	}
	require.False(t, w.onDisk(late, "text of a"))
	w.put("a", shard0...)
	w.requireFinds(shard0, "a")
}
