package kernel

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
	// Nibbles has four bits for each row of a group: the low half of byte i is row i's, and the high half row i+32's.
	Nibbles = [WordGroupRows / 2]uint8
	// A NibbleTable has a byte for each value of four bits.
	NibbleTable = [16]uint8
)

// AddNibbles adds to sums[i] what the table has for each row of nibbles[groups[i]].
func AddNibbles(sums []RowBytes, nibbles []Nibbles, groups []uint32, table *NibbleTable) {
	addNibbles(sums[:len(groups)], nibbles, groups, table)
}

func addNibblesPortable(sums []RowBytes, nibbles []Nibbles, groups []uint32, table *NibbleTable) {
	for i, group := range groups {
		sum := &sums[i]
		for row, both := range &nibbles[group] {
			sum[row] = AddSaturated(sum[row], table[both&15])
			sum[row+len(Nibbles{})] = AddSaturated(sum[row+len(Nibbles{})], table[both>>4])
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

// KeepSummed clears the bits of masks[i] whose rows have zero in sums[i].
func KeepSummed(masks []uint64, sums []RowBytes) { keepSummed(masks, sums[:len(masks)]) }

func keepSummedPortable(masks []uint64, sums []RowBytes) {
	for i := range sums {
		for row, sum := range &sums[i] {
			if sum == 0 {
				masks[i] &^= 1 << row
			}
		}
	}
}

// AddSaturated returns the sum of two bytes, or 255.
func AddSaturated(a, b uint8) uint8 {
	sum := uint32(a) + uint32(b)
	return uint8(sum | -(sum >> 8))
}

// Cuts say what sum a row must reach, by its length.
type Cuts struct {
	// Usual is the length from which a row is in class 0. Each two less are one class more, up to 15.
	Usual uint8
	// ByClass must not rise.
	ByClass NibbleTable
}

// Class returns the class of a length.
func (c *Cuts) Class(length uint8) int { return min(15, (max(0, int(c.Usual)-int(length))+1)/2) }

// KeepReaching clears the bits of masks[i] whose rows' sums in sums[i] are below the cuts for lengths[groups[i]].
// There are MostGroups groups at most.
func KeepReaching(masks []uint64, sums, lengths []RowBytes, groups []uint32, cuts *Cuts) {
	keepReaching(masks[:len(groups)], sums[:len(groups)], lengths, groups, cuts)
}

func keepReachingPortable(masks []uint64, sums, lengths []RowBytes, groups []uint32, cuts *Cuts) {
	for i, group := range groups {
		var reaching uint64
		for row, sum := range &sums[i] {
			if sum >= cuts.ByClass[15] && sum >= cuts.ByClass[cuts.Class(lengths[group][row])] {
				reaching |= 1 << row
			}
		}
		masks[i] &= reaching
	}
}
