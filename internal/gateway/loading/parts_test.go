package loading

import (
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/fingerprint"
	"larkmoor.example/picket/internal/wire"
)

func TestWhatOldMarksMightMissIsHeldBackUntilTheyAreLearned(t *testing.T) {
	const intro, plain = "Fire | The premises were inspected.", "The roof has been mended since."
	const before, after = "We met on Monday. Quillon lied. The file is open.", "We met on Friday. Quillon lied. The file is shut."
	document := func(texts ...string) *picketv1.Document {
		doc := &picketv1.Document{Id: "claim"}
		for _, text := range texts {
			doc.Chunks = append(doc.Chunks, &picketv1.Chunk{Text: text})
		}
		return doc
	}
	stored := document(intro, before)
	// Of these marks, release 0.1.2 had only those that the edit escapes.
	_, old := fingerprint.Mark(stored.Chunks[1:], nil).Find(document(after).Chunks)
	run := func(marks fingerprint.Marks, texts ...string) ([]uint32, fingerprint.Marks) {
		v := &wire.Version{Chunks: 2, RetractedChunks: []uint32{1}, Marks: marks}
		l := &load{doc: document(texts...), latest: v, next: &wire.Version{Digest: []byte("new")}}
		l.past = &past{marks: marks, debtors: []*debtor{{id: "claim", v: v, latest: stored}}}
		held, err := l.heldChunks(t.Context())
		require.NoError(t, err)
		return held, fingerprint.Union(marks, l.next.Marks)
	}
	held, _ := run(old, intro, after, plain)
	require.Equal(t, []uint32{1}, held)

	_, learned := run(old, intro, before)
	held, _ = run(learned, intro, after, "Hail | The shed has no damage.")
	require.Equal(t, []uint32{1}, held)
}

func TestAnOldMarkOfAVectorGainsItsSpace(t *testing.T) {
	doc := &picketv1.Document{Id: "claim", Chunks: []*picketv1.Chunk{{Text: "The cellar was flooded."}, {Vector: []float32{1, 2}}}}
	v := &wire.Version{Chunks: 2, RetractedChunks: []uint32{1}, Marks: fingerprint.Mark(doc.Chunks[1:], nil)}
	l := &load{doc: doc, latest: v, next: &wire.Version{Digest: []byte("new")}}
	l.past = &past{marks: v.Marks, space: "first", debtors: []*debtor{{id: "claim", v: v, latest: doc}}}
	_, err := l.heldChunks(t.Context())
	require.NoError(t, err)
	suspects, _ := fingerprint.Space("second").Suspects(l.next.Marks, []*picketv1.Chunk{{Vector: []float32{3, 4}}})
	require.Equal(t, []uint32{0}, suspects)
}
