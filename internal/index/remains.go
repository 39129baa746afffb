package index

import (
	"context"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"

	"larkmoor.example/picket/internal/index/blobstore"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// mostPurges bounds what a node remembers. One that it has forgotten only takes longer to confirm.
const mostPurges = 1 << 18

// purges follows the purges that gateways ask about. It erases nothing itself: it only has the sweeps come sooner.
type purges struct {
	mu      sync.Mutex
	waiting map[purge]*purgeWait
}

// A purgeWait is what must happen on this node before it calls a purge done.
type purgeWait struct {
	// put is the last to begin before the node had applied the purge.
	put int64
	// sweep is the first to begin after the puts up to that one had ended, or 0 until they have. All the unnamed content that
	// it finds must go.
	sweep int64
	// erasure is the count of the shard's erasures that ends the wait, or 0 while there is content.
	erasure int64
	// downloads is how many segments had been copied from peers when that count was taken.
	downloads int64
}

type purge struct {
	replica   *replica
	documents xxh3.Uint128
	revision  uint64
}

// remains serves wire.MethodRemains.
func (n *node) remains(_ context.Context, req *wire.RemainsRequest) (*wire.RemainsResponse, error) {
	v, resp := n.view.Load(), &wire.RemainsResponse{}
	if !v.serving || v.applied.GetRevision() < req.Revision {
		return resp, nil
	}
	partitions, hashes := keys.NewSet(), map[uint64]bool{}
	for _, doc := range req.Documents {
		partitions.Add(keys.Partition(doc))
		hashes[keys.Hash(doc)] = true
	}
	v.replica.latecomers.notePurge(hashes, v.applied.GetHistory(), req.Revision) // any put that this misses is under way
	var puts putCounts
	puts, resp.Content = n.puts.look(hashes) // first, since a put that ends meanwhile is in the table
	n.blobs.Each(partitions, func(page []blobstore.Held) {
		for _, held := range page {
			resp.Content = resp.Content || hashes[held.Slot.Doc]
		}
	})
	n.purges.answer(purge{v.replica, xxh3.HashString128(strings.Join(req.Documents, "\x00")), req.Revision}, n.exchange.Load().Downloads(), puts, resp)
	if n.erasureDebt(v.stats()) != "" {
		resp.Erased = false
	}
	if !resp.Erased {
		n.sweepWanted.ring()
	}
	return resp, nil
}

// answer completes a response that says whether the documents themselves have content. It counts on each sweep
// beginning with an erasure, so the sweep that overwrote the content has ended too.
func (p *purges) answer(asked purge, downloads int64, puts putCounts, resp *wire.RemainsResponse) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.waiting == nil {
		p.waiting = map[purge]*purgeWait{}
	}
	r, wait := asked.replica, p.waiting[asked]
	if wait == nil {
		for other := range p.waiting { // one at random, since a caller who asks for each in turn would always miss the oldest
			if len(p.waiting) < mostPurges {
				break
			}
			delete(p.waiting, other)
		}
		wait = &purgeWait{put: puts.begun}
		p.waiting[asked] = wait
	}
	if wait.sweep == 0 && puts.ended >= wait.put {
		wait.sweep = r.unnamed.begun.Load() + 1
	}
	resp.Content = resp.Content || wait.sweep == 0 || r.unnamed.cleared.Load() < wait.sweep
	if resp.Content {
		wait.erasure = 0
		return
	}
	if wait.erasure == 0 || wait.downloads != downloads {
		wait.erasure, wait.downloads = r.shard.Hurry(), downloads
	}
	resp.Erased = r.shard.Erasures() >= wait.erasure
}
