package kernel

import (
	"encoding/binary"
	"math/bits"
	"unsafe"
)

// PickBlocks is the most blocks that one call of Pick takes.
const PickBlocks = 256

// Picker is Pick's scratch.
type Picker struct {
	// The blocks that have rows left to write: those rows, and the blocks' places in the call.
	masks  [PickBlocks]uint64
	places [PickBlocks]uint8

	positions [PickBlocks * BlockRows]uint32
}

// Pick finds each row r whose bit is set in pending[i] and whose sums[i][r] exceeds int8(cuts[i]). It clears
// those bits, and returns 64*blocks[i]+r for each, in no useful order and valid until the next call.
//
// A mispredicted branch costs more than a block's scan. So each round takes one row from every block that
// has any left, and drops the others without a branch.
func (p *Picker) Pick(blocks []uint32, sums []Sums, cuts []byte, pending []uint64) []uint32 {
	n, live := 0, above(p, sums[:len(blocks)], cuts, pending)
	for i, mask := range p.masks[:live] {
		pending[p.places[i]] ^= mask
	}
	for live > 0 {
		positions := p.positions[n:][:live]
		n, live = n+live, 0
		for i := range positions {
			const stop = 1 << 63 // spares the count of trailing zeros its case for none
			mask, place := p.masks[uint8(i)], p.places[uint8(i)]
			positions[i] = blocks[place]*BlockRows + uint32(bits.TrailingZeros64(mask|stop))
			live = p.keep(live, place, mask&(mask-1))
		}
	}
	return p.positions[:n]
}

// keep lists a block after so many others if it has any rows, and returns how many are then listed.
func (p *Picker) keep(live int, place uint8, mask uint64) int {
	p.masks[uint8(live)], p.places[uint8(live)] = mask, place
	if mask != 0 {
		live++
	}
	return live
}

func abovePortable(p *Picker, sums []Sums, cuts []byte, pending []uint64) (live int) {
	cuts, pending = cuts[:len(sums)], pending[:len(sums)]
	const (
		ones = 0x0101010101010101
		tops = 0x80 * ones
	)
	for i := range sums {
		row := (*[BlockRows]byte)(unsafe.Pointer(&sums[i]))
		// Eight lanes at once: sum > cut exactly when (sum+128) + (127-cut) carries out of its byte.
		y, mask := uint64(127-int(int8(cuts[i])))*ones, uint64(0)
		for r := 0; r < BlockRows; r += 8 {
			x := binary.LittleEndian.Uint64(row[r:]) ^ tops
			carries := (x&y | (x|y)&(x&^tops+y&^tops)) & tops
			mask |= carries >> 7 * 0x0102040810204080 >> 56 << r
		}
		live = p.keep(live, uint8(i), mask&pending[i])
	}
	return live
}
