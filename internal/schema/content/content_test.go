package content

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

const dimensions = DefaultDimensions

var (
	sealer = NewSealer([]byte("secret"))
	key    = Key{Doc: "policy/7", ID: 0x1122334455667788}
)

func vector(scale float32) []float32 {
	v := make([]float32, dimensions)
	v[3], v[40] = 0.6*scale, -0.8*scale
	return v
}

func sample() *picketv1.Document {
	return &picketv1.Document{
		Id: key.Doc, Title: "Flood cover", Metadata: map[string]string{"line": "home", "": "empty key"},
		Chunks: []*picketv1.Chunk{{Text: "given", Vector: vector(1e38)}, {Text: "flood exclusion"}, {Vector: vector(2)}},
	}
}

func TestRoundTrip(t *testing.T) {
	for _, doc := range []*picketv1.Document{sample(), marked(), {Id: key.Doc}} {
		blob, err := Parse(sealer.Encode(key.ID, doc))
		require.NoError(t, err)
		require.Equal(t, key, blob.Key())
		require.Equal(t, doc.Metadata, blob.Metadata())
		opened, err := sealer.Open(key, blob)
		require.NoError(t, err)
		require.True(t, proto.Equal(doc, opened), "got %v", opened)
		for i, chunk := range doc.Chunks {
			encoded := blob.AppendPassage(nil, i)
			require.LessOrEqual(t, len(encoded), blob.PassageSize(i))
			passage, err := sealer.OpenPassage(key, uint32(i), encoded)
			require.NoError(t, err)
			require.Equal(t, Passage{doc.Title, doc.Metadata, passage.Lists, Body{chunk.Text, chunk.Metadata}}, passage)
			require.True(t, proto.Equal(&picketv1.Document{MetadataLists: doc.MetadataLists}, &picketv1.Document{MetadataLists: passage.Lists}))
		}
	}
}

func TestVectorsAreUnitLength(t *testing.T) {
	blob := sealer.Encode(key.ID, sample())
	var got [dimensions]float32
	require.True(t, blob.StoredVector(0, got[:]))
	require.InDeltaSlice(t, vector(1), got[:], 1e-6)
	require.True(t, blob.LacksVector(1))
}

func TestEveryFlippedBitIsNoticed(t *testing.T) {
	blob := sealer.Encode(key.ID, sample())
	for bit := range 8 * len(blob) {
		damaged := bytes.Clone(blob)
		damaged[bit/8] ^= 1 << (bit % 8)
		_, err := Parse(damaged)
		require.ErrorIs(t, err, ErrDamaged, "bit %d", bit)
		for i := range blob.Chunks() {
			if part, err := ParseChunk(damaged, key, i); err == nil {
				var want, got [dimensions]float32
				blob.StoredVector(i, want[:])
				part.StoredVector(i, got[:])
				require.Equal(t, want, got)
				require.Equal(t, blob.LacksVector(i), part.LacksVector(i))
				require.Equal(t, blob.AppendPassage(nil, i), part.AppendPassage(nil, i))
			}
		}
	}
	for size := range blob {
		_, err := Parse(blob[:size])
		require.ErrorIs(t, err, ErrDamaged)
	}
}

func TestSealsBindKeyPositionAndSecret(t *testing.T) {
	blob := sealer.Encode(key.ID, sample())
	passage := blob.AppendPassage(nil, 1)
	for _, c := range []struct {
		sealer *Sealer
		key    Key
	}{{sealer, Key{"policy/8", key.ID}}, {sealer, Key{key.Doc, 1}}, {NewSealer([]byte("other")), key}} {
		_, err := c.sealer.Open(c.key, blob)
		require.ErrorIs(t, err, ErrBadSeal)
		_, err = c.sealer.OpenPassage(c.key, 1, passage)
		require.ErrorIs(t, err, ErrBadSeal)
	}
	_, err := sealer.OpenPassage(key, 0, passage)
	require.ErrorIs(t, err, ErrBadSeal)
	for i := range passage {
		edited := bytes.Clone(passage)
		edited[i] ^= 1
		_, err := sealer.OpenPassage(key, 1, edited)
		require.ErrorIs(t, err, ErrBadSeal, "byte %d", i)
	}
}

func typical() *picketv1.Document {
	doc := &picketv1.Document{Id: "claim-10000000", Title: "Claim 10000000", Metadata: map[string]string{"line": "home"}}
	for i := range 14 {
		doc.Chunks = append(doc.Chunks, &picketv1.Chunk{Text: fmt.Sprint(i%10, strings.Repeat("x", 99)), Vector: vector(1)})
	}
	return doc
}

func TestOverheadIsSmall(t *testing.T) {
	require.LessOrEqual(t, len(sealer.Encode(1, typical()))/14, 100+4*dimensions+22)
}

func FuzzParse(f *testing.F) {
	blob := sealer.Encode(key.ID, sample())
	f.Add([]byte(blob))
	f.Add(blob.AppendPassage(nil, 1))
	f.Fuzz(func(t *testing.T, b []byte) {
		if _, err := sealer.Open(key, b); err == nil {
			require.Equal(t, []byte(blob), b)
		}
		if passage, err := sealer.OpenPassage(key, 1, b); err == nil {
			require.Equal(t, "flood exclusion", passage.Text)
		}
		if part, err := ParseChunk(b, key, 1); err == nil {
			part.AppendPassage(nil, 1)
		}
	})
}

func BenchmarkEncode(b *testing.B) {
	doc := typical()
	for b.Loop() {
		b.SetBytes(int64(len(sealer.Encode(1, doc))))
	}
}

func BenchmarkReadVector(b *testing.B) {
	blob := sealer.Encode(1, typical())
	key := blob.Key()
	var v [dimensions]float32
	for b.Loop() {
		part, _ := ParseChunk(blob, key, 5)
		part.StoredVector(5, v[:])
	}
}
