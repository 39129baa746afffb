package index

import (
	"errors"
	"sync"

	"larkmoor.example/picket/internal/index/blobstore"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/keys"
)

// A put ends at a majority, so its content may reach another replica long after the document's purge, and that replica's receipt.

// mostEnded and mostPurged are the sizes of a generation. A node remembers between one and two generations of each.
const mostEnded, mostPurged = 1 << 17, 1 << 14

var errPurged = errors.New("the content has been purged since it was sent")

// latecomers tells purged content from that of a document which is put again. It has a lock of its own, since no put waits for the replica's.
type latecomers struct {
	mu    sync.Mutex
	epoch uint64
	// ended has the revision that superseded or retracted each version.
	ended generations[blobstore.Slot, uint64]
	// purged has the documents whose receipts have been asked for, by their hashes.
	purged generations[uint64, purgePoint]
}

// A purgePoint is where the version store was by the time of a purge.
type purgePoint struct{ history, revision, epoch uint64 }

func (l *latecomers) noteEpoch(epoch uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.epoch = epoch
}

func (l *latecomers) noteEnded(slot blobstore.Slot, revision uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, known := l.ended.get(slot); !known {
		l.ended.set(slot, revision, mostEnded)
	}
}

func (l *latecomers) notePurge(docs map[uint64]bool, history, revision uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for doc := range docs {
		if earlier, _ := l.purged.get(doc); earlier.revision < revision {
			l.purged.set(doc, purgePoint{history, revision, l.epoch}, mostPurged)
		}
	}
}

// check refuses a purged document's version that had ended by the purge, and what was staged by then and can't be committed any more.
func (l *latecomers) check(tag blobstore.Tag, blobs []content.Blob) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.purged.newer == nil {
		return nil
	}
	for _, blob := range blobs {
		slot := blobstore.SlotOf(blob.Key())
		purge, isPurged := l.purged.get(slot.Doc)
		if !isPurged || purge.history != tag.History {
			continue
		}
		ended, hasEnded := l.ended.get(slot)
		// Committed content is staged again under epoch 0.
		isAbandoned := tag.Epoch != 0 && tag.Epoch <= purge.epoch && keys.EpochClosed(tag.Epoch, l.epoch)
		if hasEnded && ended <= purge.revision || isAbandoned {
			return errPurged
		}
	}
	return nil
}

// generations is a map that forgets its older entries.
type generations[K comparable, V any] struct{ newer, older map[K]V }

func (g *generations[K, V]) get(key K) (value V, found bool) {
	if value, found = g.newer[key]; !found {
		value, found = g.older[key]
	}
	return value, found
}

func (g *generations[K, V]) set(key K, value V, most int) {
	if g.newer == nil || len(g.newer) >= most {
		g.newer, g.older = map[K]V{}, g.newer
	}
	g.newer[key] = value
}
