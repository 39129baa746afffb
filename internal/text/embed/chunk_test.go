package embed

import (
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/content"
)

func TestAChunkWithoutAVectorHasItsTextsUntilItIsBlank(t *testing.T) {
	chunk := &picketv1.Chunk{Text: "flood exclusion", Metadata: map[string]string{"heading": "no part of the text"}}
	doc := &picketv1.Document{Id: "policy", Chunks: []*picketv1.Chunk{chunk}}
	blob := content.NewSealer([]byte("secret")).Encode(1, doc)
	var got [DefaultDimensions]float32
	require.True(t, ChunkVector(blob, 0, got[:]))
	want, _ := Hashed{}.Embed("flood exclusion")
	require.Equal(t, want, got)
	require.False(t, ChunkVector(blob.Blank([]uint32{0}), 0, got[:]))
	require.Zero(t, got)
}
