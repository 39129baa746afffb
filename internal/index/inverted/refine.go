package inverted

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"larkmoor.example/picket/internal/index/kernel"
	"larkmoor.example/picket/internal/index/segment/segfile"
)

// A block's bound is loose in a long query, since its terms mostly lie in different rows. Refining takes the terms one at a
// time. A row that lacks one loses that term's grade, and a block is dropped once all its rows are under the cut. Most blocks
// are only a little over it, so two or three terms settle them, where reading them would enter every list.

const (
	// leastRefined is the fewest terms for which refining costs less than reading the blocks.
	leastRefined = 4
	// refinedAtOnce is how many blocks are refined together, so that their cache misses overlap.
	refinedAtOnce = 512

	lowBits, highBits = 0x0101010101010101, 0x8080808080808080
)

// A candidate is a block that is being refined.
type candidate struct {
	// slack has a byte for each row: 128 more than the row may still lose, or less than 128 if it has lost too much.
	slack  uint64
	block  uint32
	chosen uint32 // its span's place in blockSearch.chosen
}

type refiner struct {
	order      []int // of the terms
	candidates []candidate
	// These run side by side, for the candidates that have the term in hand.
	places, blocks [refinedAtOnce + groupRows]uint32
	worths         [refinedAtOnce + groupRows]uint8
	present        [refinedAtOnce + groupRows]uint64
}

// refine drops chosen blocks in which no row can have the points that are wanted.
func (s *Searcher) refine() {
	c, r := &s.blocks, &s.refiner
	s.orderForRefining()
	for at, cut := 0, c.cut(s.least); at < len(c.chosen) && !s.effort.stopped; {
		for r.candidates = r.candidates[:0]; at < len(c.chosen) && len(r.candidates) < refinedAtOnce; at++ {
			r.takeCandidates(c, at, cut)
		}
		s.refineCandidates()
		for _, left := range r.candidates {
			c.chosen[left.chosen].Mask |= 1 << (left.block % groupRows)
		}
	}
}

func (s *Searcher) refineCandidates() {
	for _, i := range s.refiner.order {
		if len(s.refiner.candidates) > 0 {
			s.refineBy(&s.terms[i], &s.blocks.terms[i])
		}
	}
}

// orderForRefining puts first the terms that are cheapest to look up, and among those the weightiest.
func (s *Searcher) orderForRefining() {
	r := &s.refiner
	r.order = r.order[:0]
	for i := range s.terms {
		r.order = append(r.order, i)
	}
	isDense := func(l *list) int { return int(l.form / dense) }
	slices.SortFunc(r.order, func(a, b int) int {
		first, second := &s.blocks.terms[a], &s.blocks.terms[b]
		return cmp.Or(
			isDense(&s.terms[b].list)-isDense(&s.terms[a].list), isDense(&second.list)-isDense(&first.list),
			cmp.Compare(second.table[postingMask], first.table[postingMask]),
		)
	})
}

// takeCandidates moves a chosen span's blocks to the candidates, but for those that are too far over the cut to count.
func (r *refiner) takeCandidates(c *blockSearch, at int, cut uint8) {
	span := &c.chosen[at]
	for mask := span.Mask; mask != 0; mask &= mask - 1 {
		bit := uint32(bits.TrailingZeros64(mask)) % groupRows
		if sum := c.sums[span.Place][bit]; sum-cut < 128 && sum < math.MaxUint8 {
			span.Mask &^= 1 << bit
			slack := highBits + uint64(sum-cut)*lowBits
			r.candidates = append(r.candidates, candidate{slack, c.spans[span.Place]*groupRows + bit, uint32(at)})
		}
	}
}

func (s *Searcher) refineBy(t *searchTerm, grades *gradedTerm) {
	r := &s.refiner
	n := r.withTerm(grades)
	s.effort.Spend(len(r.candidates)/2 + 4*n)
	t.findRows(r.present[:n], r.blocks[:n], &s.addends)
	s.index.verifyBlocks(&t.list, r.blocks[:n])
	r.subtract(n)
}

// withTerm lists the candidates that have a term, and counts them. Like subtract, it has no branch that depends on a
// candidate, since none could be predicted.
func (r *refiner) withTerm(grades *gradedTerm) (n int) {
	candidates := r.candidates
	worths, table := r.worths[:len(candidates)], grades.table
	if nibbles := grades.nibbles; grades.form == dense {
		for i := range candidates { // a loop so tight that the cache misses overlap
			worths[i] = nibbles[candidates[i].block/groupRows][candidates[i].block%(groupRows/2)]
		}
		for i := range candidates {
			_, shift := nibbleOf(candidates[i].block)
			worths[i] = table[uint32(worths[i])>>(shift&7)&postingMask]
		}
	} else {
		for i := range candidates {
			worths[i] = table[grades.at(candidates[i].block)]
		}
	}
	for i, worth := range worths {
		r.places[n], r.blocks[n] = uint32(i), candidates[i].block
		n += int(-uint32(worth) >> 31)
	}
	return n
}

// subtract takes a term's grade from the rows that lack it, in so many listed candidates, and drops those with no row left.
func (r *refiner) subtract(listed int) {
	for i, place := range r.places[:listed] {
		r.candidates[place].lose((r.present[i] ^ lowBits) * min(uint64(r.worths[place]), 127))
	}
	r.dropLost()
}

// lose takes a byte of up to 127 from each row's slack.
func (c *candidate) lose(lost uint64) {
	c.slack = ((c.slack | highBits) - lost) & (c.slack | ^uint64(highBits))
}

func (r *refiner) dropLost() {
	candidates, n := r.candidates, 0
	for _, each := range candidates {
		candidates[n] = each
		n += int(-(each.slack & highBits >> 7) >> 63)
	}
	r.candidates = candidates[:n]
}

// findRows gives each of some rising blocks a byte for each row, which is 1 if it may have the term, and otherwise 0.
func (t *searchTerm) findRows(present []uint64, blocks []uint32, room *kernel.Addends) {
	switch t.form {
	case dense:
		nibbles := segfile.Bytes(t.nibbles)
		for i, block := range blocks { // a loop so tight that the cache misses overlap
			at, _ := nibbleOf(block * blockRows)
			present[i] = le.Uint64(nibbles[at : at+blockRows])
		}
		for i, block := range blocks {
			_, shift := nibbleOf(block * blockRows)
			present[i] = (present[i]>>shift&(postingMask*lowBits) + 127*lowBits) & highBits >> 7
		}
	case windowed:
		kernel.FindRows(present, &t.Windowed, blocks, room)
	case plain:
		rest := t.wholePlain
		for i, block := range blocks {
			present[i] = 0
			for rest = plainFrom(rest, block*blockRows); len(rest) > 0 && rest[0].row()/blockRows == block; rest = rest[1:] {
				present[i] |= 1 << (rest[0].row() % blockRows * 8)
			}
		}
	}
}
