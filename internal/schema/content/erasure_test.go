package content

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/markset"
	"larkmoor.example/picket/internal/schema/wire"
)

func erasureOf(positions []uint32, values ...string) *wire.LabelErasure {
	var marks []markset.Mark
	for _, value := range values {
		marks = append(marks, markset.ValueMark(value))
	}
	e := &wire.LabelErasure{Values: markset.Of(marks)}
	for _, position := range positions {
		e.Chunks = append(e.Chunks, &wire.ChunkSeal{Position: position})
	}
	return e
}

// Two erasures and a chunk's retraction follow each other. The gateway seals the second from a replica that has applied any of
// the other steps, and each replica applies them in an order of its own.
func TestChunksLoseTheirWithheldValuesInAnyOrder(t *testing.T) {
	sealer := NewSealer([]byte("a secret"))
	blob := sealer.Encode(7, &picketv1.Document{Id: "d", Metadata: map[string]string{"about": "first secret"}, Chunks: []*picketv1.Chunk{
		{Text: "one", Metadata: map[string]string{"next": "first secret", "page": "1"}, Vector: make([]float32, 64)},
		{Text: "two", Metadata: map[string]string{"last": "first secret", "next": "second secret"}},
		{Text: "three", Metadata: map[string]string{"last": "second secret"}},
	}})
	first := erasureOf([]uint32{0, 1}, "first secret")
	require.NoError(t, sealer.SealErasure(blob, first))
	someSteps := func(random *rand.Rand) Blob {
		b := blob
		for range random.IntN(3) {
			if random.IntN(2) == 0 {
				b = b.Erased(first)
			} else {
				b = b.Blank([]uint32{1})
			}
		}
		return b
	}
	var outcome Blob
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		second := erasureOf([]uint32{0, 1, 2}, "first secret", "second secret")
		require.NoError(t, sealer.SealErasure(someSteps(random), second))
		replica := someSteps(random)
		require.False(t, replica.IsErased(second))
		replica = replica.Erased(second)
		require.True(t, replica.IsErased(second))
		require.NoError(t, sealer.Verify(blob.Key(), replica), "seed %d", seed)

		replica = replica.Blank([]uint32{1})
		require.NotContains(t, string(replica), "secret")
		passage, err := sealer.OpenPassage(blob.Key(), 0, replica.AppendPassage(nil, 0))
		require.NoError(t, err)
		require.Equal(t, Body{Text: "one", ChunkMetadata: map[string]string{"page": "1"}}, passage.Body)
		if seed == 0 {
			outcome = replica
		}
		require.Equal(t, outcome, replica, "seed %d", seed)
	}
	require.Contains(t, string(blob), "second secret", "the original is not changed")
}

func TestAGatewaySealsNoChunkThatAnIndexNodeHasChanged(t *testing.T) {
	sealer := NewSealer([]byte("a secret"))
	blob := sealer.Encode(7, &picketv1.Document{Id: "d", Chunks: []*picketv1.Chunk{{Text: "one", Metadata: map[string]string{"next": "struck"}}}})
	_, body, _ := blob.chunk(0)
	body[len(body)-1]++
	require.ErrorIs(t, sealer.SealErasure(blob, erasureOf([]uint32{0}, "struck")), ErrBadSeal)
}
