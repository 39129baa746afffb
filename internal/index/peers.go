package index

import (
	"context"
	"time"

	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/index/blobstore"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/wire"
)

// holdings is one node's answer. held is nil if it gave none.
type holdings struct {
	name string
	held []bool
}

// askHolds sends one answer for each name, in the order that they come.
func (n *node) askHolds(names []string, req *wire.HoldsRequest, timeout time.Duration) <-chan holdings {
	answers := make(chan holdings, len(names))
	body, _ := req.MarshalVT() // it never fails
	for _, name := range names {
		n.peers.To(name).Go(wire.MethodHolds, body, timeout, func(reply []byte, err error) {
			var resp wire.HoldsResponse
			if err != nil || resp.UnmarshalVT(reply) != nil || len(resp.Held) != len(req.Slots) {
				resp.Held = nil
			}
			answers <- holdings{name, resp.Held}
		})
	}
	return answers
}

func (r *replica) call(peer string, m wire.Method, req, resp transport.Message, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(r.ctx, timeout)
	defer cancel()
	return r.peers.To(peer).Call(ctx, m, req, resp)
}

// copyFrom brings blobs from a peer into the blob store, as far as it can. Each call to the peer gets the timeout.
func (r *replica) copyFrom(peer string, slots []*wire.Slot, tag blobstore.Tag, timeout time.Duration) {
	for len(slots) > 0 {
		var resp wire.FetchResponse
		err := r.call(peer, wire.MethodCopy, &wire.CopyRequest{Slots: slots}, &resp, timeout)
		if err != nil || len(resp.Items) == 0 || len(resp.Items) > len(slots) {
			return
		}
		var blobs []content.Blob
		var copied []blobstore.Slot
		for i, item := range resp.Items {
			if blob, err := content.Parse(item); err == nil && blobstore.SlotOf(blob.Key()) == fromWire(slots[i]) {
				blobs, copied = append(blobs, blob), append(copied, fromWire(slots[i]))
			}
		}
		if r.putBlobs(tag, blobs) != nil {
			return // the blob store's Stats say why
		}
		r.metrics.fetched.Add(float64(len(blobs)))
		r.arrive(copied)
		r.paceRefill(r.ctx, resp.SizeVT())
		slots = slots[len(resp.Items):]
	}
}

func toWire(slots []blobstore.Slot) []*wire.Slot {
	encoded := make([]*wire.Slot, len(slots))
	for i, slot := range slots {
		encoded[i] = &wire.Slot{Document: slot.Doc, Content: slot.ID}
	}
	return encoded
}

func fromWire(slot *wire.Slot) blobstore.Slot {
	return blobstore.Slot{Doc: slot.Document, ID: slot.Content}
}
