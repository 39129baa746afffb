package long

import (
	"context"
	"math"

	"larkmoor.example/picket/internal/index/kernel"
	"larkmoor.example/picket/internal/index/pages"
	"larkmoor.example/picket/internal/index/segment/segfile"
)

const lineRows = kernel.LineRows

// A query's components differ in size: its largest eighth say as much about a score as half of them taken in order do.
// So a segment that has records keeps their signs a third time, with a column for each component, and a search reads only
// the columns that matter most to its query. They are made when the segment is, or is loaded, and are never stored.
//
// A few more columns put each row in a class by its offset, which also gives its distance from the mean.
type columns struct {
	lines  []kernel.Line
	stride int // lines in a column
	// edges has the least offset of each class, and then the greatest of the last.
	edges [kernel.Classes + 1]float32
}

// makeColumns does nothing in a segment without records.
func (s *Segment) makeColumns(ctx context.Context) error {
	if !s.hasRecords() {
		return nil
	}
	c, width := &s.columns, s.engine.width
	c.stride = (s.Rows()+lineRows-1)/lineRows | 1 // odd, so that the columns don't compete for the same places in a cache
	c.lines = pages.Allocate[kernel.Line](s.arena, (width+kernel.ClassBits)*c.stride)
	if err := s.arena.Err(); err != nil {
		return err
	}
	c.setEdges(s)
	blocks := make([][blockRows]uint64, s.engine.slices+1)
	for group := range groupsFor(s.Rows()) {
		clear(blocks)
		for row := group * blockRows; row < min(s.Rows(), (group+1)*blockRows); row++ {
			for slice, word := range segfile.Values[uint64](s.records.bytes(row))[:s.engine.slices] {
				blocks[slice][row%blockRows] = word
			}
			blocks[s.engine.slices][row%blockRows] = c.classOf(s.offsetOf(row))
		}
		for i := range blocks {
			transpose(&blocks[i])
		}
		for column := range width + kernel.ClassBits {
			*c.word(column, group) = blocks[column/kernel.Dim][column%kernel.Dim]
		}
		if err := pace(ctx, group); err != nil {
			return err
		}
	}
	return nil
}

func (s *Segment) offsetOf(row int) float32 { return float32(s.sketch.factor(row).Offset) / factorUnit }

// setEdges spreads the classes evenly over the usual offsets. Those at the ends take all the others.
func (c *columns) setEdges(s *Segment) {
	// These are in standard deviations. Rows with high offsets need least of their signs, so they are told apart further out.
	const lowest, step = -2.2, 0.36
	var squares, count float64
	var greatest float32
	for row, scale := range s.scales {
		if offset := s.offsetOf(row); scale > noVector {
			squares, count, greatest = squares+float64(offset*offset), count+1, max(greatest, offset)
		}
	}
	deviation := sqrt(float32(squares / max(count, 1)))
	for i := range c.edges {
		c.edges[i] = min(greatest, (lowest+step*float32(i))*deviation)
	}
	c.edges[0], c.edges[kernel.Classes] = math.MinInt16/factorUnit, greatest
}

func (c *columns) classOf(offset float32) (class uint64) {
	for step := uint64(kernel.Classes / 2); step > 0; step /= 2 {
		if offset >= c.edges[class+step] {
			class += step
		}
	}
	return class
}

// word returns the bits of a group's rows in a column.
func (c *columns) word(column, group int) *uint64 {
	return &c.lines[column*c.stride+group/kernel.LineWords][group%kernel.LineWords]
}

// blank clears a row in every column. Its race with searches is that of eraser.eraseRow.
//
//go:norace
func (c *columns) blank(row int) {
	for column := 0; column*c.stride < len(c.lines); column++ {
		*c.word(column, row/blockRows) &^= 1 << (row % blockRows)
	}
}

// transpose swaps bit j of word i with bit i of word j. It swaps the corners of ever smaller squares.
func transpose(words *[blockRows]uint64) {
	for size, low := 32, uint64(math.MaxUint32); size > 0; size, low = size/2, low^low<<(size/2) {
		for first := 0; first < blockRows; first += 2 * size {
			for i := first; i < first+size; i++ {
				differing := (words[i]>>size ^ words[i+size]) & low
				words[i] ^= differing << size
				words[i+size] ^= differing
			}
		}
	}
}
