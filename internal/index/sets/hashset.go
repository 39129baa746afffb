package sets

import (
	"math/bits"
	"slices"
)

// Mix spreads a key over the high bits, which choose its cell in every table here.
func Mix(key uint64) uint64 { return key * 0x9e3779b97f4a7c15 }

// Home returns where probing for a key starts, among a power of two cells.
func Home(key uint64, cells int) int {
	hi, _ := bits.Mul64(Mix(key), uint64(cells))
	return int(hi)
}

// CellsFor returns a power of two above n.
func CellsFor(n int) int { return 1 << bits.Len(uint(n)) }

// A HashSet is one search's set of keys. It is sparse, so that a miss is one
// well-predicted load.
type HashSet struct {
	Members []uint64
	cells   []uint64 // a member, or 0
	hasZero bool
}

// Reset makes the set hold members, which it keeps.
func (s *HashSet) Reset(members []uint64) {
	s.Members, s.hasZero = members, slices.Contains(members, 0)
	if len(members) == 0 {
		return
	}
	size := CellsFor(min(8*len(members), 2*len(members)+1024))
	s.cells = slices.Grow(s.cells[:0], size)[:size]
	clear(s.cells)
	for _, m := range members {
		s.cells[s.find(m)] = m
	}
}

func (s *HashSet) find(key uint64) int {
	i := Home(key, len(s.cells))
	for s.cells[i] != 0 && s.cells[i] != key {
		i = (i + 1) & (len(s.cells) - 1)
	}
	return i
}

func (s *HashSet) Has(key uint64) bool {
	return len(s.Members) > 0 && (s.cells[s.find(key)] != 0 || key == 0 && s.hasZero)
}

// Meets reports whether the set holds any of a sorted list.
func (s *HashSet) Meets(sorted []uint64) bool {
	if len(sorted) <= 16*len(s.Members) {
		return slices.ContainsFunc(sorted, s.Has)
	}
	return slices.ContainsFunc(s.Members, func(m uint64) bool { return Holds(sorted, m) })
}

// Holds reports whether a sorted list has a value.
func Holds(sorted []uint64, value uint64) bool {
	_, found := slices.BinarySearch(sorted, value)
	return found
}
