package kernel

import (
	"encoding/binary"
	"math"
	"math/bits"
	"unsafe"
)

const (
	pickGroups = 256
	// PickTiles is the most tiles that one call of Sift or Pick takes.
	PickTiles = pickGroups * GroupTiles
)

// Mask has a bit for each row of a Tile, the lowest byte first.
type Mask [TileRows / 8]byte

// MaskOf returns the mask with these bits.
func MaskOf(rows uint16) Mask { return Mask{byte(rows), byte(rows >> 8)} }

// Bits is the inverse of MaskOf.
func (m Mask) Bits() uint16 { return le.Uint16(m[:]) }

var le = binary.LittleEndian

// liveGroups are the groups that have rows left to write: those rows, and the groups' places in the call.
type liveGroups struct {
	masks  [pickGroups]uint64
	places [pickGroups]uint8
}

// Picker is the scratch of Sift and Pick.
type Picker struct {
	liveGroups
	survivors [PickTiles]Survivor
	positions [PickTiles * TileRows]uint32
}

// A Survivor is a tile that Sift has kept: its place in the call, and the rows that passed.
type Survivor struct{ Place, Rows uint16 }

// Sift finds the rows that Pick would, but returns them by tile, in order, and changes nothing.
// The result is valid until the next call.
func (p *Picker) Sift(sums []Sums, cuts []byte, pending []Mask) []Survivor {
	live := above(p, regard[[groupRows]int8](sums), regard[[GroupTiles]byte](cuts), regard[[8]byte](pending))
	n := uint(0)
	add := func(place uint16, rows uint64) { // without a branch
		p.survivors[n%PickTiles] = Survivor{place, uint16(rows)}
		n += (uint(uint16(rows)) + math.MaxUint16) >> TileRows
	}
	for i, mask := range p.masks[:live] {
		place := uint16(p.places[uint8(i)]) * GroupTiles
		add(place, mask)
		add(place+1, mask>>TileRows)
		add(place+2, mask>>(2*TileRows))
		add(place+3, mask>>(3*TileRows))
	}
	return p.survivors[:n]
}

// Pick finds each row r whose bit is set in pending[i] and whose sums[i][r] exceeds int8(cuts[i]). It clears
// those bits, and returns 16*list[i]+r for each, in no useful order and valid until the next call.
// The list has whole groups.
//
// A mispredicted branch costs more than a group's scan. So each round takes one row from every group that
// has any left, and drops the others without a branch.
func (p *Picker) Pick(list []uint32, sums []Sums, cuts []byte, pending []Mask) []uint32 {
	groups := regard[[groupRows]int8](sums[:len(list)])
	masks := regard[[8]byte](pending[:len(list)])
	n, live := 0, above(p, groups, regard[[GroupTiles]byte](cuts[:len(list)]), masks)
	for i, mask := range p.masks[:live] {
		left := masks[p.places[i]][:]
		le.PutUint64(left, le.Uint64(left)^mask)
	}
	for live > 0 {
		positions := p.positions[n:][:live]
		n, live = n+live, 0
		for i := range positions {
			const stop = 1 << 63 // spares the count of trailing zeros its case for none
			mask, place := p.masks[uint8(i)], p.places[uint8(i)]
			row := uint32(bits.TrailingZeros64(mask | stop))
			positions[i] = list[uint32(place)*GroupTiles+row/TileRows]*TileRows + row%TileRows
			live = p.keep(live, place, mask&(mask-1))
		}
	}
	return p.positions[:n]
}

// keep lists a group after so many others if it has any rows, and returns how many are then listed.
func (g *liveGroups) keep(live int, place uint8, mask uint64) int {
	g.masks[uint8(live)], g.places[uint8(live)] = mask, place
	if mask != 0 {
		live++
	}
	return live
}

func abovePortable(p *Picker, sums [][groupRows]int8, cuts [][GroupTiles]byte, pending [][8]byte) (live int) {
	for i := range sums {
		var mask uint64
		for row := 0; row < groupRows; row += 8 {
			mask |= aboveEight(&sums[i], row, int8(cuts[i][row/TileRows]))
		}
		live = p.keep(live, uint8(i), mask&le.Uint64(pending[i][:]))
	}
	return live
}

// aboveEight returns a bit, in its place, for each of eight rows from first on whose sum exceeds cut.
func aboveEight(sums *[groupRows]int8, first int, cut int8) uint64 {
	const (
		ones = 0x0101010101010101
		tops = 0x80 * ones
	)
	// A sum exceeds the cut exactly when (sum+128) + (127-cut) carries out of its byte.
	x := le.Uint64((*[groupRows]byte)(unsafe.Pointer(sums))[first:]) ^ tops
	y := uint64(127-int(cut)) * ones
	carries := (x&y | (x|y)&(x&^tops+y&^tops)) & tops
	return carries >> 7 * 0x0102040810204080 >> 56 << first
}
