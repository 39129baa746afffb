package state

import (
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A keyFilter is a Bloom filter of the machine's keys. Nearly every key of a first load is new, and the filter
// says so without a read of each level of the database. It may hold more keys than the database, but never fewer.
//
// Filling it from a large database would slow a start, so it is on only in a state that was opened with few keys,
// and only until that takes a transfer or has some 27M keys, which take 43 MiB. It is safe for concurrent use.
type keyFilter struct {
	mu    sync.RWMutex
	on    bool
	parts []*filterPart // oldest first, each four times as large as the one before
}

const (
	keysPerWord                 = 5
	leastKeyWords, mostKeyWords = 1 << 10, 1 << 22
	// mostKeysAtStart take a few tens of milliseconds to read.
	mostKeysAtStart = 100_000
)

// startIfSmall fills the filter from the database and turns it on, unless that has many keys.
func (f *keyFilter) startIfSmall(db *pebble.DB) error {
	iter, err := db.NewIter(prefixBounds(nil))
	if err != nil {
		return err
	}
	count := 0
	for iter.First(); iter.Valid() && count < mostKeysAtStart; iter.Next() {
		f.partWithRoom().put(keys.HashBytes(iter.Key()[1:]))
		count++
	}
	if f.on = !iter.Valid() && iter.Error() == nil; !f.on {
		f.parts = nil
	}
	return iter.Close()
}

// stop must come before any key is written without a call of add.
func (f *keyFilter) stop() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.on, f.parts = false, nil
}

// add takes an entry's ops, before they are stored.
func (f *keyFilter) add(ops []*wire.Op) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, op := range ops {
		if !f.on || op.Existed {
			continue
		}
		part := f.partWithRoom()
		if part == nil {
			f.on, f.parts = false, nil
			return
		}
		part.put(keys.HashBytes(op.Key))
	}
}

// partWithRoom returns nil if the filter is full.
func (f *keyFilter) partWithRoom() *filterPart {
	size := leastKeyWords
	if len(f.parts) > 0 {
		last := f.parts[len(f.parts)-1]
		if last.ids < keysPerWord*len(last.words) {
			return last
		}
		size = 4 * len(last.words)
	}
	if size > mostKeyWords {
		return nil
	}
	f.parts = append(f.parts, &filterPart{words: make([]uint64, size)})
	return f.parts[len(f.parts)-1]
}

// lacks reports true only if the key has not been stored at any time since the state was opened.
func (f *keyFilter) lacks(key []byte) bool {
	f.mu.RLock()
	defer f.mu.RUnlock()
	if !f.on {
		return false
	}
	hash := keys.HashBytes(key)
	return !slices.ContainsFunc(f.parts, func(p *filterPart) bool { return p.mayHave(hash) })
}
