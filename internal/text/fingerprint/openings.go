package fingerprint

import (
	"slices"

	"larkmoor.example/picket/internal/schema/markset"
)

// An openingIndex gives the lengths of the marks that open with some text. A search asks it at every position of a
// document, and nearly always in vain, so a bit for each opening answers before the map is read.
type openingIndex struct {
	// sizes has those of the openings, of which only the shortest marks have less than openingSize.
	sizes   []int
	bits    [openingBits / 64]uint64
	lengths map[sizedOpening][]int
}

type sizedOpening struct{ size, hash int32 }

const openingBits = 1 << 14

func (x *openingIndex) add(m mark) {
	size, bit := min(m.Length(), markset.OpeningSize), m.Opening()%openingBits
	if !slices.Contains(x.sizes, size) {
		x.sizes = append(x.sizes, size)
	}
	if x.lengths == nil {
		x.lengths = map[sizedOpening][]int{}
	}
	x.bits[bit/64] |= 1 << (bit % 64)
	if key := (sizedOpening{int32(size), int32(m.Opening())}); !slices.Contains(x.lengths[key], m.Length()) {
		x.lengths[key] = append(x.lengths[key], m.Length())
	}
}

// lengthsOf takes the size of the marks' opening, and its hash.
func (x *openingIndex) lengthsOf(size, hash int) []int {
	if bit := uint(hash) % openingBits; x.bits[bit/64]&(1<<(bit%64)) == 0 {
		return nil
	}
	return x.lengths[sizedOpening{int32(size), int32(hash)}]
}
