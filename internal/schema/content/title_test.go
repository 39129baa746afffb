package content

import (
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/metadata"
)

func TestATitleIsErasedWithAGatewaysSeal(t *testing.T) {
	old := []byte("the secret that sealed it")
	doc := &picketv1.Document{
		Id: "d", Title: "struck title", Metadata: map[string]string{"title": " struck\ntitle", "line": "home"},
		MetadataLists: metadata.Lists{"perils": metadata.List("fire", "water")},
		Chunks:        []*picketv1.Chunk{{Text: "struck title"}, {Text: "kept", Vector: make([]float32, 64)}},
	}
	blob, sealer := NewSealer(old).Encode(7, doc), NewSealer([]byte("a newer secret"), old)
	erasure := &wire.LabelErasure{Title: true}
	require.NoError(t, sealer.SealErasure(blob, erasure))

	erased := blob.Blank([]uint32{0}).Erased(erasure)
	require.NotContains(t, string(erased), "struck")
	opened, err := sealer.Open(blob.Key(), erased)
	require.NoError(t, err)
	require.Equal(t, map[string]string{"line": "home"}, opened.Metadata)
	require.Equal(t, []string{"fire", "water"}, metadata.Items(opened.MetadataLists["perils"]))
	require.Equal(t, "kept", opened.Chunks[1].Text)
	require.ErrorIs(t, sealer.Verify(blob.Key(), blob.Untitled()), ErrBadSeal, "an index node can't do it alone")
}
