package nearest

import (
	"encoding/binary"

	"larkmoor.example/picket/internal/index/kernel"
)

// A tileList is some tiles of one sheet, which of their rows are still of interest, and those rows' sums.
type tileList struct {
	tiles   []uint32
	pending []kernel.Mask
	sums    []kernel.Sums
	parts   []part
}

// A part is consecutive tiles of a list that share a cut: some of a cell's, or whole rows.
// It starts where the one before it ends.
type part struct {
	span
	end   int32
	along float32
}

func (l *tileList) reset() {
	l.tiles, l.pending, l.sums, l.parts = l.tiles[:0], l.pending[:0], l.sums[:0], l.parts[:0]
}

// end returns where the last part ends.
func (l *tileList) end() int32 {
	if len(l.parts) == 0 {
		return 0
	}
	return l.parts[len(l.parts)-1].end
}

// closePart makes a part of the tiles that have been added since the last one, if there are any.
func (l *tileList) closePart(p *part) {
	if int32(len(l.tiles)) > l.end() {
		l.parts = append(l.parts, *p)
		l.parts[len(l.parts)-1].end = int32(len(l.tiles))
	}
}

// pad fills up the last group with tiles that have no rows, in the last part. The kernels take whole groups.
func (l *tileList) pad() {
	for len(l.tiles)%kernel.GroupTiles != 0 {
		l.tiles, l.pending = append(l.tiles, l.tiles[len(l.tiles)-1]), append(l.pending, kernel.Mask{})
		l.parts[len(l.parts)-1].end++
	}
}

// cuts has a cut for each tile of a window.
type cuts [windowTiles + 8]byte

// set gives the tiles of some parts, the first of which starts at start, the higher of edge and their own cut.
// It reports whether edge made no difference.
func (c *cuts) set(parts []part, start int32, table *cutTable, kthScore float32, edge int) (all bool) {
	all, at := true, int32(0)
	for i := range parts {
		p := &parts[i]
		cut := table.at(p.need(p.along, kthScore))
		if edge > cut+edgeStep/2 {
			cut, all = edge, false
		}
		for ; at < p.end-start; at += 8 { // the next part overwrites the excess
			binary.NativeEndian.PutUint64(c[at:], uint64(uint8(cut))*0x0101010101010101)
		}
		at = p.end - start
	}
	return all
}
