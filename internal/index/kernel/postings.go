package kernel

import (
	"math/bits"
	"slices"
)

// These are the inner loops of keyword search. They work on groups of rows that may lie anywhere in a segment, and
// keep a byte for each row, which saturates.

const (
	// WordGroupRows is the number of rows in a group.
	WordGroupRows = 64
	// MostGroups keeps the sums in the fastest cache.
	MostGroups = 256
)

type (
	// RowBytes has a byte for each row of a group.
	RowBytes = [WordGroupRows]uint8
	// RowSums has a byte for each row of the most groups.
	RowSums = [MostGroups * WordGroupRows]uint8
	// Nibbles has four bits for each row of a group: the low half of byte i is row i's, and the high half row i+32's.
	Nibbles = [WordGroupRows / 2]uint8
	// A NibbleTable has a byte for each value of four bits.
	NibbleTable = [16]uint8
)

// A Dense list has a posting for every row.
type Dense struct {
	Nibbles []Nibbles
	// Table has what each posting adds to a sum.
	Table *NibbleTable
}

// AddDense adds to sums[i] what some lists have for each row of groups[i].
func AddDense(sums []RowBytes, lists []Dense, groups []uint32) {
	addDense(sums[:len(groups)], lists, groups)
}

func addDensePortable(sums []RowBytes, lists []Dense, groups []uint32) {
	for _, l := range lists {
		for i, group := range groups {
			sum := &sums[i]
			for row, both := range &l.Nibbles[group] {
				sum[row] = AddSaturated(sum[row], l.Table[both&15])
				sum[row+len(Nibbles{})] = AddSaturated(sum[row+len(Nibbles{})], l.Table[both>>4])
			}
		}
	}
}

// KeepPresent clears the bits of masks[i] whose rows have zero in nibbles[groups[i]].
func KeepPresent(masks []uint64, nibbles []Nibbles, groups []uint32) {
	keepPresent(masks[:len(groups)], nibbles, groups)
}

func keepPresentPortable(masks []uint64, nibbles []Nibbles, groups []uint32) {
	for i, group := range groups {
		for row, both := range &nibbles[group] {
			if both&15 == 0 {
				masks[i] &^= 1 << row
			}
			if both>>4 == 0 {
				masks[i] &^= 1 << (row + len(Nibbles{}))
			}
		}
	}
}

// KeepSummed clears the bits of masks[i] whose rows have less than so much in sums[i].
func KeepSummed(masks []uint64, sums []RowBytes, least uint8) {
	keepSummed(masks, sums[:len(masks)], least)
}

func keepSummedPortable(masks []uint64, sums []RowBytes, least uint8) {
	for i := range sums {
		masks[i] &= atLeastPortable(&sums[i], least)
	}
}

func atLeastPortable(sums *RowBytes, least uint8) (rows uint64) {
	for row, sum := range sums {
		if sum >= least {
			rows |= 1 << row
		}
	}
	return rows
}

// A Subset is some rows of the group at a place among the sums.
type Subset struct {
	Place uint32
	Mask  uint64
}

// SelectAtLeast returns the rows of some subsets that have at least so much in the sums, and counts them. It leaves out empty
// subsets. It overwrites room, which may be the subsets themselves.
func SelectAtLeast(room, subsets []Subset, sums []RowBytes, least uint8) (selected []Subset, rows int) {
	return selectAtLeast(slices.Grow(room[:0], len(subsets))[:len(subsets)], subsets, sums, least)
}

func selectAtLeastPortable(room, subsets []Subset, sums []RowBytes, least uint8) (selected []Subset, rows int) {
	selected = room[:0]
	for _, s := range subsets {
		if s.Mask &= atLeastPortable(&sums[s.Place], least); s.Mask != 0 {
			selected, rows = append(selected, s), rows+bits.OnesCount64(s.Mask)
		}
	}
	return selected, rows
}

// AddSaturated returns the sum of two bytes, or 255.
func AddSaturated(a, b uint8) uint8 {
	sum := uint32(a) + uint32(b)
	return uint8(sum | -(sum >> 8))
}

// Cuts say what sum a row must reach, by its length.
type Cuts struct {
	usual    uint8
	byClass  NibbleTable
	byLength [256]uint8
}

// Set takes the length from which a row is in class 0. Each two less are one class more, up to 15. The cuts must not
// rise with the class.
func (c *Cuts) Set(usual uint8, byClass NibbleTable) {
	c.usual, c.byClass = usual, byClass
	for length := range c.byLength {
		c.byLength[length] = byClass[c.Class(uint8(length))]
	}
}

// Class returns the class of a length.
func (c *Cuts) Class(length uint8) int { return min(15, (max(0, int(c.usual)-int(length))+1)/2) }

// Lengths are those of a segment's rows.
type Lengths struct {
	Rows []RowBytes
	// Shortest has the least of each group, which spares reading the others in most groups.
	Shortest []uint8
}

// Reached lists the places in a batch of the groups that still have rows.
type Reached = [MostGroups]uint8

// KeepReaching finds the rows of masks[i] whose sums in sums[i] reach the cuts for their lengths in groups[i]. It
// returns each i that has any, and leaves those rows in its mask. There are MostGroups groups at most.
func KeepReaching(room *Reached, masks []uint64, sums []RowBytes, lengths Lengths, groups []uint32, cuts *Cuts) []uint8 {
	return keepReaching(room, masks[:len(groups)], sums[:len(groups)], lengths, groups, cuts)
}

func keepReachingPortable(room *Reached, masks []uint64, sums []RowBytes, lengths Lengths, groups []uint32, cuts *Cuts) []uint8 {
	reached := room[:0]
	for i, group := range groups {
		var reaching uint64
		for row, sum := range &sums[i] {
			if sum >= cuts.byLength[lengths.Rows[group][row]] {
				reaching |= 1 << row
			}
		}
		if masks[i] &= reaching; masks[i] != 0 {
			reached = append(reached, uint8(i))
		}
	}
	return reached
}
