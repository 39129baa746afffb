package kernel

import (
	"math/bits"
	"slices"
	"unsafe"
)

// The functions for long vectors take any length that is a multiple of Dim. Each Dim components are a slice.
//
// The signs of 64 long rows are a group of blocks: a LongHead, and then one LongBlock for each slice.

// LongRows is the number of rows in a group.
const LongRows = 64

// A LongBlock holds the signs of one slice of a group. Bit b of a row's byte in line j is set if component 8j+b of the
// slice is positive.
type LongBlock [Dim / 8][LongRows]uint8

const (
	// LongSumPerWeight is what a weight of 1 adds to a sum.
	LongSumPerWeight = 1.0 / 256
	// LongWeightLimit is the greatest length of LongWeights. Their product with a row of ±1 is at most eight times
	// that, and 16 roundings add at most 8 more to the sum, so it fits an int8.
	LongWeightLimit = 14.75 / LongSumPerWeight
)

// LongWeights are one slice of a query.
type LongWeights [Dim]int32

// A LongTable holds, for every four components of a slice, the sum of their weights under each choice of signs.
type LongTable struct {
	nibbles [Dim / 4][32]int8  // 16 entries, twice: a vector shuffle stays inside 16 bytes
	bytes   [Dim / 8][256]int8 // two nibbles at once, for the portable kernel only
}

// Fill computes the table.
func (t *LongTable) Fill(w *LongWeights) { fillLong(t, w) }

func fillLongPortable(t *LongTable, w *LongWeights) {
	for g := range t.nibbles {
		four := w[4*g:][:4]
		sums := [16]int32{128 - four[0] - four[1] - four[2] - four[3]}
		for signs := range uint(16) {
			if signs > 0 {
				sums[signs] = sums[signs&(signs-1)] + 2*four[bits.TrailingZeros(signs)]
			}
			t.nibbles[g][signs], t.nibbles[g][16+signs] = int8(sums[signs]>>8), int8(sums[signs]>>8)
		}
	}
	for j := range t.bytes {
		for c := range 256 {
			t.bytes[j][c] = t.nibbles[2*j][c&15] + t.nibbles[2*j+1][c>>4]
		}
	}
}

// A LongFactor turns a row's sum of signs into an estimate of its score.
type LongFactor struct{ Scale, Offset int16 }

// A LongHead is the first half of the first LongBlock of a group. The other half is unused.
type LongHead [LongRows]LongFactor

// HeadOf returns the head of a group.
func HeadOf(group []LongBlock) *LongHead { return (*LongHead)(unsafe.Pointer(&group[0])) }

// column returns the byte that holds a row's signs in each line of a LongBlock. It undoes the shuffle with which the
// vector kernels widen their sums.
func column(row int) int {
	quarter, lane := row/16, row%16
	return 2*(lane/4*8+lane%4+quarter%2*4) + quarter/2
}

// SetLongSigns stores one row's signs, as SignBits gives them, in a group.
func SetLongSigns(group []LongBlock, row int, signs []byte) {
	at := column(row) % LongRows
	for i := range group[1:] {
		block, eight := &group[1+i], (*[Dim / 8]byte)(signs[i*Dim/8:])
		for j, b := range eight {
			block[j][at] = b
		}
	}
}

// Bounds holds ScanLong's answer for each row of a group.
type Bounds [LongRows]int32

// A LongScan gives each row the bound Scale*(sum+Margin) + Offset*OffsetWeight, where the sum is the inner product of
// the tables' weights with the row's signs.
type LongScan struct {
	// Tables has one table for each of the leading slices. The other slices are not read.
	Tables               []LongTable
	Margin, OffsetWeight int16
	Cut                  int32
}

// ScanLong sets out[i] to the bounds of group list[i], where each group has stride blocks. It clears the bits of
// masks[i] whose rows' bounds don't exceed the cut.
func ScanLong(blocks []LongBlock, stride int, list []uint32, s *LongScan, out []Bounds, masks []uint64) {
	scanLong(blocks, stride, list, s, out[:len(list)], masks[:len(list)])
}

// FetchLong brings into the cache what ScanLong will read, sooner than that would by itself. It loads a byte of each
// cache line in a tight loop, and returns their sum to keep the loads alive.
//
//go:noinline
func FetchLong(blocks []LongBlock, stride int, list []uint32, s *LongScan) (sum uint8) {
	const streams = 8
	for some := range slices.Chunk(list, streams) {
		for _, at := range some {
			head := (*[LineWords / 2][LongRows]uint8)(blocks[int(at)*stride][:])
			sum += head[0][0] + head[1][0] + head[2][0] + head[3][0]
		}
		for slice := range s.Tables {
			for _, at := range some {
				b := &blocks[int(at)*stride+1+slice]
				sum += b[0][0] + b[1][0] + b[2][0] + b[3][0] + b[4][0] + b[5][0] + b[6][0] + b[7][0]
			}
		}
	}
	return sum
}

func scanLongPortable(blocks []LongBlock, stride int, list []uint32, s *LongScan, out []Bounds, masks []uint64) {
	for i, at := range list {
		group := blocks[int(at)*stride:][:stride]
		var sums [LongRows]int16
		for slice := range s.Tables {
			w, b := &s.Tables[slice].bytes, &group[1+slice]
			for c := range sums {
				first := w[0][b[0][c]] + w[1][b[1][c]] + w[2][b[2][c]] + w[3][b[3][c]]
				sums[c] += int16(first + w[4][b[4][c]] + w[5][b[5][c]] + w[6][b[6][c]] + w[7][b[7][c]])
			}
		}
		for row, f := range HeadOf(group) {
			bound := int32(f.Scale)*int32(sums[column(row)]+s.Margin) + int32(f.Offset)*int32(s.OffsetWeight)
			out[i][row] = bound
			if bound <= s.Cut {
				masks[i] &^= 1 << row
			}
		}
	}
}

// LongDots sets out[i] to the inner product of q with row rows[i] of codes, whose rows are as long as q.
func LongDots(codes []int8, rows []uint32, q []int16, out []int32) {
	out = out[:len(rows)]
	// As in Dots, a tight loop of loads first lets the cache misses overlap.
	for at := 0; at < len(q); at += Dim {
		for i, row := range rows {
			out[i] = int32(codes[int(row)*len(q)+at])
		}
	}
	longDots(codes, rows, q, out)
}

func longDotsPortable(codes []int8, rows []uint32, q []int16, out []int32) {
	for i, row := range rows {
		var sum int32
		for d, x := range codes[int(row)*len(q):][:len(q)] {
			sum += int32(x) * int32(q[d])
		}
		out[i] = sum
	}
}
