package kernel

import "math/bits"

// A Group is consecutive tiles that one step of Stream takes.
type Group [GroupTiles]Tile

// A Find is a row that Stream has found: its place among the rows of the call, and its sum.
type Find struct {
	Place uint16
	Sum   int8
}

// Streamer is the scratch of Stream.
type Streamer struct {
	liveGroups
	sums  [pickGroups][groupRows]int8
	finds [PickTiles * TileRows]Find
}

// Stream finds the rows of some consecutive tiles whose sums, as Scan has them, exceed cut. It takes up to PickTiles,
// in whole groups. The result is in no useful order, and valid until the next call.
//
// It reads nothing but the tiles, once and in order, which lets the processor fetch them while it adds.
func (s *Streamer) Stream(tiles []Tile, t *Table, cut int8) []Find {
	n, live := 0, stream(s, regard[Group](tiles), t, cut)
	// As in Pick, each round takes one row from every group that has any left.
	for live > 0 {
		finds := s.finds[n:][:live]
		n, live = n+live, 0
		for i := range finds {
			const stop = 1 << 63
			mask, place := s.masks[uint8(i)], s.places[uint8(i)]
			row := bits.TrailingZeros64(mask|stop) % groupRows
			finds[i] = Find{uint16(place)*groupRows + uint16(row), s.sums[place][row]}
			live = s.keep(live, place, mask&(mask-1))
		}
	}
	return s.finds[:n]
}

func streamPortable(s *Streamer, groups []Group, t *Table, cut int8) (live int) {
	list, sums := [GroupTiles]uint32{0, 1, 2, 3}, regard[Sums](s.sums[:])
	for i := range groups {
		scanPortable(groups[i][:], list[:], t, sums[i*GroupTiles:])
		var mask uint64
		for row := 0; row < groupRows; row += 8 {
			mask |= aboveEight(&s.sums[i], row, cut)
		}
		live = s.keep(live, uint8(i), mask)
	}
	return live
}
