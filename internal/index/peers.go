package index

import (
	"time"

	"larkmoor.example/picket/internal/index/depot"
	"larkmoor.example/picket/internal/wire"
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

func toWire(slots []depot.Slot) []*wire.Slot {
	encoded := make([]*wire.Slot, len(slots))
	for i, slot := range slots {
		encoded[i] = &wire.Slot{Document: slot.Doc, Content: slot.ID}
	}
	return encoded
}

func fromWire(slot *wire.Slot) depot.Slot { return depot.Slot{Doc: slot.Document, ID: slot.Content} }
