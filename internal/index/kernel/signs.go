package kernel

import (
	"encoding/binary"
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

// Fetch brings scattered blocks into the cache, sooner than Scan would by itself.
//
// Go has no prefetch instruction, so it loads a byte of each cache line in a tight loop, and returns their
// sum to keep the loads alive. It takes turns among distant parts of the list, so that the processor's own
// prefetcher has time to run ahead in each.
//
//go:noinline
func Fetch(blocks []Block, list []uint32) (sum uint8) {
	breaks := 0
	for i := 1; i < len(list); i++ {
		breaks += int(min(list[i]-list[i-1]-1, 1))
	}
	if len(list) >= 64*(breaks+1) {
		return 0 // long runs need no help
	}
	stride := (len(list) + 15) / 16
	if len(list) > 8*breaks {
		stride = (len(list) + 7) / 8
	}
	for start := range stride {
		for i := start; i < len(list); i += stride {
			b := &blocks[list[i]]
			sum += b[0][0] + b[1][0] + b[2][0] + b[3][0] + b[4][0] + b[5][0] + b[6][0] + b[7][0]
		}
	}
	return sum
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
