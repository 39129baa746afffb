package nearest

import "larkmoor.example/picket/internal/index/kernel"

// A sheet is the signs of rows in some order, ready to be scanned.
type sheet struct {
	tiles []kernel.Tile
	rows  []uint32 // the row at each position, or nil in row order
}

func tilesFor(rows int) int { return (rows + tileRows - 1) / tileRows }

func (s *sheet) get(position uint32) uint64 { return s.tiles[position/tileRows].Get(position) }

func (s *sheet) set(position uint32, signs uint64) { s.tiles[position/tileRows].Set(position, signs) }
