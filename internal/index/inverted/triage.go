package inverted

import "math/bits"

// A Triage is told, in rising order, of rows that have a term, before they are scored. It returns the next row that it
// wants: the same one to have it scored and collected, a later one to pass over those before it, or MaxRows to stop.
//
// It is for a search that wants documents whatever their points. There bounds rule out nothing, and scoring every row
// would be nearly all the work.
type Triage func(row uint32) (next uint32)

// offerTriaged is offerPromising for a search that has a Triage.
func (s *Searcher) offerTriaged(reached []uint8) {
	for _, i := range reached {
		for mask := s.masks[i]; mask != 0 && s.triagedTo < MaxRows; mask &= mask - 1 {
			row := s.groups[i]*groupRows + uint32(bits.TrailingZeros64(mask))
			if row < s.triagedTo {
				continue
			}
			if s.triagedTo = s.Triage(row); s.triagedTo == row {
				s.score(row)
			}
			if len(s.pending) == rowsAtOnce {
				s.offerPending()
			}
		}
	}
	s.offerPending()
}
