package inverted

import (
	"math/bits"

	"larkmoor.example/picket/internal/index/segment/segfile"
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

// AppendTier appends each row of a slice that lies in the runs and is in a tier of a term.
func (s *Searcher) AppendTier(
	to []Drawn, x *Index, term keyword.Term, tier int, slice keyword.Slice, runs []Run,
) []Drawn {
	l := x.list(inTier(term, tier))
	whole := l.plain
	s.sampled = s.sampled[:0]
	for _, r := range runs {
		l.plain = plainFrom(l.plain, r.Start)
		s.sampled = l.appendRun(s.sampled, r)
	}
	for _, p := range s.sampled {
		if lot := x.lots[p.row()]; slice.Has(lot.slice()) {
			to = append(to, Drawn(lot&^sliceMask)<<32|Drawn(p.row()))
		}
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
