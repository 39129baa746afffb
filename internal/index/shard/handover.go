package shard

import (
	"slices"

	"larkmoor.example/picket/internal/index/access"
	"larkmoor.example/picket/internal/index/pace"
)

// A handover puts a merged segment in place of its inputs. Whatever takes time for each document is done outside
// the shard's mutex or in short turns, so that changes never wait for long:
//
//  1. watch has the inputs note which of their slots change.
//  2. prepare copies the slots and makes the index, with no lock.
//  3. install copies the slots that changed meanwhile, and publishes the segment.
//  4. readdress gives each document its new place. Until then, Shard.doc forwards the old one.
//
// The inputs' slots stay as they are, for searches of earlier views.
type handover struct {
	shard   *Shard
	merged  *segment
	inputs  []*segment
	origins []ranked // by slot of merged; noSlot where a peer's segment has a document that isn't live here
	// rest, if set, takes the inputs' documents that merged lacks, in the same steps.
	rest *handover

	order *access.Order
	slots [][]uint32 // by input and slot: the slot in merged
}

// A forwarding says which live slots of a segment that has been merged have gone to another, and where.
type forwarding struct {
	segment uint32
	slots   []uint32
}

// outputs returns the handover of each segment that is being put in place.
func (h *handover) outputs() []*handover {
	if h.rest == nil {
		return []*handover{h}
	}
	return []*handover{h, h.rest}
}

// doc returns what is known of a document. It needs s.mu.
func (s *Shard) doc(key docKey) doc {
	d := s.docs[key]
	for _, to := range s.forwarded[d.segment] {
		if slot := to.slots[d.slot]; slot != noSlot {
			d.place = place{to.segment, slot}
			break
		}
	}
	return d
}

// noSlot stands for a slot that was dead before the merge began, or that goes elsewhere.
const noSlot = ^uint32(0)

func (h *handover) run() {
	large := h.merged.Rows() >= h.shard.tuning.minorRows
	if large {
		h.shard.ordering.Lock()
	}
	h.watch()
	h.prepare()
	h.install()
	if large {
		h.shard.ordering.Unlock()
	}
	h.readdress()
}

func (h *handover) watch() {
	h.shard.mu.Lock()
	defer h.shard.mu.Unlock()
	h.order = h.shard.folders.Order
	for _, seg := range h.inputs {
		seg.touched = map[uint32]bool{}
	}
}

func (h *handover) prepare() {
	for _, output := range h.outputs() {
		output.copySlots()
		output.merged.index = h.shard.newIndex(output.merged, h.order)
	}
}

func (h *handover) copySlots() {
	for _, seg := range h.inputs {
		h.slots = append(h.slots, slices.Repeat([]uint32{noSlot}, len(seg.slots)))
	}
	var pace pace.Pacer
	for i, o := range h.origins {
		pace.Step(4)
		if o.slot == noSlot {
			continue
		}
		h.slots[o.input][o.slot] = uint32(i)
		old := &h.inputs[o.input].slots[o.slot]
		if st := old.state(); st.is(live) {
			h.merged.fill(uint32(i), o.key, st, old.expires.Load())
		}
	}
}

func (h *handover) install() {
	s := h.shard
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, output := range h.outputs() {
		s.adopt(output.merged)
		output.merged.busy = true
		for i, seg := range h.inputs {
			for at := range seg.touched {
				output.catchUp(&seg.slots[at], output.slots[i][at])
			}
			to := forwarding{output.merged.number, output.slots[i]}
			s.forwarded[seg.number] = append(s.forwarded[seg.number], to)
		}
	}
	for _, seg := range h.inputs {
		seg.liveDocs, seg.liveRows, seg.busy, seg.touched = 0, 0, false, nil
	}
	s.publish()
}

// catchUp copies a slot that changed after watch. It needs the shard's mutex.
func (h *handover) catchUp(old *slot, to uint32) {
	switch {
	case to == noSlot || !h.merged.slots[to].state().is(live):
	case !old.state().is(live):
		h.merged.kill(to)
	default:
		h.merged.slots[to].expires.Store(old.expires.Load())
		h.merged.slots[to].packed.Store(uint64(old.state()))
		h.shard.addToBacklog(h.merged, to)
	}
}

func (h *handover) readdress() {
	for _, output := range h.outputs() {
		output.readdressInTurns()
	}
	s := h.shard
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, seg := range h.inputs {
		delete(s.forwarded, seg.number)
	}
	for _, output := range h.outputs() {
		output.merged.busy = false
	}
	s.publish()
}

func (h *handover) readdressInTurns() {
	const documentsPerTurn = 1024
	s := h.shard
	for turn := range slices.Chunk(h.origins, documentsPerTurn) {
		s.mu.Lock()
		for _, o := range turn {
			if d := s.doc(o.key); d.segment == h.merged.number {
				s.docs[o.key] = d
			}
		}
		s.mu.Unlock()
		pace.Yield()
	}
}
