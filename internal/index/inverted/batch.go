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
	room   struct {
		groups [batchGroups]uint32
		masks  [batchGroups]uint64
	}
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
	groups, masks, n := &b.room.groups, &b.room.masks, 0
	for len(runs) > 0 && n < most {
		start, end := max(row, runs[0].Start), runs[0].End
		if start >= end {
			runs = runs[1:]
			continue
		}
		first, before := start/groupRows, uint64(0)
		if n > 0 && groups[n-1] == first { // the run before it ended in this group
			n--
			before = masks[n]
		}
		count := min(int((end-1)/groupRows-first)+1, most-n)
		for i := range count {
			groups[n+i], masks[n+i] = first+uint32(i), ^uint64(0)
		}
		row = min(end, (first+uint32(count))*groupRows)
		masks[n] <<= start % groupRows
		masks[n+count-1] &= ^uint64(0) >> (-row % groupRows)
		masks[n] |= before
		n += count
	}
	b.groups, b.masks, b.stretches = groups[:n], masks[:n], b.stretches[:0]
	return runs, row
}

// dropEmpty leaves out the groups that have no rows in question.
func (b *batch) dropEmpty() {
	groups, masks, kept := b.groups, b.masks[:len(b.groups)], 0
	for i, mask := range masks {
		groups[kept], masks[kept] = groups[i], mask
		kept += int((mask | -mask) >> 63)
	}
	b.groups, b.masks, b.stretches = groups[:kept], masks[:kept], b.stretches[:0]
}

// findStretches lists the stretches, unless it has since the groups last changed.
func (b *batch) findStretches() {
	if len(b.stretches) > 0 {
		return
	}
	for first, groups := 0, b.groups; first < len(groups); {
		end := min(len(groups), first+int(windowGroups-groups[first]%windowGroups))
		if groups[end-1]-groups[first] != uint32(end-1-first) { // they don't all follow one another
			for end = first + 1; groups[end] == groups[end-1]+1; {
				end++
			}
		}
		rows := Run{Start: groups[first] * groupRows, End: (groups[end-1] + 1) * groupRows}
		b.stretches = append(b.stretches, stretch{rows, uint32(first * groupRows)})
		first = end
	}
}

func (b *batch) clearSums() { clear(b.sums[:len(b.groups)]) }

// presence makes a sum of 1 of any posting.
var presence = kernel.NibbleTable{0, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1}

// keepTerm keeps the rows that are in a list, and returns its work as add does.
func (b *batch) keepTerm(l *list) (work int) {
	if l.form == dense {
		kernel.KeepPresent(b.masks, l.nibbles, b.groups)
		return 2 * len(b.groups)
	}
	b.clearSums()
	work = b.add(l, &presence)
	kernel.KeepSummed(b.masks, b.sums[:])
	return work + 2*len(b.groups)
}

// add adds to each row's sum what the table has for its posting in a list. It returns about how many postings of a
// list that is not dense could have been added in the time.
func (b *batch) add(l *list, table *kernel.NibbleTable) (work int) {
	if l.form == dense {
		kernel.AddNibbles(b.sums[:], l.nibbles, b.groups, table)
		return 3 * len(b.groups)
	}
	if b.findStretches(); l.form == windowed {
		return b.addWindowed(l, table)
	}
	return b.addPlain(l.plain, table)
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
