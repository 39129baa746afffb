package sets

import (
	"math/bits"
	"slices"

	"larkmoor.example/picket/internal/index/vector/nearest"
)

// A Run is consecutive rows of one segment.
type Run = nearest.Run

// AppendRun appends a run that may be empty, and joins it to the last if they touch.
func AppendRun(runs []Run, r Run) []Run {
	if r.Start == r.End {
		return runs
	}
	if last := len(runs) - 1; last >= 0 && runs[last].End == r.Start {
		runs[last].End = r.End
		return runs
	}
	return append(runs, r)
}

// A RunSet gathers runs in any order, and is reused from search to search.
type RunSet struct {
	Runs, Spare []Run
}

// Normalize sorts the runs, all below rows, and joins those that touch.
func (s *RunSet) Normalize(rows int) { s.Runs, s.Spare = normalize(s.Runs, s.Spare, rows) }

// normalize sorts ranges, all below size, and joins those that touch. It returns them in the memory of either slice,
// and the other for the next call.
func normalize[T Run | Span](ranges, spare []T, size int) (normal, unused []T) {
	switch {
	case len(ranges) < 2:
		return ranges, spare
	case len(ranges) < 24:
		slices.SortFunc(ranges, func(a, b T) int { return int(Run(a).Start) - int(Run(b).Start) })
	default:
		ranges, spare = radixSort(ranges, slices.Grow(spare[:0], len(ranges))[:len(ranges)], bits.Len(uint(size)))
	}
	n, last := 0, Run(ranges[0])
	for _, r := range ranges[1:] {
		// Whether two touch is a toss-up, so this is written for conditional moves.
		ranges[n] = T(last)
		apart := uint32((int64(last.End) - int64(Run(r).Start)) >> 63)
		n += int(apart & 1)
		last = Run{Start: last.Start&^apart | Run(r).Start&apart, End: max(last.End, Run(r).End)}
	}
	ranges[n] = T(last)
	return ranges[:n+1], spare
}

// radixSort sorts ranges by their starts, which have so many bits, with the help of as long a slice.
func radixSort[T Run | Span](from, to []T, width int) (sorted, unused []T) {
	var counts [4][256]uint32
	for _, r := range from {
		start := Run(r).Start
		counts[0][uint8(start)]++
		counts[1][uint8(start>>8)]++
		counts[2][uint8(start>>16)]++
		counts[3][uint8(start>>24)]++
	}
	for pass := 0; 8*pass < width; pass++ {
		next, total := &counts[pass], uint32(0)
		for i, n := range next {
			next[i], total = total, total+n
		}
		for _, r := range from {
			digit := uint8(Run(r).Start >> (8 * pass & 31))
			at := next[digit]
			next[digit], to[at] = at+1, r
		}
		from, to = to, from
	}
	return from, to
}

// Intersect returns the rows in two normal lists, of which the first may be
// the set's own, and the second is not empty.
func (s *RunSet) Intersect(mine, other []Run) []Run {
	if len(mine) == 1 && mine[0].Start <= other[0].Start && mine[0].End >= other[len(other)-1].End {
		return other
	}
	out := s.Spare[:0]
	for len(mine) > 0 && len(other) > 0 {
		a, b := mine[0], other[0]
		switch {
		case a.End <= b.Start:
			mine = nearest.SkipTo(mine, b.Start)
		case b.End <= a.Start:
			other = nearest.SkipTo(other, a.Start)
		default:
			out = append(out, Run{Start: max(a.Start, b.Start), End: min(a.End, b.End)})
			if a.End < b.End {
				mine = mine[1:]
			} else {
				other = other[1:]
			}
		}
	}
	s.Runs, s.Spare = out, s.Runs
	return out
}

// Invert replaces normal runs by the gaps between them, below rows.
func (s *RunSet) Invert(rows int) {
	gaps, at := s.Spare[:0], uint32(0)
	for _, r := range s.Runs {
		gaps, at = AppendRun(gaps, Run{Start: at, End: r.Start}), r.End
	}
	s.Runs, s.Spare = AppendRun(gaps, Run{Start: at, End: uint32(rows)}), s.Runs
}
