package index

import (
	"context"
	"slices"

	"larkmoor.example/picket/internal/index/blobstore"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// Only a retraction has a chunk erased. So a blank chunk that its document's record doesn't list shows that the
// version store has lost a retraction, and picket release makes that retraction again.

// erased lists the blank chunks of the blobs that are older than a history of the version store.
func (n *node) erased(ctx context.Context, req *wire.ErasedRequest) (*wire.ErasedResponse, error) {
	resp := &wire.ErasedResponse{}
	n.blobs.Each(keys.Through(keys.Partitions-1), func(page []blobstore.Held) {
		for _, held := range page {
			if held.Tag.History == req.History || ctx.Err() != nil {
				continue
			}
			if blob, ok := n.blobs.ReadBlanked(held.Slot); ok {
				key := blob.Key()
				found := &wire.ErasedResponse_Blob{Document: key.Doc, Content: key.ID, Chunks: blob.Blanks()}
				resp.Blobs = append(resp.Blobs, found)
			}
		}
	})
	return resp, ctx.Err()
}

// findLostRetractions looks once, since a new history begins a new replica.
func (r *replica) findLostRetractions() {
	if !r.awaitView(func(v *view) bool { return v.serving }) {
		return
	}
	found, err := r.erased(r.ctx, &wire.ErasedRequest{History: r.view.Load().applied.GetHistory()})
	if err != nil { // the replica has ended
		return
	}
	r.change(func() error {
		r.unretracted = found.Blobs
		return nil
	})
}

// countLostRetractions forgets the blobs that have been retracted or superseded since they were found. It needs r.mu.
func (r *replica) countLostRetractions() int {
	r.unretracted = slices.DeleteFunc(r.unretracted, func(blob *wire.ErasedResponse_Blob) bool {
		slot := blobstore.SlotOf(content.Key{Doc: blob.Document, ID: blob.Content})
		return !r.documents.holds(slot) || keys.RetractsAll(r.documents.partlyRetracted[slot], blob.Chunks)
	})
	return len(r.unretracted)
}
