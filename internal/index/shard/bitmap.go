package shard

import "math/bits"

// A bitmap has room for one bit past its stated size, which stays clear.
type bitmap []uint64

func newBitmap(size int) bitmap { return make(bitmap, size/64+1) }

// cleared returns an empty bitmap, in b's memory if that is enough.
func (b bitmap) cleared(size int) bitmap {
	if cap(b) <= size/64 {
		return newBitmap(size + size/4).cleared(size)
	}
	b = b[:size/64+1]
	clear(b)
	return b
}

func (b bitmap) has(i uint32) bool { return b.word(i/64)>>(i%64)&1 != 0 }

func (b bitmap) set(i uint32) { b[i/64] |= 1 << (i % 64) }

func (b bitmap) setRuns(runs []run) {
	for _, r := range runs {
		b.setSpan(span{r.Start, r.End})
	}
}

func (b bitmap) setSpan(s span) {
	first, last := s.start/64, s.end/64
	head, tail := ^uint64(0)<<(s.start%64), uint64(1)<<(s.end%64)-1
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

func (b bitmap) clearSpan(s span) {
	first, last := s.start/64, s.end/64
	head, tail := ^uint64(0)<<(s.start%64), uint64(1)<<(s.end%64)-1
	if first == last {
		b[first] &^= head & tail
		return
	}
	b[first] &^= head
	clear(b[first+1 : last])
	b[last] &^= tail
}

// add sets the bits of another bitmap, which is no longer.
func (b bitmap) add(other bitmap) {
	for i, word := range other {
		b[i] |= word
	}
}

// whole returns the span of all the words.
func (b bitmap) whole() span { return span{0, uint32(len(b))} }

// word returns 0 beyond the bitmap's end.
func (b bitmap) word(i uint32) uint64 {
	if int(i) < len(b) {
		return b[i]
	}
	return 0
}

// appendSpans appends the stretches of bits that are in some words of b, and in neither of two other bitmaps, which
// may be nil. The last bit of those words must be clear.
func (b bitmap) appendSpans(spans []span, words span, except, nor bitmap) []span {
	return appendStretches(spans, words, func(i uint32) uint64 { return b[i] &^ except.word(i) &^ nor.word(i) })
}

// appendStretches appends the stretches of bits in some words, whose last bit must be clear.
func appendStretches(spans []span, words span, wordAt func(uint32) uint64) []span {
	var carry uint64
	var start uint32
	for i := words.start; i < words.end; i++ {
		word := wordAt(i)
		if word == -carry {
			continue // all of it is as the bit before
		}
		for edges := word ^ (word<<1 | carry); edges != 0; edges &= edges - 1 {
			bit := bits.TrailingZeros64(edges)
			if at := i*64 + uint32(bit); word>>bit&1 != 0 {
				start = at
			} else {
				spans = append(spans, span{start, at})
			}
		}
		carry = word >> 63
	}
	return spans
}

// A span is a half-open range of anything but rows.
type span struct{ start, end uint32 }

// A ranking is a set of numbers that counts its members below any number.
type ranking []struct {
	bits   uint64
	before uint32
}

func newRanking(size int) ranking { return make(ranking, size/64+1) }

func (r ranking) add(i uint32) { r[i/64].bits |= 1 << (i % 64) }

// seal follows the last add, and returns the number of members.
func (r ranking) seal() (total uint32) {
	for i := range r {
		r[i].before = total
		total += uint32(bits.OnesCount64(r[i].bits))
	}
	return total
}

func (r ranking) below(i uint32) uint32 {
	w := &r[i/64]
	return w.before + uint32(bits.OnesCount64(w.bits&(1<<(i%64)-1)))
}
