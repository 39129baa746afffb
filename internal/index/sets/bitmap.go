package sets

import "math/bits"

// A Bitmap has room for one bit past its stated size, which stays clear.
type Bitmap []uint64

// NewBitmap returns an empty set of numbers up to size.
func NewBitmap(size int) Bitmap { return make(Bitmap, size/64+1) }

// Cleared returns an empty bitmap, in b's memory if that is enough.
func (b Bitmap) Cleared(size int) Bitmap {
	if cap(b) <= size/64 {
		return NewBitmap(size + size/4).Cleared(size)
	}
	b = b[:size/64+1]
	clear(b)
	return b
}

func (b Bitmap) Has(i uint32) bool { return b.Word(i/64)>>(i%64)&1 != 0 }

func (b Bitmap) Set(i uint32) { b[i/64] |= 1 << (i % 64) }

func (b Bitmap) SetRuns(runs []Run) {
	for _, r := range runs {
		b.SetSpan(Span{r.Start, r.End})
	}
}

func (b Bitmap) SetSpan(s Span) {
	first, last := s.Start/64, s.End/64
	head, tail := ^uint64(0)<<(s.Start%64), uint64(1)<<(s.End%64)-1
	if first == last {
		b[first] |= head & tail
		return
	}
	b[first] |= head
	for i := first + 1; i < last; i++ {
		b[i] = ^uint64(0)
	}
	b[last] |= tail
}

func (b Bitmap) ClearSpan(s Span) {
	first, last := s.Start/64, s.End/64
	head, tail := ^uint64(0)<<(s.Start%64), uint64(1)<<(s.End%64)-1
	if first == last {
		b[first] &^= head & tail
		return
	}
	b[first] &^= head
	clear(b[first+1 : last])
	b[last] &^= tail
}

// Add sets the bits of another bitmap, which is no longer.
func (b Bitmap) Add(other Bitmap) {
	for i, word := range other {
		b[i] |= word
	}
}

// Word returns 0 beyond the bitmap's end.
func (b Bitmap) Word(i uint32) uint64 {
	if int(i) < len(b) {
		return b[i]
	}
	return 0
}

// AppendSpans appends the stretches of bits that are in b and not in another bitmap, which may be nil.
func (b Bitmap) AppendSpans(spans []Span, except Bitmap) []Span {
	var carry uint64
	var start uint32
	for i := range uint32(len(b)) {
		word := b[i] &^ except.Word(i)
		if word == -carry {
			continue // all of it is as the bit before
		}
		for edges := word ^ (word<<1 | carry); edges != 0; edges &= edges - 1 {
			bit := bits.TrailingZeros64(edges)
			if at := i*64 + uint32(bit); word>>bit&1 != 0 {
				start = at
			} else {
				spans = append(spans, Span{start, at})
			}
		}
		carry = word >> 63
	}
	return spans
}

// A Span is a half-open range of anything but rows.
type Span struct{ Start, End uint32 }

// A Ranking is a set of numbers that counts its members below any number.
type Ranking []struct {
	bits   uint64
	before uint32
}

// NewRanking returns an empty ranking of numbers up to size.
func NewRanking(size int) Ranking { return make(Ranking, size/64+1) }

func (r Ranking) Add(i uint32) { r[i/64].bits |= 1 << (i % 64) }

// Seal follows the last add, and returns the number of members.
func (r Ranking) Seal() (total uint32) {
	for i := range r {
		r[i].before = total
		total += uint32(bits.OnesCount64(r[i].bits))
	}
	return total
}

func (r Ranking) Below(i uint32) uint32 {
	w := &r[i/64]
	return w.before + uint32(bits.OnesCount64(w.bits&(1<<(i%64)-1)))
}
