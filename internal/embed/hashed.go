package embed

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"
)

// Hashed is the built-in embedding: the weighted sum of one pseudo-random ±1
// vector for each distinct term of the text.
//
// It is a stored format in effect, since the vectors of chunks that came without
// one are computed again from their text. The sum is in integers, so that every
// processor gets the same bits.
type Hashed struct{}

// Embed implements Embedder.
func (Hashed) Embed(text string) (v [Dimensions]float32, ok bool) {
	if text == "" {
		return v, false
	}
	var room [192]term
	terms := appendTerms(room[:0], text)
	if len(terms) == 0 {
		terms = append(terms, term{hash: xxh3.HashString(text), weight: 1})
	}
	slices.SortFunc(terms, func(a, b term) int {
		if a.hash == b.hash {
			return cmp.Compare(b.weight, a.weight)
		}
		return cmp.Compare(a.hash, b.hash)
	})
	terms = slices.CompactFunc(terms, func(a, b term) bool { return a.hash == b.hash })
	sum := sumOf(terms)
	if sum == [Dimensions]float32{} {
		sum = sumOf(terms[:1]) // the terms cancelled each other
	}
	v, err := Normalize(sum[:])
	return v, err == nil
}

// sumOf adds each term's weight where its hash has a 1 and subtracts it elsewhere.
func sumOf(terms []term) (sum [Dimensions]float32) {
	var ones [Dimensions]int64
	var total int64
	for _, t := range terms {
		total += t.weight
		for i := range ones {
			ones[i] += t.weight & -int64(t.hash>>i&1)
		}
	}
	for i, n := range ones {
		sum[i] = float32(2*n - total)
	}
	return sum
}
