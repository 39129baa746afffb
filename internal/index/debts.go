package index

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"larkmoor.example/picket/internal/index/blobstore"
	"larkmoor.example/picket/internal/index/shard"
	"larkmoor.example/picket/internal/schema/content"
)

// A failed erasure is a debt. Whoever owns the file remembers what is owed, and each sweep has it written again.

// erasureDebt says why the node may have text that it has tried to erase, or is empty. Status and receipts read nothing else.
func (n *node) erasureDebt(stats shard.Stats) string {
	var swept error
	if failure := n.eraseFailure.Load(); failure != nil {
		swept = *failure
	}
	if err := cmp.Or(swept, n.blobs.Untrimmed()); err != nil {
		return err.Error()
	}
	return stats.EraseFailure
}

// putsUnderWay follows the content that is on its way into the blob store. It may be on the disk already, but no sweep can see it.
type putsUnderWay struct {
	mu    sync.Mutex
	begun int64
	// docs has the hashes of each put's documents, by the put's number.
	docs map[int64][]uint64
	// since has when each began.
	since map[int64]time.Time
}

func (p *putsUnderWay) begin(blobs []content.Blob) (end func()) {
	docs := make([]uint64, len(blobs))
	for i, blob := range blobs {
		docs[i] = blobstore.SlotOf(blob.Key()).Doc
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.docs == nil {
		p.docs, p.since = map[int64][]uint64{}, map[int64]time.Time{}
	}
	p.begun++
	number := p.begun
	p.docs[number], p.since[number] = docs, time.Now()
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		delete(p.docs, number)
		delete(p.since, number)
	}
}

// longestWait returns how long the oldest has taken so far.
func (p *putsUnderWay) longestWait(now time.Time) (longest time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, since := range p.since {
		longest = max(longest, now.Sub(since))
	}
	return longest
}

// putCounts says that so many puts have begun, and that all up to some number have ended.
type putCounts struct{ begun, ended int64 }

// look also reports whether a put of one of some documents is under way.
func (p *putsUnderWay) look(docs map[uint64]bool) (counts putCounts, hasOne bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	counts = putCounts{p.begun, p.begun}
	for number, hashes := range p.docs {
		counts.ended = min(counts.ended, number-1)
		hasOne = hasOne || slices.ContainsFunc(hashes, func(hash uint64) bool { return docs[hash] })
	}
	return counts, hasOne
}
