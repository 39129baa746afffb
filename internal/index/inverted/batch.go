package inverted

import (
	"math/bits"

	"larkmoor.example/picket/internal/index/kernel"
	"larkmoor.example/picket/internal/index/segfile"
)

const batchGroups = kernel.MostGroups

// A batch is the groups of rows that a search looks at together. They may lie far apart. Each step goes through all of
// them for one term, so that its cache misses overlap.
type batch struct {
	groups []uint32 // rising
	masks  []uint64 // the rows of each group that are still in question
	// stretches has the groups that follow one another in one window.
	stretches []stretch
	sums      [batchGroups]kernel.RowBytes
	touched   uint32 // keeps alive the loads that only fill the cache
}

// A stretch is some rows, and the place of the first among the sums.
type stretch struct {
	Run
	at uint32
}

// fill takes up to so many groups from the runs, from a row on. It returns the runs that are left, and the next row.
func (b *batch) fill(runs []Run, row uint32, most int) (left []Run, next uint32) {
	groups, masks := b.groups[:0], b.masks[:0]
	for ; len(runs) > 0; runs = runs[1:] {
		end := runs[0].End
		for row = max(row, runs[0].Start); row < end; row = min(end, row&^(groupRows-1)+groupRows) {
			group, mask := row/groupRows, ^uint64(0)<<(row%groupRows)
			if end/groupRows == group {
				mask &= 1<<(end%groupRows) - 1
			}
			switch last := len(groups) - 1; {
			case last >= 0 && groups[last] == group:
				masks[last] |= mask
			case len(groups) == most:
				b.set(groups, masks)
				return runs, row
			default:
				groups, masks = append(groups, group), append(masks, mask)
			}
			for ; (row/groupRows+2)*groupRows <= end && len(groups) < most; row += groupRows { // whole groups follow
				groups, masks = append(groups, row/groupRows+1), append(masks, ^uint64(0))
			}
		}
	}
	b.set(groups, masks)
	return nil, row
}

func (b *batch) set(groups []uint32, masks []uint64) {
	b.groups, b.masks, b.stretches = groups, masks, b.stretches[:0]
	for first := 0; first < len(groups); {
		end := first + 1
		for end < len(groups) && groups[end] == groups[end-1]+1 && groups[end]%windowGroups != 0 {
			end++
		}
		rows := Run{Start: groups[first] * groupRows, End: (groups[end-1] + 1) * groupRows}
		b.stretches = append(b.stretches, stretch{rows, uint32(first * groupRows)})
		first = end
	}
	clear(b.sums[:len(groups)])
}

// dropEmpty leaves out the groups that have no rows in question, and clears the sums.
func (b *batch) dropEmpty() {
	kept := 0
	for i, mask := range b.masks {
		b.groups[kept], b.masks[kept] = b.groups[i], mask
		if mask != 0 {
			kept++
		}
	}
	b.set(b.groups[:kept], b.masks[:kept])
}

// add adds to each row's sum what the table has for its posting in a list. It returns about how many postings of a
// list that is not dense could have been added in the time.
func (b *batch) add(l *list, table *kernel.NibbleTable) (work int) {
	switch l.form {
	case dense:
		kernel.AddNibbles(b.sums[:], l.nibbles, b.groups, table)
		return 3 * len(b.groups)
	case windowed:
		return b.addWindowed(l, table)
	default:
		return b.addPlain(l.plain, table)
	}
}

type flatSums = [batchGroups * groupRows]uint8

func (b *batch) flatSums() *flatSums { return (*flatSums)(segfile.Bytes(b.sums[:])) }

func (b *batch) addWindowed(l *list, table *kernel.NibbleTable) (work int) {
	const margin = 16 // half a cache line, for the guess's error
	touched := b.touched
	for _, s := range b.stretches { // a loop so tight that the cache misses overlap
		at, _, _ := l.guess(s.Start)
		touched += uint32(l.short[max(0, int(at)-margin)]) + uint32(l.short[min(int(at)+margin, len(l.short)-1)])
	}
	b.touched = touched
	for _, s := range b.stretches {
		work += 16 + addShort(b.flatSums(), l.from(s.Start), s, table)
	}
	return work
}

// addShort adds those of a window's postings that lie in a stretch, which are the first, and counts them.
func addShort(sums *flatSums, postings []uint16, s stretch, table *kernel.NibbleTable) int {
	first := s.Start % windowRows
	end, shift := (first+s.End-s.Start)<<postingBits, s.at-first
	add := func(p uint16) {
		sum := &sums[(uint32(p>>postingBits)+shift)%uint32(len(sums))]
		*sum = kernel.AddSaturated(*sum, table[p&postingMask])
	}
	_, _ = sums[0], table[0]
	rest := postings
	for ; len(rest) >= 4 && uint32(rest[3]) < end; rest = rest[4:] {
		add(rest[0])
		add(rest[1])
		add(rest[2])
		add(rest[3])
	}
	for ; len(rest) > 0 && uint32(rest[0]) < end; rest = rest[1:] {
		add(rest[0])
	}
	return len(postings) - len(rest)
}

func (b *batch) addPlain(postings []rowPosting, table *kernel.NibbleTable) (work int) {
	sums, stretches := b.flatSums(), b.stretches
	for _, p := range postings {
		work++
		for p.row() >= stretches[0].End {
			if stretches = stretches[1:]; len(stretches) == 0 {
				return work
			}
		}
		if s := stretches[0]; p.row() >= s.Start {
			sum := &sums[(s.at+p.row()-s.Start)%uint32(len(sums))]
			*sum = kernel.AddSaturated(*sum, table[p.posting()])
		}
	}
	return work
}

// rows yields each row that is still in question, with its sum.
func (b *batch) rows(yield func(row uint32, sum uint8) bool) {
	for i, mask := range b.masks {
		for ; mask != 0; mask &= mask - 1 {
			bit := uint32(bits.TrailingZeros64(mask)) % groupRows
			if !yield(b.groups[i]*groupRows+bit, b.sums[i][bit]) {
				return
			}
		}
	}
}
