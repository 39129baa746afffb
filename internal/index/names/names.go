// Package names gives each distinct name a 64-bit key of its own, so that the index can keep numbers in place of
// strings without trusting a hash.
package names

import (
	"bytes"
	"iter"
	"runtime"
	"slices"
	"sync/atomic"

	"larkmoor.example/picket/internal/schema/keys"
)

const (
	// sweepSlack is how many names must be added between two sweeps, at least.
	sweepSlack = 1024
	// pages is how many pieces a table is in, so that growing copies only a small one at a time.
	pages = 32
)

// A Table holds names. A name's key is its keys.Hash, unless another name has that key: then it is the first free
// one of the steps that follow.
//
// The zero Table is empty. It has one writer, and only AppendKeys may be called beside it.
type Table struct {
	pages [pages]atomic.Pointer[page]
	// count is the number of names, and kept the number that the last sweep left.
	count, kept int
}

// step returns the key that lies so many steps from a hash. It has the hash's tag, and a document's partition.
func step(hash, steps uint64) uint64 {
	return tagOf(hash)<<32 | uint64(uint32(hash+steps*keys.Partitions))
}

func (t *Table) pageOf(hash uint64) *atomic.Pointer[page] { return &t.pages[tagOf(hash)%pages] }

// Find returns the key of a name. If the name is not in the table, it returns the key that Add would give it.
func (t *Table) Find(name []byte) (key uint64, found bool) {
	hash := keys.HashBytes(name)
	steps, found := t.stepsOf(hash, name)
	return step(hash, steps), found
}

func (t *Table) stepsOf(hash uint64, name []byte) (steps uint64, found bool) {
	var taken []uint64
	for r := range t.pageOf(hash).Load().withTag(hash) {
		if bytes.Equal(r.name, name) {
			return r.steps, true
		}
		taken = append(taken, r.key())
	}
	for slices.Contains(taken, step(hash, steps)) {
		steps++
	}
	return steps, false
}

// Add returns the key of a name, which it copies into the table if it is new.
func (t *Table) Add(name []byte) uint64 {
	hash := keys.HashBytes(name)
	steps, found := t.stepsOf(hash, name)
	if !found {
		r, at := record{name, steps}, t.pageOf(hash)
		if !at.Load().hasRoomFor(r) {
			at.Store(at.Load().copyOf(func(record) bool { return true }, r.size()))
		}
		at.Load().add(tagOf(hash), r)
		t.count++
	}
	return step(hash, steps)
}

// AppendKeys appends the keys of those names that are in the table.
func (t *Table) AppendKeys(found []uint64, names [][]byte) []uint64 {
	// Each loop is short, so that the cache misses of several names overlap.
	var hashes, cells [32]uint64
	var in [len(hashes)]*page
	for batch := range slices.Chunk(names, len(hashes)) {
		for i, name := range batch {
			hashes[i] = keys.HashBytes(name)
		}
		for i := range batch {
			if in[i] = t.pageOf(hashes[i]).Load(); in[i] != nil {
				in[i].cells[in[i].home(tagOf(hashes[i]))].Load()
			}
		}
		var touched byte
		for i := range batch {
			if cells[i] = in[i].firstWithTag(hashes[i]); cells[i] != 0 {
				touched += in[i].text[uint32(cells[i])]
			}
		}
		runtime.KeepAlive(touched)
		for i, name := range batch {
			if cells[i] == 0 {
				continue
			}
			if r := in[i].record(cells[i]); bytes.Equal(r.name, name) {
				found = append(found, step(hashes[i], r.steps))
			} else if key, ok := t.Find(name); ok {
				found = append(found, key)
			}
		}
	}
	return found
}

// WithHash yields the key of every name with the given keys.Hash.
func (t *Table) WithHash(hash uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for r := range t.pageOf(hash).Load().withTag(hash) {
			if keys.HashBytes(r.name) == hash && !yield(step(hash, r.steps)) {
				return
			}
		}
	}
}

// Len counts the names.
func (t *Table) Len() int { return t.count }

// SweepDue reports whether the table has doubled since its last sweep, so that another costs little for each name,
// and whether that could free much. The caller says how many names it knows to be in use, at least.
func (t *Table) SweepDue(inUse int) bool { return t.count > 2*max(t.kept, inUse)+sweepSlack }

// Sweep removes the names whose keys are no longer used. The others keep their keys.
func (t *Table) Sweep(used func(key uint64) bool) {
	t.count = 0
	for i := range t.pages {
		p := t.pages[i].Load().copyOf(func(r record) bool { return used(r.key()) }, 0)
		t.pages[i].Store(p)
		t.count += p.count
	}
	t.kept = t.count
}
