package nearest

import "slices"

const (
	// scoreRows is how many codes are fetched from memory together.
	scoreRows = 512
	// admitRows is how many contenders are sorted and put to the filter together.
	admitRows = 32

	dotScale = codeScale * queryScale
)

// A contender is a row's product with the query, above its number, so that contenders sort as integers.
type contender int64

func (c contender) row() uint32    { return uint32(c) }
func (c contender) product() int32 { return int32(c >> 32) }

// score offers rows to the result by their codes.
func (s *Searcher) score(rows []uint32) {
	for part := range slices.Chunk(rows, scoreRows) {
		if s.stopped {
			break
		}
		s.store.dots(part, &s.query, s.dots[:])
		least := s.top.least()
		for i, product := range s.dots[:len(part)] {
			if product < least {
				continue
			}
			s.contenders = append(s.contenders, contender(product)<<32|contender(part[i]))
			if len(s.contenders) == admitRows {
				s.admit()
				least = s.top.least()
			}
		}
		s.scored += len(part)
		s.spend(len(part) * scoreCost)
	}
	s.admit()
}

// admit adds the contenders that the filter allows. Asking it costs several cache misses. So the best go
// first, to raise the kth score over the others, and it hears of a few at a time before it is asked.
func (s *Searcher) admit() {
	before := s.top.aim()
	slices.Sort(s.contenders)
	for left := s.contenders; len(left) > 0 && !s.stopped; {
		least, n := s.top.least(), 0
		for ; n < min(len(s.asking), len(left)) && left[len(left)-1-n].product() >= least; n++ {
			s.asking[n] = left[len(left)-1-n].row()
		}
		if n == 0 {
			break
		}
		if s.filter.Prepare != nil && n > 1 {
			s.filter.Prepare(s.asking[:n])
		}
		for _, c := range slices.Backward(left[len(left)-n:]) {
			if s.allows(c.row()) {
				s.top.add(Hit{Tag: s.tag, Row: c.row(), Score: float32(c.product()) * (1.0 / dotScale)})
			}
		}
		left = left[:len(left)-n]
	}
	// A centring magnifies the error of the kth score too, which must then have its tail at once.
	if s.contenders = s.contenders[:0]; s.top.crowded() || s.seg.centring != nil && s.top.aim() > before {
		s.top.settle(&s.query, s.store)
	}
}
