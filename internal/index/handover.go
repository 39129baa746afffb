package index

import (
	"time"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/index/blobstore"
	"larkmoor.example/picket/internal/schema/wire"
)

const vouchTimeout = 30 * time.Second

// handOver drops live content that its owner's voters all vouch for.
//
// They vouch under one generation of the placement, and this node drops only
// while that generation is its own. An owner drops nothing, so each of them can
// lose its copy this way only under a later generation, on the word of that
// generation's owner. The latest owner to have vouched therefore still has it.
func (r *replica) handOver(named []blobstore.Held) {
	v := r.view.Load()
	if v.placement == nil {
		return
	}
	byOwner := map[uint32][]blobstore.Held{}
	for _, held := range named {
		if owner := v.placement.Owner[held.Slot.Partition()]; owner != uint32(r.Node.Shard) {
			byOwner[owner] = append(byOwner[owner], held)
		}
	}
	vouch := &wire.HoldsRequest_Vouch{History: v.applied.History, Generation: v.placement.Generation}
	for owner, blobs := range byOwner {
		slots := make([]blobstore.Slot, len(blobs))
		for i, held := range blobs {
			slots[i] = held.Slot
		}
		vouched := r.heldByAll(owner, &wire.HoldsRequest{Slots: toWire(slots), Vouch: vouch}, vouchTimeout)
		r.change(func() error {
			for i, held := range blobs {
				forgotten := r.partitions[held.Slot.Partition()].off()
				if vouched[i] && forgotten && r.placement.Generation == vouch.Generation {
					r.drop(held)
				}
			}
			return nil
		})
	}
}

// heldByAll reports for each slot of a request whether every voter of a shard says that it has the blob.
func (r *replica) heldByAll(shard uint32, req *wire.HoldsRequest, timeout time.Duration) []bool {
	voters := cluster.Names(r.Cluster.Config().Voters(int(shard)))
	votes, all := make([]int, len(req.Slots)), make([]bool, len(req.Slots))
	answers := r.askHolds(voters, req, timeout)
	for range voters {
		select {
		case <-r.ctx.Done():
			return all
		case answer := <-answers:
			for i, held := range answer.held {
				if held {
					votes[i]++
				}
				all[i] = votes[i] == len(voters)
			}
		}
	}
	return all
}
