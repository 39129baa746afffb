package content

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// someClause returns about so many bytes that compress as prose does.
func someClause(random *rand.Rand, size int) string {
	var text strings.Builder
	for text.Len() < size {
		fmt.Fprintf(&text, "%s%x ", []string{"the ", "insur", "claim", ""}[random.IntN(4)], random.IntN(1<<random.IntN(16)))
	}
	return text.String()
}

// expandedPassage makes a passage as an index node does from its memory.
func expandedPassage(t testing.TB, b Blob, i int) []byte {
	frame, ok := ParseFrame(b.AppendFrame(nil, i, true))
	require.True(t, ok)
	return frame.AppendAfter(append(frame.AppendBefore(nil), b.Text(i)...))
}

func TestExpandedTextPassesItsSealUnlessItIsAltered(t *testing.T) {
	random, s := rand.New(rand.NewPCG(1, 1)), NewSealer([]byte("secret"))
	doc := &picketv1.Document{Id: "d", Title: "Policy", Chunks: []*picketv1.Chunk{{Text: strings.Repeat("claim ", 500)}}}
	for size := 10; size < 200_000; size += size / 8 {
		doc.Chunks = append(doc.Chunks, &picketv1.Chunk{Text: "claim " + someClause(random, size)})
		if size%2 == 0 {
			doc.Chunks[len(doc.Chunks)-1].Metadata = map[string]string{"page": "4"}
		}
	}
	blob := s.Encode(1, doc)
	for _, i := range random.Perm(len(doc.Chunks)) { // an encoder's earlier work must not matter
		want, passage := Body{doc.Chunks[i].Text, doc.Chunks[i].Metadata}, expandedPassage(t, blob, i)
		opened, err := s.OpenPassage(blob.Key(), uint32(i), passage)
		require.NoError(t, err)
		require.Equal(t, Passage{Title: "Policy", Body: want}, opened)
		body, err := s.OpenText(blob.Key(), uint32(i), passage)
		require.NoError(t, err)
		require.Equal(t, want, body)

		altered := bytes.Replace(passage, []byte("claim"), []byte("Claim"), 1)
		_, err = s.OpenPassage(blob.Key(), uint32(i), altered)
		require.ErrorIs(t, err, ErrBadSeal)
		_, err = s.OpenText(blob.Key(), uint32(i), altered)
		require.ErrorIs(t, err, ErrBadSeal)
	}
}

// If another version of the library compresses otherwise, all text that is stored already fails its seals when it comes from
// memory, and is fetched from the disk. Keep the old encoder for sealsBody then.
func TestTextIsCompressedAsItWasWhenItWasSealed(t *testing.T) {
	random, digest := rand.New(rand.NewPCG(2, 2)), xxh3.New()
	for size := 300; size < 200_000; size += size / 16 {
		_, _ = digest.Write(appendText(nil, someClause(random, size)))
	}
	require.Equal(t, uint64(0x4e67253c66ca9781), digest.Sum64())
}

func BenchmarkOpenPassage(b *testing.B) {
	s := NewSealer([]byte("secret"))
	blob := s.Encode(1, &picketv1.Document{Id: "d", Chunks: []*picketv1.Chunk{{Text: someClause(rand.New(rand.NewPCG(1, 1)), 1000)}}})
	for name, passage := range map[string][]byte{"stored": blob.AppendPassage(nil, 0), "expanded": expandedPassage(b, blob, 0)} {
		b.Run(name, func(b *testing.B) {
			for key := blob.Key(); b.Loop(); {
				_, _ = s.OpenPassage(key, 0, passage)
			}
		})
	}
}
