package index

import (
	"context"
	"slices"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/index/blobstore"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

const (
	// standInEvery is how often a replica compares the content that it keeps for other shards with its peers'.
	standInEvery = 5 * time.Second
	// listPartitions is how many partitions one call lists.
	listPartitions = 128
)

// repairStandIns keeps this replica's copies of content that its shard holds for another, until every voter of
// the owner has it. The replica follows no record of such content, so it learns of it from its own shard's voters.
// A serving copy keeps none.
func (r *replica) repairStandIns() {
	if r.Node.Copy || !r.awaitView(func(v *view) bool { return v.serving }) {
		return
	}
	for going := true; going; {
		config, lacking := r.Cluster.Config(), map[blobstore.Slot]bool{}
		for _, peer := range config.Voters(r.Node.Shard) {
			if peer.Name != r.Node.Name {
				r.repairFrom(peer.Name, lacking)
			}
		}
		going = r.change(func() error {
			r.standInsChecked, r.standInsLacking = true, 0
			for slot := range lacking {
				if !r.blobs.Has(slot) {
					r.standInsLacking++
				}
			}
			return nil
		}) && clock.Sleep(r.ctx, min(standInEvery, config.Settings.StagingEpoch))
	}
}

// repairFrom copies what one peer keeps for other shards, and adds to lacking what it finds that it should have.
func (r *replica) repairFrom(peer string, lacking map[blobstore.Slot]bool) {
	for partitions := range slices.Chunk(r.otherPartitions(), listPartitions) {
		var listed wire.ListResponse
		req := &wire.ListRequest{Partitions: keys.NewSet(partitions...)}
		if r.call(peer, wire.MethodList, req, &listed, copyTimeout) != nil {
			return
		}
		for slots := range slices.Chunk(r.atRisk(listed.Slots), consultSize) {
			wanted, now, err := r.committed(peer, slots)
			if err != nil {
				return
			}
			for _, w := range wanted {
				lacking[fromWire(w)] = true
			}
			r.copyFrom(peer, wanted, now, longestCopy)
		}
	}
}

func (r *replica) otherPartitions() (partitions []keys.Bucket) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for b := range keys.Bucket(keys.Partitions) {
		if !r.assigned(b) {
			partitions = append(partitions, b)
		}
	}
	return partitions
}

// atRisk returns those of the blobs that both this node and some voter of their owner lack.
func (r *replica) atRisk(slots []*wire.Slot) (risked []*wire.Slot) {
	placement, byOwner := r.view.Load().placement, map[uint32][]*wire.Slot{}
	if placement == nil {
		return nil
	}
	for _, encoded := range slots {
		if slot := fromWire(encoded); !r.blobs.Has(slot) {
			owner := placement.Owner[slot.Partition()]
			byOwner[owner] = append(byOwner[owner], encoded)
		}
	}
	for owner, owned := range byOwner {
		for i, safe := range r.heldByAll(owner, &wire.HoldsRequest{Slots: owned}, holdsTimeout) {
			if !safe {
				risked = append(risked, owned[i])
			}
		}
	}
	return risked
}

// committed returns those of a peer's blobs that are live, each with the chunks to leave out, and a tag for copies.
func (r *replica) committed(peer string, slots []*wire.Slot) (live []*wire.Slot, now blobstore.Tag, err error) {
	var holds wire.HoldsResponse
	req := &wire.HoldsRequest{Slots: slots, Names: true}
	if err := r.call(peer, wire.MethodHolds, req, &holds, copyTimeout); err != nil {
		return nil, now, err
	}
	docs := holds.Documents[:min(len(holds.Documents), len(slots))]
	read, err := r.consult(docs, 0)
	if err != nil {
		return nil, now, err
	}
	for i, doc := range docs {
		slot, version := fromWire(slots[i]), read.versions[doc]
		if version.GetContent() == slot.ID && !erasable(blobstore.Held{Slot: slot}, version, read.now).whole {
			live = append(live, &wire.Slot{Document: slot.Doc, Content: slot.ID, Blank: leftOutOfCopies(version)})
		}
	}
	return live, read.now, nil
}

// list tells a peer which blobs of some partitions are here.
func (n *node) list(_ context.Context, req *wire.ListRequest) (*wire.ListResponse, error) {
	var slots []blobstore.Slot
	var histories []uint64
	n.blobs.Each(req.Partitions, func(page []blobstore.Held) {
		for _, held := range page {
			if slots = append(slots, held.Slot); req.Histories {
				histories = append(histories, held.Tag.History)
			}
		}
	})
	return &wire.ListResponse{Slots: toWire(slots), Histories: histories}, nil
}
