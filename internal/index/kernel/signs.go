package kernel

import (
	"encoding/binary"
	"unsafe"
)

// Tile holds the signs of 16 rows: bit b of Tile[j][r] is set if component 8j+b of row r is positive.
type Tile [Dim / 8][TileRows]uint8

// Set stores one row's signs, component d in bit d.
func (t *Tile) Set(row uint32, signs uint64) {
	r := row % TileRows
	t[0][r], t[1][r], t[2][r], t[3][r] = uint8(signs), uint8(signs>>8), uint8(signs>>16), uint8(signs>>24)
	t[4][r], t[5][r], t[6][r], t[7][r] = uint8(signs>>32), uint8(signs>>40), uint8(signs>>48), uint8(signs>>56)
}

// Blank clears a dead row's signs while searches may be reading the tile. It writes only that row's bytes.
// The race is intended: see nearest.Segment.Erase.
//
//go:norace
func (t *Tile) Blank(row uint32) {
	for j := range t {
		t[j][row%TileRows] = 0
	}
}

// Get returns what Set stored. Both take the row modulo TileRows.
func (t *Tile) Get(row uint32) uint64 {
	r := row % TileRows
	low := uint64(t[0][r]) | uint64(t[1][r])<<8 | uint64(t[2][r])<<16 | uint64(t[3][r])<<24
	return low | uint64(t[4][r])<<32 | uint64(t[5][r])<<40 | uint64(t[6][r])<<48 | uint64(t[7][r])<<56
}

// Sums holds Scan's answer for each row of a Tile.
type Sums [TileRows]int8

// SumScale is the sum that stands for an inner product of 1 between a unit vector and a row of ±1.
// That product is at most 8, and 16 roundings add at most 8 more to the sum, so it fits an int8.
const SumScale = 14.75

// Weights is a vector of length at most WeightScale.
type Weights [Dim]int32

// WeightScale is the length of the Weights that stand for a unit vector.
const WeightScale = SumScale * 256

// Table holds, for every four components, the signed sum of their weights under each choice of signs.
type Table struct {
	nibbles [2][Dim / 8][16]int8 // for the low half of each byte of signs, then for the high half
	bytes   [Dim / 8][256]int8   // two nibbles at once, for the portable kernel only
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
	for g := range Dim / 4 {
		w0, w1, w2, w3 := uint64(w[4*g])*ones, uint64(w[4*g+1]), uint64(w[4*g+2]), uint64(w[4*g+3])*ones
		middle := bias*ones + w1*second + w2*third
		lo := ((middle-w3-w0)&high>>8 | (middle-w3+w0)&high) ^ bias*ones
		hi := ((middle+w3-w0)&high>>8 | (middle+w3+w0)&high) ^ bias*ones
		out := (*[16]byte)(unsafe.Pointer(&t.nibbles[g%2][g/2]))
		binary.LittleEndian.PutUint64(out[0:], lo)
		binary.LittleEndian.PutUint64(out[8:], hi)
	}
	if active == portable {
		for j := range t.bytes {
			for c := range 256 {
				t.bytes[j][c] = t.nibbles[0][j][c&15] + t.nibbles[1][j][c>>4]
			}
		}
	}
}

// streams is how many distant parts of a list to take turns among, so that the processor's own prefetcher
// has time to run ahead in each.
const streams = 4

// Fetch brings scattered tiles into the cache, sooner than Scan would by itself. The list has whole groups, in about
// so many unbroken pieces.
//
// Go has no prefetch instruction, so it loads a byte of each cache line in a tight loop, and returns their
// sum to keep the loads alive.
//
//go:noinline
func Fetch(tiles []Tile, list []uint32, pieces int) (sum uint8) {
	longPiece := 64 // tiles, from which Scan does as well with no help
	if active == avx512 {
		longPiece = 256
	}
	if len(list) >= longPiece*pieces {
		return 0
	}
	groups := regard[[GroupTiles]uint32](list)
	stride := (len(groups) + streams - 1) / streams
	for first := range stride {
		for i := first; i < len(groups); i += stride {
			g := &groups[i]
			a, b, c, d := &tiles[g[0]], &tiles[g[1]], &tiles[g[2]], &tiles[g[3]]
			sum += a[0][0] + a[4][0] + b[0][0] + b[4][0] + c[0][0] + c[4][0] + d[0][0] + d[4][0]
		}
	}
	return sum
}

// Scan sets out[i] to the inner products of the table's weights with the signs in tiles[list[i]].
// The list has whole groups.
func Scan(tiles []Tile, list []uint32, t *Table, out []Sums) {
	scan(tiles, list, t, out[:len(list)])
}

// regard returns the same memory as values of a larger type.
func regard[To, From any](values []From) []To {
	n := uintptr(len(values)) * unsafe.Sizeof(*new(From)) / unsafe.Sizeof(*new(To))
	if n == 0 {
		return nil // a *To would reach past the allocation, which Go's rules for pointers forbid
	}
	return unsafe.Slice((*To)(unsafe.Pointer(unsafe.SliceData(values))), n)
}

func scanPortable(tiles []Tile, list []uint32, t *Table, out []Sums) {
	w := &t.bytes
	for i, at := range list {
		b, sums := &tiles[at], &out[i]
		for r := range sums {
			sums[r] = w[0][b[0][r]] + w[1][b[1][r]] + w[2][b[2][r]] + w[3][b[3][r]] +
				w[4][b[4][r]] + w[5][b[5][r]] + w[6][b[6][r]] + w[7][b[7][r]]
		}
	}
}
