package state

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"larkmoor.example/picket/internal/schema/keys"
)

// An idFilter is a Bloom filter of the request ids that have receipts. Every write asks both stores about its
// id, which is nearly always new, and the filter says so without reading the database. It may hold more ids than
// the database does, but never fewer. It is safe for concurrent use, and takes about four bytes an id.
type idFilter struct {
	mu    sync.RWMutex
	parts []*filterPart // oldest first
}

// A filterPart takes ids until it is full. Each id sets four bits of one word.
type filterPart struct {
	words []uint64
	ids   int
	// lastPeriod is the latest in which one of its ids has a receipt.
	lastPeriod uint64
}

const (
	idsPerWord = 2
	// Each part is four times as large as the one before, within these bounds.
	leastWords, mostWords = 1 << 8, 1 << 19
)

func (p *filterPart) place(hash uint64) (word *uint64, bits uint64) {
	for i := range 4 {
		bits |= 1 << (hash >> (6 * i) & 63)
	}
	return &p.words[(hash>>32)%uint64(len(p.words))], bits
}

func (p *filterPart) put(hash uint64) {
	word, bits := p.place(hash)
	*word |= bits
	p.ids++
}

func (p *filterPart) mayHave(hash uint64) bool {
	word, bits := p.place(hash)
	return *word&bits == bits
}

// add takes a key of the database, and ignores it unless it is a receipt's.
func (f *idFilter) add(key []byte) {
	prefix := len(receiptKey(0, ""))
	if len(key) < prefix || key[0] != spaceReceipts {
		return
	}
	id, _, _ := bytes.Cut(key[prefix:], []byte{0xff})
	f.mu.Lock()
	defer f.mu.Unlock()
	part := f.partWithRoom()
	part.put(keys.HashBytes(id))
	part.lastPeriod = max(part.lastPeriod, binary.BigEndian.Uint64(key[1:]))
}

func (f *idFilter) partWithRoom() *filterPart {
	size := leastWords
	if len(f.parts) > 0 {
		last := f.parts[len(f.parts)-1]
		if last.ids < idsPerWord*len(last.words) {
			return last
		}
		size = min(mostWords, 4*len(last.words))
	}
	f.parts = append(f.parts, &filterPart{words: make([]uint64, size)})
	return f.parts[len(f.parts)-1]
}

// mayHave reports false only if no receipt has the id.
func (f *idFilter) mayHave(requestID string) bool {
	id, _, _ := bytes.Cut([]byte(requestID), []byte{0xff})
	hash := keys.HashBytes(id)
	f.mu.RLock()
	defer f.mu.RUnlock()
	return slices.ContainsFunc(f.parts, func(p *filterPart) bool { return p.mayHave(hash) })
}

// dropBefore forgets what it can of the receipts of earlier periods.
func (f *idFilter) dropBefore(period uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.parts = slices.DeleteFunc(f.parts, func(p *filterPart) bool { return p.lastPeriod < period })
}

// addAll adds every receipt of a database.
func (f *idFilter) addAll(db *pebble.DB) error {
	iter, err := db.NewIter(&pebble.IterOptions{LowerBound: []byte{spaceReceipts}, UpperBound: []byte{spaceReceipts + 1}})
	if err != nil {
		return err
	}
	for iter.First(); iter.Valid(); iter.Next() {
		f.add(iter.Key())
	}
	return iter.Close()
}
