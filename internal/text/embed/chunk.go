package embed

import "larkmoor.example/picket/internal/schema/content"

const (
	// DefaultDimensions is the length of the hashed embedding, and of a cluster's vectors unless it is told otherwise.
	DefaultDimensions = content.DefaultDimensions
	// MaxDimensions is the greatest length of a vector.
	MaxDimensions = 2048
)

// ChunkVector is content.Blob.StoredVector, but gives the hashed embedding of a chunk that was put without a vector.
func ChunkVector(b content.Blob, i int, into []float32) (ok bool) {
	if len(into) != DefaultDimensions || !b.LacksVector(i) {
		return b.StoredVector(i, into)
	}
	hashed, ok := Hashed{}.Embed(b.Text(i))
	copy(into, hashed[:])
	return ok
}
