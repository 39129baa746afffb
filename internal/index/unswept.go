package index

import (
	"math"
	"sync"

	"larkmoor.example/picket/internal/index/blobstore"
	"larkmoor.example/picket/internal/schema/content"
)

const (
	// mostUnswept is the number of changed documents past which a sweep may as well look at every blob.
	mostUnswept = 100_000
	// Every blob is looked at once in this many sweeps, whatever has happened to it.
	sweepRotation = 32
)

// An unswept is what has happened since the last sweep. A blob that was in order then still is, unless its
// document has changed. Looking up all of a large shard's blobs takes seconds, so a sweep passes over those.
type unswept struct {
	mu sync.Mutex
	// docs holds the hashes of the documents that have changed. Nil stands for all of them.
	docs map[uint64]bool
	// oldestPut is the earliest epoch of the blobs that have been stored.
	oldestPut uint64
}

func (u *unswept) noteDocument(hash uint64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if len(u.docs) >= mostUnswept {
		u.docs = nil
	}
	if u.docs != nil {
		u.docs[hash] = true
	}
}

func (u *unswept) noteAll() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.docs = nil
}

func (u *unswept) notePut(epoch uint64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.oldestPut = min(u.oldestPut, epoch)
}

// take returns the test of which blobs a sweep must look at, and starts afresh.
func (u *unswept) take(sweep int) (due func(blobstore.Held) bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	docs, oldestPut := u.docs, u.oldestPut
	u.docs, u.oldestPut = map[uint64]bool{}, math.MaxUint64
	return func(held blobstore.Held) bool {
		return sweep == 0 || docs == nil || held.Tag.Epoch >= oldestPut || docs[held.Slot.Doc] ||
			int(held.Slot.Partition())%sweepRotation == sweep%sweepRotation
	}
}

// putBlobs stores blobs, and has the next sweep look at them.
func (n *node) putBlobs(tag blobstore.Tag, blobs []content.Blob) error {
	defer n.puts.begin(blobs)()
	if r := n.view.Load().replica; r != nil {
		if err := r.latecomers.check(tag, blobs); err != nil {
			return err
		}
	}
	defer n.unswept.notePut(tag.Epoch)
	return n.blobs.Put(tag, blobs)
}
