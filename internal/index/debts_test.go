package index

import (
	"log/slog"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/index/blobstore"
	"larkmoor.example/picket/internal/index/segment/segcopy"
	"larkmoor.example/picket/internal/index/shard"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/embed"
)

// A put hangs in its sync, where no sweep sees it. Its text may be the purged document's, under any name.
func TestAReceiptWaitsForAPutThatHangs(t *testing.T) {
	log, hung, resume := slog.New(slog.DiscardHandler), make(chan struct{}), make(chan struct{})
	var hasHung atomic.Bool
	blobs, err := blobstore.Open(t.TempDir(), blobstore.Options{Log: log, Sync: func(*os.File) error {
		if !hasHung.Swap(true) {
			close(hung)
			select {
			case <-resume:
			case <-t.Context().Done():
			}
		}
		return nil
	}})
	require.NoError(t, err)
	t.Cleanup(blobs.Close)
	n := &node{blobs: blobs}
	n.exchange.Store(&segcopy.Exchange{})
	r := &replica{shard: shard.Open(t.TempDir(), embed.Space{Dimensions: 8}, nil, log)}
	defer r.shard.Close()
	r.shard.Settle()
	n.setView(&view{replica: r, serving: true})
	ask := func(doc string) *wire.RemainsResponse {
		resp, err := n.remains(t.Context(), &wire.RemainsRequest{Documents: []string{doc}})
		require.NoError(t, err)
		return resp
	}
	sweep := func() {
		r.shard.Erase()
		r.unnamed.beginSweep()
		r.unnamed.endSweep()
	}

	ended := make(chan error, 1)
	blob := content.NewSealer([]byte("secret")).Encode(1, &picketv1.Document{Id: "claim", Chunks: []*picketv1.Chunk{{Text: "text"}}})
	go func() { ended <- n.putBlobs(blobstore.Tag{}, []content.Blob{blob}) }()
	<-hung
	for range 3 {
		require.True(t, ask("claim").Content)
		require.True(t, ask("other").Content)
		sweep()
	}
	close(resume)
	require.NoError(t, <-ended)
	require.True(t, ask("other").Content, "no sweep has seen the put yet")
	require.Eventually(t, func() bool { sweep(); return ask("other").Erased }, time.Minute, time.Millisecond)
	require.True(t, ask("claim").Content)
	require.NotEmpty(t, n.faults(shard.Stats{EraseFailure: "input/output error"}))
}
