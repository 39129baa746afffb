package embed

import (
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"larkmoor.example/picket/internal/schema/content"
)

// Hashed is the built-in embedding: the weighted sum of one pseudo-random ±1
// vector for each distinct term of the text.
//
// It is a stored format in effect, since the vectors of chunks that came without
// one are computed again from their text. The sum is in integers, so that every
// processor gets the same bits.
type Hashed struct{}

// Embed gives a text its unit vector. Only the empty text has none.
func (Hashed) Embed(text string) (v [DefaultDimensions]float32, ok bool) {
	if text == "" {
		return v, false
	}
	var room [192]term
	terms := appendTerms(room[:0], text)
	if len(terms) == 0 {
		terms = append(terms, term{hash: xxh3.HashString(text), weight: 1})
	}
	terms = distinct(terms)
	sum := sumOf(terms)
	if sum == [DefaultDimensions]float32{} {
		sum = sumOf(terms[:1]) // the terms cancelled each other
	}
	err := content.Normalize(v[:], sum[:])
	return v, err == nil
}

// distinct keeps the first of each term. Repeats add nothing, since the words
// that a text repeats are mostly its least distinctive.
func distinct(terms []term) []term {
	seen := make(map[uint64]struct{}, min(len(terms), 4096))
	return slices.DeleteFunc(terms, func(t term) bool {
		before := len(seen)
		seen[t.hash] = struct{}{}
		return len(seen) == before
	})
}

// sumOf adds each term's weight where its hash has a 1 and subtracts it elsewhere.
// It counts in 16-bit lanes, four to a word, over as many terms as can't overflow one.
func sumOf(terms []term) (sum [DefaultDimensions]float32) {
	const lanes = 0x0001_0001_0001_0001
	var ones [DefaultDimensions]int64
	var total int64
	for block := range slices.Chunk(terms, math.MaxUint16/heaviestWeight) {
		var packed [16]uint64
		for _, t := range block {
			total += t.weight
			for i := range packed {
				packed[i] += (t.hash >> i & lanes) * uint64(t.weight)
			}
		}
		for i := range ones {
			ones[i] += int64(uint16(packed[i%16] >> (i / 16 * 16)))
		}
	}
	for i, n := range ones {
		sum[i] = float32(2*n - total)
	}
	return sum
}
