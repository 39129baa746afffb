package content

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

func TestBlankErasesChunksAndKeepsTheOthersSealed(t *testing.T) {
	for _, chunks := range [][]uint32{{0}, {1}, {2}, {0, 1, 2}} {
		whole := sealer.Encode(key.ID, sample())
		blob, err := Parse(whole.Blank(append(slices.Clone(chunks), 99)))
		require.NoError(t, err)
		require.Equal(t, chunks, blob.Blanks())
		require.Empty(t, whole.Blanks(), "the original is left alone")

		want := sample()
		for i := range want.Chunks {
			_, err := sealer.OpenPassage(key, uint32(i), blob.AppendPassage(nil, i))
			if !slices.Contains(chunks, uint32(i)) {
				require.NoError(t, err)
				continue
			}
			require.ErrorIs(t, err, ErrBadSeal, "a blank chunk is never a result")
			start, stop, _ := blob.span(i)
			require.Equal(t, make([]byte, stop-start-crcSize), []byte(blob[start:stop-crcSize]))
			require.False(t, blob.StoredVector(i, make([]float32, dimensions)) || blob.LacksVector(i))
			want.Chunks[i] = &picketv1.Chunk{}
		}
		opened, err := sealer.Open(key, blob)
		require.NoError(t, err)
		require.True(t, proto.Equal(want, opened), "got %v", opened)
	}
}

func TestABlankChunkExcusesNoOtherText(t *testing.T) {
	blob := sealer.Encode(key.ID, sample()).Blank([]uint32{0})
	start, stop, flag := blob.span(1)
	blob[start]++
	putChecksum(blob.seed(1, flag), blob[start:stop])
	_, err := Parse(blob)
	require.NoError(t, err)
	require.ErrorIs(t, sealer.Verify(key, blob), ErrBadSeal)
}
