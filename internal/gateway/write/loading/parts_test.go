package loading_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/fingerprint"
)

const (
	intro  = "Fire | The premises were inspected."
	remark = "The adjuster suspects that Quillon started the fire."
	prose  = "Neither Party may assign this agreement without the written consent of the other."
)

// retractAsEarlier leaves a document as release 0.1.2 did once it had retracted its second chunk. Of today's marks, that
// had those which the edited chunk escapes, and numbered their kinds from 0.
func retractAsEarlier(f feed, doc *picketv1.Document, edited string) {
	const markSize, kindAt, earlierKinds = 16, 6, 3
	_, marks := fingerprint.Mark(doc.Chunks[1:], nil).Find(document("", edited).Chunks)
	for mark := range slices.Chunk(marks, markSize) {
		mark[kindAt] -= earlierKinds
	}
	f.load(doc)
	f.Rewrite(doc.Id, func(v *wire.Version) {
		v.RetractedChunks, v.Marked, v.RetractedAt, v.Marks = []uint32{1}, 1, v.Written, fingerprint.Join(marks)
	})
}

func TestWhatOldMarksMightMissIsHeldBackUntilTheyAreLearned(t *testing.T) {
	const before, after = "We met on Monday. Quillon lied. The file is open.", "We met on Friday. Quillon lied. The file is shut."
	f := newFeed(t)
	retractAsEarlier(f, document("claim", intro, before), after)
	require.Equal(t, []uint32{1, 2}, f.load(document("claim", intro, after, prose)).HeldChunks)

	f.load(document("claim", intro, before))
	require.Equal(t, []uint32{1}, f.load(document("claim", intro, after, "Hail | The shed has no damage.")).HeldChunks)
}

func TestTheDoubtStaysWithOldMarksInEveryVersionAndPlace(t *testing.T) {
	const row, edited = "Claim 17 | Open | " + remark, "Claim 17 | Closed | " + remark
	f := newFeed(t)
	retractAsEarlier(f, document("claim", intro, row), remark)
	require.Equal(t, []uint32{1, 2}, f.load(document("claim", intro, remark, prose)).HeldChunks)
	require.Empty(t, f.load(document("claim", intro)).HeldChunks)
	require.Equal(t, []uint32{1}, f.load(document("claim", intro, edited)).HeldChunks)

	f.load(document("claim", intro))
	for _, text := range []string{edited, remark} {
		_, err := f.PutDocuments(t.Context(), &picketv1.PutDocumentsRequest{Documents: []*picketv1.Document{document("claim", intro, text)}})
		require.ErrorContains(t, err, "needs reinstate")
	}
	f.send(&picketv1.PutDocumentsRequest{Documents: []*picketv1.Document{document("claim", intro)}})

	f.load(document("host", flood, theft))
	require.NoError(t, f.Retract("host", 1))
	merged := document("host", flood, intro, edited)
	merged.MovedFrom = []string{"claim"}
	require.Equal(t, []uint32{2}, f.load(merged).HeldChunks)
}

func TestAnOperatorEndsTheDoubtButNotTheRetraction(t *testing.T) {
	const row, innocent = "Claim 17 | Open | " + remark, "Hail | The shed has no damage."
	f := newFeed(t)
	retractAsEarlier(f, document("claim", intro, row), remark)
	outcome := f.load(document("claim", intro, innocent))
	require.Equal(t, []uint32{1}, outcome.HeldChunks)
	require.Equal(t, []uint32{1}, outcome.DoubtedChunks)
	require.Empty(t, endDoubt(f, document("claim", intro, innocent)).HeldChunks)
	f.send(&picketv1.PutDocumentsRequest{Documents: []*picketv1.Document{document("claim", intro, prose)}})
	outcome = f.load(document("claim", intro, innocent, "Rot | The barn must come down.", row))
	require.Equal(t, []uint32{3}, outcome.HeldChunks)
	require.Empty(t, outcome.DoubtedChunks)
}

// The twin knows which texts are retracted, and doubts the other new ones until someone has vouched for the document.
func TestVouchingLiftsNoKnownRetraction(t *testing.T) {
	const row = "Claim 17 | Open | " + remark
	for seed := range uint64(40) {
		f, r := newFeed(t), rand.New(rand.NewPCG(seed, 7))
		retractAsEarlier(f, document("claim", intro, row), remark)
		f.put(document("claim", intro, theft))
		_, tooEarly := f.now()
		require.NoError(t, f.Retract("claim", 1))
		vouched := false
		for step := range 5 {
			texts := []string{intro, theft, fmt.Sprintf("Roof B%d has been mended since the great storm.", step)}
			r.Shuffle(len(texts), func(i, j int) { texts[i], texts[j] = texts[j], texts[i] })
			if vouched {
				texts = append(texts, row)
			}
			req := loadOf("feed", document("claim", texts...))
			switch r.IntN(3) {
			case 0:
				_, req.Load.ReinstateUnknownThrough = f.now()
				vouched = true
			case 1:
				req.Load.ReinstateUnknownThrough = tooEarly
			}
			var held, doubted []uint32
			for i, text := range texts {
				if text == theft || text == row {
					held = append(held, uint32(i))
				} else if text != intro && !vouched {
					held, doubted = append(held, uint32(i)), append(doubted, uint32(i))
				}
			}
			outcome := f.send(req).Outcomes[0]
			require.Equal(t, held, outcome.HeldChunks, "seed %d, step %d", seed, step)
			require.Equal(t, doubted, outcome.DoubtedChunks, "seed %d, step %d", seed, step)
		}
		require.NoError(t, f.Retract("claim"))
		req := loadOf("feed", document("claim", intro))
		_, req.Load.ReinstateUnknownThrough = f.now()
		require.Equal(t, picketv1.LoadOutcome_KIND_RETRACTED, f.send(req).Outcomes[0].Kind)
	}
}

func endDoubt(f feed, doc *picketv1.Document) *picketv1.LoadOutcome {
	req := loadOf("feed", doc)
	_, req.Load.ReinstateThrough = f.now()
	req.Load.ReinstateUnknown = true
	return f.send(req).Outcomes[0]
}

func TestALoadEndsTheDoubtOfADocumentThatStaysRetracted(t *testing.T) {
	const row = "Claim 17 | Open | " + remark
	f := newFeed(t)
	retractAsEarlier(f, document("claim", intro, row), remark)
	f.Rewrite("claim", func(v *wire.Version) { v.Retracted, v.Marked = true, v.Chunks+1 })
	require.Equal(t, picketv1.LoadOutcome_KIND_RETRACTED, f.load(document("claim", intro, row)).Kind)
	f.put(document("claim", flood))
	require.Equal(t, []uint32{2}, f.load(document("claim", flood, prose, remark)).HeldChunks)
}

func TestAnOldMarkOfAVectorGainsItsSpace(t *testing.T) {
	photos := func(vectors ...float32) *picketv1.Document {
		doc := document("claim")
		for _, first := range vectors {
			doc.Chunks = append(doc.Chunks, &picketv1.Chunk{Vector: append([]float32{first}, slices.Repeat([]float32{1}, 63)...)})
		}
		return doc
	}
	f := newFeed(t)
	f.Space = "first"
	retractAsEarlier(f, photos(1, 2), prose)
	require.Empty(t, f.load(photos(1, 3)).HeldChunks, "a vector that has stayed shows that the embedding has")
	require.Equal(t, []uint32{1}, f.load(photos(1, 2)).HeldChunks)
	require.Empty(t, f.load(photos(4, 5)).HeldChunks)
	f.Space = "second"
	require.Equal(t, []uint32{0, 1}, f.load(photos(6, 7)).HeldChunks)

	f = newFeed(t)
	retractAsEarlier(f, photos(1, 2), prose)
	require.Equal(t, []uint32{0, 1}, f.load(photos(6, 7)).HeldChunks)

	f = newFeed(t)
	f.Space = "first"
	retractAsEarlier(f, photos(1, 2), prose)
	endDoubt(f, photos(1))
	require.Empty(t, f.load(photos(4, 5)).HeldChunks)
	f.Space = "second"
	require.Equal(t, []uint32{0, 1}, f.load(photos(6, 7)).HeldChunks)
}
