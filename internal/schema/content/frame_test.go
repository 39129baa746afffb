package content

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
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

func sealerOf(format byte) *Sealer {
	return NewSealer([]byte("secret")).SealExpandedOnce(func() bool { return format == expandedFormat })
}

func TestTextPassesItsSealInEitherFormUnlessItIsAltered(t *testing.T) {
	checkBothForms(t, markedFormat)
	checkBothForms(t, expandedFormat)
}

func TestAnotherFrameOfTheSameLengthFailsTheSealOfExpandedText(t *testing.T) {
	s, text := sealerOf(expandedFormat), someClause(rand.New(rand.NewPCG(1, 1)), 1000)
	blob := s.Encode(1, &picketv1.Document{Id: "d", Chunks: []*picketv1.Chunk{{Text: text}}})
	stored := blob.AppendPassage(nil, 0)
	for at := LabelSize(stored) + 1; at < len(stored); at++ {
		altered := bytes.Clone(stored)
		altered[at] ^= 1 << (at % 8)
		if opened, err := s.OpenPassage(blob.Key(), 0, altered); err == nil { // a frame has bits that mean nothing
			require.Equal(t, text, opened.Text)
		}
	}
}

func checkBothForms(t *testing.T, format byte) {
	random, s := rand.New(rand.NewPCG(1, 1)), sealerOf(format)
	doc := &picketv1.Document{Id: "d", Title: "Policy", Chunks: []*picketv1.Chunk{{Text: strings.Repeat("claim ", 500)}}}
	for size := 10; size < 200_000; size += size / 8 {
		doc.Chunks = append(doc.Chunks, &picketv1.Chunk{Text: "claim " + someClause(random, size)})
		if size%2 == 0 {
			doc.Chunks[len(doc.Chunks)-1].Metadata = map[string]string{"page": "4"}
		}
	}
	blob := s.Encode(1, doc)
	require.Equal(t, format, blob[0])
	require.NoError(t, s.Verify(blob.Key(), blob))
	blanked := blob.Blank([]uint32{40})
	require.True(t, blanked.IsBlank(40))
	require.NoError(t, s.Verify(blob.Key(), blanked))
	for _, i := range random.Perm(len(doc.Chunks)) { // an encoder's earlier work must not matter
		want, passage := Body{doc.Chunks[i].Text, doc.Chunks[i].Metadata}, expandedPassage(t, blob, i)
		opened, err := s.OpenPassage(blob.Key(), uint32(i), passage)
		require.NoError(t, err)
		require.Equal(t, Passage{Title: "Policy", Body: want}, opened)
		body, err := s.OpenText(blob.Key(), uint32(i), blob.AppendPassage(nil, i))
		require.NoError(t, err)
		require.Equal(t, want, body)

		altered := bytes.Replace(passage, []byte("claim"), []byte("Claim"), 1)
		_, err = s.OpenPassage(blob.Key(), uint32(i), altered)
		require.ErrorIs(t, err, ErrBadSeal)
		_, err = s.OpenText(blob.Key(), uint32(i), altered)
		require.ErrorIs(t, err, ErrBadSeal)
	}
}

// If another version of the library compresses otherwise, text of markedFormat fails its seals when it comes from
// memory, and is fetched from the disk. Keep the old encoder for otherForm then.
func TestTextIsCompressedAsItWasWhenItWasSealed(t *testing.T) {
	random, digest := rand.New(rand.NewPCG(2, 2)), xxh3.New()
	for size := 300; size < 200_000; size += size / 16 {
		_, _ = digest.Write(appendText(nil, someClause(random, size)))
	}
	require.Equal(t, uint64(0x4e67253c66ca9781), digest.Sum64())
}

func BenchmarkOpenPassage(b *testing.B) {
	for _, format := range []byte{markedFormat, expandedFormat} {
		s := sealerOf(format)
		blob := s.Encode(1, &picketv1.Document{Id: "d", Chunks: []*picketv1.Chunk{{Text: someClause(rand.New(rand.NewPCG(1, 1)), 1000)}}})
		for name, passage := range map[string][]byte{"stored": blob.AppendPassage(nil, 0), "expanded": expandedPassage(b, blob, 0)} {
			b.Run(fmt.Sprint("format", format, "/", name), func(b *testing.B) {
				for key := blob.Key(); b.Loop(); {
					_, _ = s.OpenPassage(key, 0, passage)
				}
			})
		}
	}
}

// The first frame's header is modest, and a second frame follows it.
func TestTextThatNothingVouchesForTakesLittleRoom(t *testing.T) {
	s, text := sealerOf(expandedFormat), someClause(rand.New(rand.NewPCG(1, 1)), 1000)
	blob := s.Encode(1, &picketv1.Document{Id: "d", Chunks: []*picketv1.Chunk{{Text: text}}})
	stored := blob.AppendPassage(nil, 0)
	forged := encoders.Get().(*zstd.Encoder).EncodeAll(make([]byte, mostExpanded/2), bytes.Clone(stored[:len(stored)-sealSize]))
	forged = append(forged, stored[len(stored)-sealSize:]...)

	const tries = 50
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range tries {
		_, err := s.OpenPassage(blob.Key(), 0, forged)
		require.ErrorIs(t, err, ErrBadSeal)
	}
	runtime.ReadMemStats(&after)
	require.Less(t, (after.TotalAlloc-before.TotalAlloc)/tries, uint64(mostExpanded/8))
}
