package inverted

import (
	"larkmoor.example/picket/internal/index/kernel"
	"larkmoor.example/picket/internal/index/segment/segfile"
)

const batchGroups = kernel.MostGroups

// A batch is the groups of rows that a search looks at together. They may lie far apart. Each step goes through all of
// them for one term, so that its cache misses overlap.
type batch struct {
	groups []uint32 // rising
	masks  []uint64 // the rows of each group that are still in question
	room   struct {
		groups  [batchGroups]uint32
		masks   [batchGroups]uint64
		reached kernel.Reached
	}
	// stretches has the groups that follow one another in one window.
	stretches []kernel.Stretch
	sums      [batchGroups]kernel.RowBytes
	addends   kernel.Addends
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
	b.take(groups[:n], masks[:n])
	return runs, row
}

// take makes some groups the batch.
func (b *batch) take(groups []uint32, masks []uint64) {
	b.groups, b.masks, b.stretches = groups, masks, b.stretches[:0]
}

// dropEmpty leaves out the groups that have no rows in question.
func (b *batch) dropEmpty() {
	groups, masks, kept := b.groups, b.masks[:len(b.groups)], 0
	for i, mask := range masks {
		groups[kept], masks[kept] = groups[i], mask
		kept += int((mask | -mask) >> 63)
	}
	b.take(groups[:kept], masks[:kept])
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
		b.stretches = append(b.stretches, kernel.Stretch{
			Start: groups[first] * groupRows, End: (groups[end-1] + 1) * groupRows, At: uint32(first * groupRows),
		})
		first = end
	}
}

func (b *batch) clearSums() { clear(b.sums[:len(b.groups)]) }

// presence makes a sum of 1 of any posting.
var presence = kernel.NibbleTable{0, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1}

// keepTerm keeps the rows that are in a list, and returns its work as addSparse does.
func (b *batch) keepTerm(l *list) (work int) {
	if l.form == dense {
		kernel.KeepPresent(b.masks, l.nibbles, b.groups)
		return 2 * len(b.groups)
	}
	b.clearSums()
	work = b.addSparse(l, &presence)
	kernel.KeepSummed(b.masks, b.sums[:], 1)
	return work + 2*len(b.groups)
}

// addSparse adds to each row's sum what the table has for its posting in a list that is not dense. It returns about
// how many postings could have been added in the time.
func (b *batch) addSparse(l *list, table *kernel.NibbleTable) (work int) {
	if b.findStretches(); l.form == plain {
		return b.addPlain(l.plain, table)
	}
	return 16*len(b.stretches) + kernel.AddWindowed(b.flatSums(), &l.Windowed, b.stretches, table, &b.addends)
}

func (b *batch) flatSums() *kernel.RowSums { return (*kernel.RowSums)(segfile.Bytes(b.sums[:])) }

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
			sum := &sums[(s.At+p.row()-s.Start)%uint32(len(sums))]
			*sum = kernel.AddSaturated(*sum, table[p.posting()])
		}
	}
	return work
}
