package kernel

import (
	"encoding/binary"
	"math/bits"
	"unsafe"
)

// Block holds the signs of 64 rows: bit b of Block[j][r] is set if component 8j+b of row r is positive.
type Block [Dim / 8][BlockRows]uint8

// Set stores one row's signs, component d in bit d.
func (b *Block) Set(row int, signs uint64) {
	for j := range b {
		b[j][row] = uint8(signs >> (8 * j))
	}
}

// Sums holds Scan's answer for each row of a Block.
type Sums [BlockRows]int8

// SumScale is the sum that stands for an inner product of 1 between a unit vector and a row of ±1.
// That product is at most 8, and 16 roundings add at most 8 more to the sum, so it fits an int8.
const SumScale = 14.75

// Weights is a vector of length at most WeightScale.
type Weights [Dim]int32

// WeightScale is the length of the Weights that stand for a unit vector.
const WeightScale = SumScale * 256

// Table holds, for every four components, the signed sum of their weights under each choice of signs.
type Table struct {
	nibbles [Dim / 4][32]int8  // 16 entries, twice: a vector shuffle stays inside 16 bytes
	bytes   [Dim / 8][256]int8 // two nibbles at once, for the portable kernel only
}

// Fill computes the table, four 16-bit lanes to a word.
func (t *Table) Fill(w *Weights) {
	const (
		ones   = 1 + 1<<16 + 1<<32 + 1<<48
		second = -1 + 1<<16 - 1<<32 + 1<<48 // the sign that bit 1 gives entries 0, 2, 4 and 6
		third  = -1 - 1<<16 + 1<<32 + 1<<48
		bias   = 0x8080 // keeps the lanes positive, and rounds
		high   = 0xff00 * ones
	)
	for g := range t.nibbles {
		w0, w1, w2, w3 := uint64(w[4*g])*ones, uint64(w[4*g+1]), uint64(w[4*g+2]), uint64(w[4*g+3])*ones
		middle := bias*ones + w1*second + w2*third
		lo := ((middle-w3-w0)&high>>8 | (middle-w3+w0)&high) ^ bias*ones
		hi := ((middle+w3-w0)&high>>8 | (middle+w3+w0)&high) ^ bias*ones
		out := (*[32]byte)(unsafe.Pointer(&t.nibbles[g]))
		binary.LittleEndian.PutUint64(out[0:], lo)
		binary.LittleEndian.PutUint64(out[8:], hi)
		binary.LittleEndian.PutUint64(out[16:], lo)
		binary.LittleEndian.PutUint64(out[24:], hi)
	}
	if active == portable {
		for j := range t.bytes {
			for c := range 256 {
				t.bytes[j][c] = t.nibbles[2*j][c&15] + t.nibbles[2*j+1][c>>4]
			}
		}
	}
}

// Scan sets out[i] to the inner products of the table's weights with the signs in blocks[list[i]].
func Scan(blocks []Block, list []uint32, t *Table, out []Sums) {
	scan(blocks, list, t, out[:len(list)])
}

func scanPortable(blocks []Block, list []uint32, t *Table, out []Sums) {
	w := &t.bytes
	for i, at := range list {
		b, sums := &blocks[at], &out[i]
		for r := range sums {
			sums[r] = w[0][b[0][r]] + w[1][b[1][r]] + w[2][b[2][r]] + w[3][b[3][r]] +
				w[4][b[4][r]] + w[5][b[5][r]] + w[6][b[6][r]] + w[7][b[7][r]]
		}
	}
}

// Above sets bit r of masks[i] to whether sums[i][r] exceeds cuts[i].
func Above(sums []Sums, cuts []int8, masks []uint64) {
	above(sums, cuts[:len(sums)], masks[:len(sums)])
}

func abovePortable(sums []Sums, cuts []int8, masks []uint64) {
	const (
		ones = 0x0101010101010101
		tops = 0x80 * ones
	)
	for i := range sums {
		row := (*[BlockRows]byte)(unsafe.Pointer(&sums[i]))
		// Eight lanes at once: sum > cut exactly when (sum+128) + (127-cut) carries out of its byte.
		y, mask := uint64(127-int(cuts[i]))*ones, uint64(0)
		for r := 0; r < BlockRows; r += 8 {
			x := binary.LittleEndian.Uint64(row[r:]) ^ tops
			carries := (x&y | (x|y)&(x&^tops+y&^tops)) & tops
			mask |= carries >> 7 * 0x0102040810204080 >> 56 << r
		}
		masks[i] = mask
	}
}

// ExpandSlack is how many elements past its answer Expand may overwrite.
const ExpandSlack = 4

// Expand writes 64*list[i]+r to out for each bit r of masks[i], and returns the part written.
// It overwrites masks, and uses kept, which is as long, as scratch.
func Expand(list []uint32, masks []uint64, kept, out []uint32) []uint32 {
	// A mispredicted branch costs more than a block's scan, so empty masks are dropped without one,
	// and bits are written four at a time whether or not there are that many.
	live := 0
	for i, mask := range masks {
		masks[live], kept[live] = mask, list[i]
		live += int((mask | -mask) >> 63)
	}
	n := 0
	for i, mask := range masks[:live] {
		base, end := kept[i]*BlockRows, n+bits.OnesCount64(mask)
		for ; n < end; n += ExpandSlack {
			four := (*[ExpandSlack]uint32)(out[n:])
			four[0], mask = base+uint32(bits.TrailingZeros64(mask)), mask&(mask-1)
			four[1], mask = base+uint32(bits.TrailingZeros64(mask)), mask&(mask-1)
			four[2], mask = base+uint32(bits.TrailingZeros64(mask)), mask&(mask-1)
			four[3], mask = base+uint32(bits.TrailingZeros64(mask)), mask&(mask-1)
		}
		n = end
	}
	return out[:n]
}
