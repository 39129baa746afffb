package content

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// prose returns about so many bytes of made-up words.
func prose(random *rand.Rand, size int) string {
	var text strings.Builder
	for letters := []rune("eeettaaoinshrdlucmwé  "); text.Len() < size; {
		text.WriteRune(letters[random.IntN(len(letters))])
	}
	return text.String()
}

func TestTextOfEverySizeComesBackAsItWasPut(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	doc := &picketv1.Document{Id: key.Doc}
	for _, size := range []int{1, leastCompressed - 1, leastCompressed, 1000, window + 1, 1 << 20} {
		doc.Chunks = append(doc.Chunks,
			&picketv1.Chunk{Text: prose(random, size)},
			&picketv1.Chunk{Text: prose(random, size), Metadata: map[string]string{"page": "7"}},
			&picketv1.Chunk{Text: strings.Repeat("x", size)})
	}
	blob, plain := sealer.Encode(key.ID, doc), 0
	opened, err := sealer.Open(key, blob)
	require.NoError(t, err)
	require.True(t, proto.Equal(doc, opened))
	for i, chunk := range doc.Chunks {
		passage, err := sealer.OpenPassage(key, uint32(i), blob.AppendPassage(nil, i))
		require.NoError(t, err)
		require.Equal(t, chunk.Text, passage.Text)
		require.Equal(t, chunk.Text, blob.Text(i))
		require.LessOrEqual(t, len(chunk.Text), mostExpansion*blob.PassageSize(i))
		plain += len(chunk.Text)
	}
	require.InDelta(t, plain, blob.PlainSize(), 1000)
	require.Less(t, len(blob), plain*3/4)
}

func TestACompressedChunkIsSealedAndBlankedAlone(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	kept := prose(random, 1000)
	doc := &picketv1.Document{Id: key.Doc, Chunks: []*picketv1.Chunk{{Text: prose(random, 1000)}, {Text: kept}}}
	whole := sealer.Encode(key.ID, doc)
	require.Less(t, len(whole), 1500)

	passage := whole.AppendPassage(nil, 0)
	for i := range passage {
		passage[i] ^= 1
		_, err := sealer.OpenPassage(key, 0, passage)
		require.ErrorIs(t, err, ErrBadSeal)
		passage[i] ^= 1
	}

	blob := whole.Blank([]uint32{0})
	start, stop, _ := blob.span(0)
	require.Equal(t, make([]byte, stop-start-crcSize), []byte(blob[start:stop-crcSize]))
	opened, err := sealer.Open(key, blob)
	require.NoError(t, err)
	require.Empty(t, opened.Chunks[0].Text)
	require.Equal(t, kept, opened.Chunks[1].Text)
}

func TestReachNamesAllThatAChunkNeedsAndSurvivesDamage(t *testing.T) {
	blob := sealer.Encode(key.ID, sample())
	for i := range blob.Chunks() {
		partial := make([]byte, len(blob))
		Reach(partial, i, func(start, stop int) bool { return copy(partial[start:stop], blob[start:stop]) > 0 })
		_, err := ParseChunk(partial, key, i)
		require.NoError(t, err)
	}
	for bit := range 8 * len(blob) {
		blob[bit/8] ^= 1 << (bit % 8)
		Reach(blob, 1, func(start, stop int) bool {
			require.True(t, 0 <= start && start < stop && stop <= len(blob))
			return true
		})
		blob[bit/8] ^= 1 << (bit % 8)
	}
}
