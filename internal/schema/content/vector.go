package content

import (
	"math"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/text/embed"
)

// A blob's count of chunks has the length of its vectors in the bits above countBits. Zero stands for the default.
const (
	countBits = 20
	countMask = 1<<countBits - 1
)

// countOf returns the field that counts a document's chunks. All of its vectors must be equally long.
func countOf(doc *picketv1.Document) uint32 {
	count := uint32(len(doc.Chunks))
	for _, chunk := range doc.Chunks {
		if n := len(chunk.GetVector()); n != 0 && n != embed.DefaultDimensions {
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
	return embed.DefaultDimensions
}

// vectorSize returns the bytes in each of the blob's vectors.
func (b Blob) vectorSize() int { return 4 * b.dimensions() }

// Vector gives chunk i's vector at unit length: the stored one, or else the hashed embedding of its text, provided
// that into has that length. Otherwise it gives zeros and false.
func (b Blob) Vector(i int, into []float32) (ok bool) {
	vector, _, _ := b.chunk(i)
	if len(vector) > 0 || len(into) != embed.DefaultDimensions || b.IsBlank(i) {
		return b.StoredVector(i, into)
	}
	hashed, ok := embed.Hashed{}.Embed(b.Text(i))
	copy(into, hashed[:])
	return ok
}

// StoredVector is Vector without the hashed embedding.
func (b Blob) StoredVector(i int, into []float32) (ok bool) {
	if vector, _, _ := b.chunk(i); len(vector) == 4*len(into) {
		decodeVector(into, vector)
		ok = embed.Normalize(into, into) == nil // a blank chunk's is all zeros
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
