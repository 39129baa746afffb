package fingerprint

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"

	"larkmoor.example/picket/internal/schema/markset"
)

// A document that has been retracted often has tens of thousands of marks, and each put searches its text, its title
// and its metadata for them. So these indexes take a few nanoseconds a mark to make, where a map takes a hundred.

// chains is a hash table of the places in a list.
type chains struct {
	// first is by hash, and next by place. Both hold a place plus one, or 0 at a chain's end.
	first, next []int32
}

func newChains(places int) chains {
	return chains{first: make([]int32, 1<<bits.Len(uint(places))), next: make([]int32, places)}
}

func (c *chains) head(hash int) *int32 { return &c.first[hash&(len(c.first)-1)] }

// prepend puts a place at the start of its hash's chain.
func (c *chains) prepend(hash, place int) {
	c.next[place], *c.head(hash) = *c.head(hash), int32(place+1)
}

// A markIndex says which marks are in a list.
type markIndex struct {
	marks []mark
	chains
}

func hashOf(m mark) int { return int(binary.LittleEndian.Uint32(m[markset.MarkSize-4:])) }

func newMarkIndex(marks []mark) *markIndex {
	x := &markIndex{marks, newChains(len(marks))}
	for i, m := range marks {
		x.prepend(hashOf(m), i)
	}
	return x
}

func (x *markIndex) has(m mark) bool { return x.placeOf(m) >= 0 }

// placeOf returns -1 for a mark that isn't in the list.
func (x *markIndex) placeOf(m mark) int {
	at := *x.head(hashOf(m))
	for at != 0 && x.marks[at-1] != m {
		at = x.next[at-1]
	}
	return int(at) - 1
}

// add reports whether a mark is new to the list. The chains must have been made with room for it.
func (x *markIndex) add(m mark) bool {
	if x.has(m) {
		return false
	}
	x.prepend(hashOf(m), len(x.marks))
	x.marks = append(x.marks, m)
	return true
}

// outlineOf returns the same mark for all that have one length, opening and kind.
func outlineOf(m mark) mark {
	const digestStart = 7
	hash := xxh3.Hash(m[:digestStart])
	clear(m[digestStart:])
	binary.LittleEndian.PutUint64(m[markset.MarkSize-8:], hash)
	return m
}

// An openingIndex gives the lengths of the marks that open with some text. A search asks it at every position of a
// document, and nearly always in vain, so a bit for each opening answers first.
type openingIndex struct {
	// sizes has those of the openings, of which only the shortest marks have less than openingSize.
	sizes []int
	bits  []uint64
	marks []mark
	chains
	// known has the openings that have been asked for, since very many marks may share one.
	known map[sizedOpening]*opened
}

type sizedOpening struct{ size, hash int32 }

// opened describes the marks with one opening.
type opened struct {
	// lengths are in the order of the marks.
	lengths []int
	// skippable has those of the marks that may have gained footnotes.
	skippable map[int]bool
}

// newOpeningIndex indexes those of the marks that pass a test.
func newOpeningIndex(marks []mark, wanted func(mark) bool) *openingIndex {
	const bitsEach, leastBits = 32, 1 << 14
	x := &openingIndex{marks: marks, chains: newChains(len(marks)), known: map[sizedOpening]*opened{}}
	x.bits = make([]uint64, max(leastBits, bitsEach*len(x.first))/64)
	var firstOfSize [markset.OpeningSize + 1]int
	for i, m := range slices.Backward(marks) {
		if wanted(m) {
			x.bits[m.Opening()/64&(len(x.bits)-1)] |= 1 << (m.Opening() % 64)
			x.prepend(m.Opening(), i)
			firstOfSize[openingSizeOf(m)] = i + 1
		}
	}
	for size, first := range firstOfSize {
		if first > 0 {
			x.sizes = append(x.sizes, size)
		}
	}
	slices.SortFunc(x.sizes, func(a, b int) int { return firstOfSize[a] - firstOfSize[b] })
	return x
}

func openingSizeOf(m mark) int { return min(m.Length(), markset.OpeningSize) }

func (x *openingIndex) mayHave(hash int) bool {
	return x.bits[uint(hash)/64&uint(len(x.bits)-1)]&(1<<(uint(hash)%64)) != 0
}

// withOpening yields the marks whose openings have a hash, in order.
func (x *openingIndex) withOpening(hash int) func(func(mark) bool) {
	return func(yield func(mark) bool) {
		for at := *x.head(hash); at != 0; at = x.next[at-1] {
			if m := x.marks[at-1]; m.Opening() == hash && !yield(m) {
				return
			}
		}
	}
}

var unopened opened

func (x *openingIndex) lookUp(size, hash int) *opened {
	key := sizedOpening{int32(size), int32(hash)}
	o := x.known[key]
	if o != nil {
		return o
	}
	o = &unopened
	for m := range x.withOpening(hash) {
		if openingSizeOf(m) != size {
			continue
		}
		if o == &unopened {
			o = &opened{skippable: map[int]bool{}}
		}
		skippable, listed := o.skippable[m.Length()]
		if o.skippable[m.Length()] = skippable || m.Kind() != markset.Figures; !listed {
			o.lengths = append(o.lengths, m.Length())
		}
	}
	x.known[key] = o
	return o
}

// lengthsOf takes the size of the marks' opening, and its hash.
func (x *openingIndex) lengthsOf(size, hash int) []int {
	if !x.mayHave(hash) {
		return nil
	}
	return x.lookUp(size, hash).lengths
}
