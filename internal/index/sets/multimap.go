package sets

import (
	"cmp"
	"slices"
	"sync/atomic"
)

const (
	// setTables is how many tables a multimap is in, so that making room copies only a small one at a time.
	setTables = 32
	// largeSet is the size from which a set has memory of its own, so that its edits don't use up its table's.
	largeSet = 256
)

// A Multimap maps keys to sorted sets, for one writer and readers that take no
// lock. It holds few pointers. A set is never changed: its successor is written
// after it, and a table that runs out of room is copied without its garbage.
type Multimap struct {
	tables [setTables]atomic.Pointer[setTable]

	// The writer's.
	edits   []edit
	scratch []uint64
}

type setTable struct {
	cells []setCell
	words []uint64
	large []atomic.Pointer[[]uint64]

	// The writer's: how many of the cells, the words and the large sets are in use.
	usedCells, usedWords, usedLarge int
}

type setCell struct {
	key uint64 // written once, before ref
	// ref is offset<<32 | length. Offsets start at 1, so 0 is an unused cell. The length largeSet stands for any set
	// of that size or more, and then the offset is an index in large.
	ref atomic.Uint64
}

type edit struct {
	key, value uint64
	order      uint32
	present    bool
}

// NewMultimap returns an empty one.
func NewMultimap() *Multimap {
	m := &Multimap{}
	for i := range m.tables {
		m.tables[i].Store(new(setTable).compacted())
	}
	return m
}

func (m *Multimap) tableOf(key uint64) *atomic.Pointer[setTable] { return &m.tables[key>>32%setTables] }

// Get returns the set of a key, which the caller must not change.
func (m *Multimap) Get(key uint64) []uint64 {
	t := m.tableOf(key).Load()
	_, ref := t.find(key)
	return t.set(ref)
}

// AppendValues appends the members of some keys' sets. Each loop is short, so that its cache misses overlap.
func (m *Multimap) AppendValues(values, keys []uint64) []uint64 {
	var sets [32][]uint64
	for batch := range slices.Chunk(keys, len(sets)) {
		for _, key := range batch {
			t := m.tableOf(key).Load()
			t.cells[Home(key, len(t.cells))].ref.Load()
		}
		for i, key := range batch {
			sets[i] = m.Get(key)
		}
		for _, set := range sets[:len(batch)] {
			values = append(values, set...)
		}
	}
	return values
}

func (t *setTable) set(ref uint64) []uint64 {
	if uint32(ref) == largeSet {
		return *t.large[ref>>32].Load()
	}
	return t.words[ref>>32:][:uint32(ref)]
}

func (t *setTable) find(key uint64) (cell *setCell, ref uint64) {
	for i := Home(key, len(t.cells)); ; i = (i + 1) & (len(t.cells) - 1) {
		cell = &t.cells[i]
		if ref = cell.ref.Load(); ref == 0 || cell.key == key {
			return cell, ref
		}
	}
}

// Put replaces the set of a key with a copy of sorted.
func (m *Multimap) Put(key uint64, sorted []uint64) {
	if slices.Equal(m.Get(key), sorted) {
		return
	}
	t := m.tableOf(key).Load()
	if t.usedWords+largeSet > len(t.words) || t.usedLarge == len(t.large) || 3*t.usedCells >= 2*len(t.cells) {
		t = t.compacted()
		m.tableOf(key).Store(t)
	}
	if len(sorted) >= largeSet {
		sorted = slices.Clone(sorted)
	}
	t.write(key, sorted)
}

// write copies a small set, and keeps a large one.
func (t *setTable) write(key uint64, sorted []uint64) {
	cell, ref := t.find(key)
	if ref == 0 {
		cell.key = key
		t.usedCells++
	}
	if len(sorted) < largeSet {
		copy(t.words[t.usedWords:], sorted)
		cell.ref.Store(uint64(t.usedWords)<<32 | uint64(len(sorted)))
		t.usedWords += len(sorted)
		return
	}
	if uint32(ref) != largeSet {
		ref = uint64(t.usedLarge)<<32 | largeSet
		t.usedLarge++
	}
	t.large[ref>>32].Store(new(sorted))
	cell.ref.Store(ref)
}

// sets yields the sets that are not empty, with their keys.
func (t *setTable) sets(yield func(key uint64, set []uint64) bool) {
	for i := range t.cells {
		if set := t.set(t.cells[i].ref.Load()); len(set) > 0 && !yield(t.cells[i].key, set) {
			return
		}
	}
}

// compacted returns a copy without garbage, which has room for more sets of any size.
func (t *setTable) compacted() *setTable {
	keys, words, large := 0, 0, 0
	for _, set := range t.sets {
		keys++
		if len(set) < largeSet {
			words += len(set)
		} else {
			large++
		}
	}
	next := &setTable{
		cells: make([]setCell, CellsFor(2*keys+8)),
		words: make([]uint64, words+words/2+largeSet+64),
		large: make([]atomic.Pointer[[]uint64], 2*large+8),

		usedWords: 1,
	}
	for key, set := range t.sets {
		next.write(key, set)
	}
	return next
}

// Values yields the members of every set.
func (m *Multimap) Values(yield func(uint64) bool) {
	for i := range m.tables {
		for _, set := range m.tables[i].Load().sets {
			for _, value := range set {
				if !yield(value) {
					return
				}
			}
		}
	}
}

// Drop empties the sets of the keys that match.
func (m *Multimap) Drop(match func(key uint64) bool) {
	for i := range m.tables {
		t := m.tables[i].Load()
		for key := range t.sets {
			if match(key) {
				t.write(key, nil)
			}
		}
		m.tables[i].Store(t.compacted())
	}
}

// Stage notes that a value joins or leaves a set at the next commit, so that a
// large set is copied once for many edits.
func (m *Multimap) Stage(key, value uint64, present bool) {
	m.edits = append(m.edits, edit{key, value, uint32(len(m.edits)), present})
}

// Commit applies the staged edits, and calls changed, if any, with each edited key.
func (m *Multimap) Commit(changed func(key uint64)) {
	slices.SortFunc(m.edits, func(a, b edit) int {
		if a.key != b.key {
			return cmp.Compare(a.key, b.key)
		}
		return cmp.Or(cmp.Compare(a.value, b.value), cmp.Compare(a.order, b.order))
	})
	for edits := m.edits; len(edits) > 0; {
		key, n := edits[0].key, 1
		for n < len(edits) && edits[n].key == key {
			n++
		}
		m.scratch = appendEdited(m.scratch[:0], m.Get(key), edits[:n])
		m.Put(key, m.scratch)
		if changed != nil {
			changed(key)
		}
		edits = edits[n:]
	}
	m.edits = nil
}

// appendEdited merges sorted edits into a set. The last edit of a value wins.
func appendEdited(out, set []uint64, edits []edit) []uint64 {
	for i, e := range edits {
		if i+1 < len(edits) && edits[i+1].value == e.value {
			continue
		}
		at, found := slices.BinarySearch(set, e.value)
		out, set = append(out, set[:at]...), set[at:]
		if found {
			set = set[1:]
		}
		if e.present {
			out = append(out, e.value)
		}
	}
	return append(out, set...)
}
