package nearest

import "slices"

// grainRows is how many rows share a bit of a sketch: few enough to tell short runs apart, and enough that
// the bits of a large segment stay in cache.
const grainRows = 32

// sketch has a bit set for each grain of rows that a filter's runs touch.
type sketch []uint64

// noRow is at the positions of a table that have no row. It lies past every grain of the segment's own.
func (s *Segment) noRow() uint32 { return uint32(s.rows + grainRows) }

// set makes it the sketch of some runs.
func (s *sketch) set(runs []Run, seg *Segment) {
	n := int(seg.noRow())/grainRows/64 + 1
	*s = slices.Grow((*s)[:0], n)[:n]
	clear(*s)
	s.add(runs)
}

func (s sketch) add(runs []Run) {
	for _, run := range runs {
		if run.Start >= run.End {
			continue
		}
		first, last := run.Start/grainRows, (run.End-1)/grainRows
		from, upTo := ^uint64(0)<<(first%64), ^uint64(0)>>(63-last%64)
		apart := uint64((int64(first/64) - int64(last/64)) >> 63) // all ones if they are in different words
		s[first/64] |= from & (upTo | apart)
		s[last/64] |= upTo & apart
		for w := first/64 + 1; w < last/64; w++ {
			s[w] = ^uint64(0)
		}
	}
}

// keep drops, in place and without a branch, the rows that are certainly outside the runs.
func (s sketch) keep(rows []uint32) []uint32 {
	n := 0
	for _, row := range rows {
		rows[n] = row
		n += int(s[row/grainRows/64] >> (row / grainRows % 64) & 1)
	}
	return rows[:n]
}

func inRuns(runs []Run, row uint32) bool {
	// Without branches: the search is over data that no predictor has seen.
	at := 0
	for n := len(runs); n > 1; n -= n / 2 {
		at += n / 2 & int((int64(runs[at+n/2].Start)-int64(row)-1)>>63)
	}
	return runs[at].Start <= row && row < runs[at].End
}
