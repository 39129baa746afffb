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
	masks     [PickBlocks]uint64
	blocks    [PickBlocks]uint32
	positions [PickBlocks*BlockRows + 4]uint32
}

// Pick finds each row r whose bit is set in pending[i] and whose sums[i][r] exceeds cuts[i]. It clears
// those bits, and returns 64*blocks[i]+r for each, valid until the next call.
//
// A mispredicted branch costs more than a block's scan. So blocks without a row are dropped without a
// branch, and rows are written four at a time whether or not there are that many.
func (p *Picker) Pick(blocks []uint32, sums []Sums, cuts []int8, pending []uint64) []uint32 {
	masks := p.masks[:len(blocks)]
	above(sums[:len(blocks)], cuts[:len(blocks)], masks)
	live, pending := 0, pending[:len(blocks)]
	for i, mask := range masks {
		mask &= pending[i]
		pending[i] &^= mask
		p.masks[uint8(live)], p.blocks[uint8(live)] = mask, blocks[i]
		live += int((mask | -mask) >> 63)
	}
	n := 0
	for i, mask := range masks[:live] {
		const stop = 1 << 63 // spares the count of trailing zeros its case for none
		base, end := p.blocks[i]*BlockRows, n+bits.OnesCount64(mask)
		for ; n < end; n += 4 {
			four := (*[4]uint32)(p.positions[n : n+4])
			four[0], mask = base+uint32(bits.TrailingZeros64(mask|stop)), mask&(mask-1)
			four[1], mask = base+uint32(bits.TrailingZeros64(mask|stop)), mask&(mask-1)
			four[2], mask = base+uint32(bits.TrailingZeros64(mask|stop)), mask&(mask-1)
			four[3], mask = base+uint32(bits.TrailingZeros64(mask|stop)), mask&(mask-1)
		}
		n = end
	}
	return p.positions[:n]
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
