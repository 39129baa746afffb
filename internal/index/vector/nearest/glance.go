package nearest

import (
	"encoding/binary"
	"slices"

	"larkmoor.example/picket/internal/index/kernel"
	"larkmoor.example/picket/internal/index/segment/segfile"
)

const (
	// Levels is how many a Glance tells apart. Each is so many neighbouring sums of signs.
	Levels, sumsPerLevel = 64, 256 / 64
	// glanceStep is how finely it bounds scores.
	glanceStep = 1.0 / 64
)

// A Glance bounds the scores of any of a segment's rows by their signs alone, for a fraction of what their codes would
// cost. The bound is a scan's cut, turned round. So a row exceeds it no more often than a scan misses one, and that
// chance owes nothing to the other rows.
type Glance struct {
	// AtMost has the bound for each level.
	AtMost [Levels]float32

	target target
	signs  []kernel.Tile
	tiles  []uint32
	sums   []kernel.Sums
}

// Glance returns one for the query of the last Start, for rows that are known to score no more than highest. It is valid
// until the next call of either.
func (s *Searcher) Glance(seg *Segment, highest float32) *Glance {
	g := &s.glance
	g.signs = seg.scanned.tiles
	g.target.start(seg.centring, &s.query, highest)
	bound := highest
	for level := Levels - 1; level >= 0; level-- {
		greatestSum := (level+1)*sumsPerLevel - 129
		for bound > 0 && greatestSum <= rowCuts.at(g.target.need(bound-glanceStep)) {
			bound -= glanceStep
		}
		g.AtMost[level] = bound
	}
	return g
}

// SetLevels gives each of some blocks of eight rows a byte for each row, which is its level.
func (g *Glance) SetLevels(levels []uint64, blocks []uint32) {
	const tileBlocks, ones = tileRows / kernel.BlockRows, 0x0101010101010101
	g.tiles = g.tiles[:0]
	for _, block := range blocks {
		g.tiles = append(g.tiles, block/tileBlocks)
	}
	for len(g.tiles)%kernel.GroupTiles != 0 {
		g.tiles = append(g.tiles, g.tiles[0])
	}
	g.sums = slices.Grow(g.sums[:0], len(g.tiles))[:len(g.tiles)]
	kernel.Fetch(g.signs, g.tiles, len(g.tiles))
	kernel.Scan(g.signs, g.tiles, &g.target.table, g.sums)
	sums := segfile.Bytes(g.sums)
	for i, block := range blocks {
		eight := binary.LittleEndian.Uint64(sums[i*tileRows+int(block%tileBlocks)*kernel.BlockRows:])
		levels[i] = (eight ^ 0x80*ones) / sumsPerLevel & ((Levels - 1) * ones)
	}
}
