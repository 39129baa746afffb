package embed

import (
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

func TestAVectorThatWasReadStaysOnlyWithItsText(t *testing.T) {
	doc := &picketv1.Document{}
	for i, text := range []string{"kept", "edited", "given a new vector", "emptied"} {
		doc.Chunks = append(doc.Chunks, &picketv1.Chunk{Text: text, Vector: []float32{1, float32(i)}})
	}
	TieVectors(doc)
	doc.Chunks[1].Text, doc.Chunks[2].Text, doc.Chunks[3].Text = "other", "other", ""
	doc.Chunks[2].Vector = []float32{2, 2}
	doc.Chunks = append(doc.Chunks, &picketv1.Chunk{Text: "own", Vector: []float32{3, 3}})
	DropStaleVectors(doc)
	for i, want := range [][]float32{{1, 0}, nil, {2, 2}, nil, {3, 3}} {
		require.Equal(t, want, doc.Chunks[i].Vector, i)
		require.Empty(t, doc.Chunks[i].VectorOf)
	}
}
