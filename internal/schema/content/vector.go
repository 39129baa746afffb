package content

import (
	"math"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// DefaultDimensions is the length of a blob's vectors, unless it records another.
const DefaultDimensions = 64

// A blob's count of chunks has the length of its vectors in the bits above countBits. Zero stands for the default.
const (
	countBits = 20
	countMask = 1<<countBits - 1
)

// countOf returns the field that counts a document's chunks. All of its vectors must be equally long.
func countOf(doc *picketv1.Document) uint32 {
	count := uint32(len(doc.Chunks))
	for _, chunk := range doc.Chunks {
		if n := len(chunk.GetVector()); n != 0 && n != DefaultDimensions {
			return count | uint32(n)<<countBits
		}
	}
	return count
}

// dimensions returns the length of the blob's vectors, if it has any.
func (b Blob) dimensions() int {
	if n := le.Uint32(b[chunksAt:]) >> countBits; n != 0 {
		return int(n)
	}
	return DefaultDimensions
}

// vectorSize returns the bytes in each of the blob's vectors.
func (b Blob) vectorSize() int { return 4 * b.dimensions() }

// LacksVector reports whether chunk i was put as text alone, and is not blank.
func (b Blob) LacksVector(i int) bool {
	vector, _, _ := b.chunk(i)
	return len(vector) == 0 && !b.IsBlank(i)
}

// StoredVector gives chunk i's vector at unit length, provided that into has its length. Otherwise it gives zeros and false.
func (b Blob) StoredVector(i int, into []float32) (ok bool) {
	if vector, _, _ := b.chunk(i); len(vector) == 4*len(into) {
		decodeVector(into, vector)
		ok = Normalize(into, into) == nil // a blank chunk's is all zeros
	}
	if !ok {
		clear(into)
	}
	return ok
}

func decodeVector(into []float32, b []byte) {
	for i := range into {
		into[i] = math.Float32frombits(le.Uint32(b[4*i:]))
	}
}
