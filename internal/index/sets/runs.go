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
func (s *RunSet) Normalize(rows int) {
	if len(s.Runs) < 2 {
		return
	}
	if len(s.Runs) < 24 {
		slices.SortFunc(s.Runs, func(a, b Run) int { return int(a.Start) - int(b.Start) })
	} else {
		s.radixSort(bits.Len(uint(rows)))
	}
	n := 0
	for _, r := range s.Runs[1:] {
		if r.Start <= s.Runs[n].End {
			s.Runs[n].End = max(s.Runs[n].End, r.End)
		} else {
			n++
			s.Runs[n] = r
		}
	}
	s.Runs = s.Runs[:n+1]
}

func (s *RunSet) radixSort(width int) {
	from, to := s.Runs, slices.Grow(s.Spare[:0], len(s.Runs))[:len(s.Runs)]
	for shift := 0; shift < width; shift += 8 {
		var next [256]uint32
		for _, r := range from {
			next[uint8(r.Start>>(shift&31))]++
		}
		total := uint32(0)
		for i, n := range next {
			next[i], total = total, total+n
		}
		for _, r := range from {
			digit := uint8(r.Start >> (shift & 31))
			to[next[digit]] = r
			next[digit]++
		}
		from, to = to, from
	}
	s.Runs, s.Spare = from, to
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
