package inverted

import (
	"math/bits"
	"runtime"
	"slices"

	"larkmoor.example/picket/internal/index/segment/segfile"
	"larkmoor.example/picket/internal/index/vector/nearest"
	"larkmoor.example/picket/internal/text/keyword"
)

// To find the lowest lots among a common term's rows without reading them all, each term has further lists, its tiers.
// Tier 0 is the term's own list, and each tier has the sixteenth of the one below whose lots are lowest. They are
// stored as terms of their own, and add a fifteenth to the postings.
const (
	tierBits = 4
	topTier  = 4
)

// TierOf returns the highest tier that has a row with the lot.
func TierOf(lot keyword.Lot) int { return min(topTier, bits.LeadingZeros64(uint64(lot))/tierBits) }

func inTier(term keyword.Term, tier int) keyword.Term {
	return term + keyword.Term(tier)*0x9e3779b97f4a7c15
}

// TierFor returns the highest tier that is likely to have as many rows as are wanted, of so many in all.
func TierFor(wanted, among int) int {
	return min(topTier, max(0, bits.Len(uint(among/wanted))-1)/tierBits)
}

// A shortLot is the high bits of a row's lot, above its slice.
type shortLot uint32

const sliceMask = 1<<6 - 1

func shorten(lot keyword.Lot, slice keyword.Slice) shortLot {
	return shortLot(lot>>32)&^sliceMask | shortLot(slice)
}

func (l shortLot) slice() keyword.Slice { return keyword.Slice(l & sliceMask) }

// A Drawn is a row, below a number that its lot is at least. Sorting them sorts by lot, but for near ties.
type Drawn uint64

// Row returns the row.
func (d Drawn) Row() uint32 { return uint32(d) }

// LeastLot returns a number that is a little below the row's lot, or equal to it.
func (d Drawn) LeastLot() keyword.Lot { return keyword.Lot(d >> 32 << 32) }

// LowestFirst moves about so many of the rows with the lowest lots to the front, and returns how many those are.
func LowestFirst(rows []Drawn, wanted int) (n int) {
	if len(rows) <= wanted {
		return len(rows)
	}
	bound := slices.Max(rows) / Drawn(len(rows)) * Drawn(wanted) // lots are spread evenly
	for i, d := range rows {
		if d <= bound {
			rows[i], rows[n] = rows[n], d
			n++
		}
	}
	return n
}

// shareOf estimates the share of the rows that are in a slice. It only decides what is read, so it needs no verifying.
func (x *Index) shareOf(slice keyword.Slice) float64 {
	const probes = 128
	found := 0
	for i := range probes {
		if x.lots[i*x.Rows()/probes].slice() == slice {
			found++
		}
	}
	return float64(max(found, 2)) / probes // two is the share of a node that has every slice
}

// AppendSlice appends runs that have all of a slice's rows among some runs, and returns about how many rows that is.
//
// Cutting a run down to the slice costs a look at each of its rows, once. Leaving it whole costs each term a visit to
// the run, and a look at the postings of other slices. So short runs are always cut, and all are if the slice is a
// small share of few rows.
func (x *Index) AppendSlice(to []Run, slice keyword.Slice, runs []Run) (_ []Run, rows int) {
	all := nearest.CountRows(runs)
	if slice == keyword.Everything {
		return append(to, runs...), all
	}
	const shortRun, cheapRows = 128, 128
	share, longestCut := x.shareOf(slice), uint32(shortRun)
	if float64(all)*share*share <= cheapRows {
		longestCut = MaxRows
	}
	touched := shortLot(0)
	for _, r := range runs { // so that the cache misses overlap
		touched += x.lots[r.Start]
	}
	runtime.KeepAlive(touched)
	verifier, uncut := x.file.Verifier(), 0
	for _, r := range runs {
		if r.End-r.Start > longestCut {
			to, uncut = append(to, r), uncut+int(r.End-r.Start)
			continue
		}
		lots := x.lots[:r.End]
		for row := int(r.Start); row < len(lots); row++ {
			if lots[row].slice() != slice {
				continue
			}
			start := row
			for row < len(lots) && lots[row].slice() == slice {
				row++
			}
			to, rows = append(to, Run{Start: uint32(start), End: uint32(row)}), rows+row-start
		}
		verifier.Verify(segfile.Bytes(lots[r.Start:]))
	}
	return to, rows + int(share*float64(uncut))
}

// AppendTier appends each row of a slice that lies in the runs and is in a tier of a term.
func (s *Searcher) AppendTier(
	to []Drawn, x *Index, term keyword.Term, tier int, slice keyword.Slice, runs []Run,
) []Drawn {
	l := x.list(inTier(term, tier))
	whole := l.plain
	s.sampled = s.sampled[:0]
	if l.form == windowed {
		touched := uint16(0)
		for _, r := range runs { // so that the cache misses overlap
			at, _, _ := l.Guess(r.Start)
			touched += l.Postings[min(int(at), len(l.Postings)-1)]
		}
		runtime.KeepAlive(touched)
	}
	if l.form == plain && len(l.plain) <= postingsPerRun*len(runs) {
		s.sampled = appendWithin(s.sampled, l.plain, runs)
	} else {
		for _, r := range runs {
			l.plain = plainFrom(l.plain, r.Start)
			s.sampled = l.appendRun(s.sampled, r)
		}
	}
	kept := len(to)
	for _, p := range s.sampled { // without a branch on the lot, so that these misses overlap too
		to = append(to, Drawn(x.lots[p.row()])<<32|Drawn(p.row()))
	}
	for _, d := range to[kept:] {
		if to[kept] = d &^ (sliceMask << 32); slice.Has(shortLot(d >> 32).slice()) {
			kept++
		}
	}
	if to = to[:kept]; x.file.IsCopied(l.encoded) && x.file.IsCopied(segfile.Bytes(x.lots)) {
		return to
	}
	x.verifyPlain(whole)
	postings, lots := x.newListVerifier(&l), x.file.Verifier()
	for _, r := range runs {
		postings.verifyRun(r)
	}
	for _, p := range s.sampled {
		lots.Verify(segfile.Bytes(x.lots[p.row():][:1]))
	}
	return to
}

// postingsPerRun is how many postings are passed in the time of a search for one run's.
const postingsPerRun = 16

// appendWithin appends the postings that lie in some runs, but for those that have been erased.
func appendWithin(to, postings []rowPosting, runs []Run) []rowPosting {
	for _, p := range postings {
		for len(runs) > 0 && runs[0].End <= p.row() {
			runs = runs[1:]
		}
		if len(runs) > 0 && runs[0].Start <= p.row() && p.posting() != 0 {
			to = append(to, p)
		}
	}
	return to
}
