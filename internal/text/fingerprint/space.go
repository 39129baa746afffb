package fingerprint

import (
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/markset"
)

// A chunk with only a vector is marked by that vector, which another embedding replaces. So its document also gets a mark
// of the embedding. Under any other, each such chunk might be the retracted one.

// A Space names an embedding.
type Space string

func isOnlyAVector(chunk *picketv1.Chunk) bool {
	return len(chunk.GetVector()) > 0 && len(fold(chunk.GetText())) == 0
}

func (s Space) marks() Marks { return setOf([]mark{markset.NewMark([]byte(s), markset.VectorSpace)}) }

// Mark returns the space's mark if one of some retracted chunks needs it.
func (s Space) Mark(retracted []*picketv1.Chunk) Marks {
	if !slices.ContainsFunc(retracted, isOnlyAVector) {
		return nil
	}
	return s.marks()
}

// Suspects returns the positions of the chunks that may have been retracted in another space, and the marks that say so.
func (s Space) Suspects(marks Marks, chunks []*picketv1.Chunk) (positions []uint32, others Marks) {
	if others = marks.ofKind(markset.VectorSpace).Without(s.marks()); len(others) == 0 {
		return nil, nil
	}
	for i, chunk := range chunks {
		if isOnlyAVector(chunk) {
			positions = append(positions, uint32(i))
		}
	}
	if len(positions) == 0 {
		return nil, nil
	}
	return positions, others
}
