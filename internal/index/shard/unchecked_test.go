package shard

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/client"
	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/keyword"
)

const office = "Leeds Commercial Claims"

// withClaim saves a document of three chunks, with a title and a name, in a segment that has a file.
func withClaim(t *testing.T) (w *twin, struck func(chunks ...uint32) *wire.Version) {
	w = newTwin(t, 1, small)
	w.set("doc:claim", keys.Viewer, "user:ana", true)
	for i := range 12 {
		w.set(fmt.Sprint("doc:other", i), keys.Viewer, "user:ana", true)
	}
	w.flush()
	u := w.put("claim", 3, nil)
	w.source.blobs.Store(u.content(), sealer.Encode(u.Version.Content, &picketv1.Document{
		Id: u.Doc, Title: "Report", Metadata: map[string]string{"office": office},
		Chunks: []*picketv1.Chunk{{Text: "heading"}, {Text: "clause"}, {Text: "ending"}},
	}))
	updates := []Update{u}
	for i := range 12 {
		updates = append(updates, w.put(fmt.Sprint("other", i), 4, nil))
	}
	w.update(updates...)
	w.awaitMerges()
	w.awaitSaved("claim", 0, 1, 2)
	w.source.reads.Store(0)
	return w, func(chunks ...uint32) *wire.Version {
		return &wire.Version{Content: u.Version.Content, Chunks: 3, RetractedChunks: chunks}
	}
}

// chunksWith returns those of Ana's that have some words and the office.
func (w *twin) chunksWith(words string, told ...*wire.WithheldLabel) (chunks []uint32) {
	q, terms := w.query(10, "user:ana"), keyword.Parse(words)
	q.Vector, q.Keywords, q.Floor = nil, &wire.Keywords{Query: terms.Encode(terms.Weigh(nil))}, -2
	q.Withheld = told
	q.Selection = selecting(nil, client.Where{"office": client.Equal(office)})
	for _, hit := range w.shard.Search(q.ShardSearchRequest) {
		chunks = append(chunks, hit.Chunk)
	}
	return chunks
}

// A retraction puts the title and the values in doubt, and a gateway then clears them. Until it has, gateways tell the shard what to leave out.
func TestADoubtAndItsEndMakeNoRows(t *testing.T) {
	w, struck := withClaim(t)
	for _, v := range []*wire.Version{struck(1), cleared(struck(1))} {
		w.update(Update{"claim", v})
		require.Zero(t, w.source.reads.Load())
		require.ElementsMatch(t, []uint32{0, 2}, w.chunksWith("report"))
		require.ElementsMatch(t, []uint32{0, 2}, w.chunksWith("leeds"))
	}
}

func TestRowsThatAreMadeDuringADoubtOutlastIt(t *testing.T) {
	w, struck := withClaim(t)
	w.update(Update{"claim", nil})
	w.update(Update{"claim", struck(1)})
	w.update(Update{"claim", cleared(struck(1))})
	require.EqualValues(t, 1, w.source.reads.Load())
	require.ElementsMatch(t, []uint32{0, 2}, w.chunksWith("report"))
}

// The first chunk's row has the values' postings, so it can be erased only once the document has new rows.
func TestARetractedHeadingMakesRowsOnceAndOnlyAtTheVerdict(t *testing.T) {
	w, struck := withClaim(t)
	w.update(Update{"claim", struck(0, 1)})
	w.shard.Erase()
	w.awaitSaved("claim", 0, 2)
	require.Zero(t, w.source.reads.Load())
	require.Equal(t, []uint32{2}, w.chunksWith("leeds"))
	require.Empty(t, w.chunksWith("heading"))

	verdict := cleared(struck(0, 1))
	verdict.TitleCheck.Retracted = true
	w.update(Update{"claim", verdict})
	require.EqualValues(t, 1, w.source.reads.Load())
	require.Equal(t, []uint32{2}, w.chunksWith("leeds"))
	require.Empty(t, w.chunksWith("report"))
	w.shard.Erase()
	require.Eventually(t, func() bool { return !w.onDisk("heading") }, time.Minute, time.Millisecond)
}

func TestAShardThatIsToldOfADoubtMatchesOnlyTheText(t *testing.T) {
	w, struck := withClaim(t)
	w.update(Update{"claim", struck(1)})
	told := &wire.WithheldLabel{Document: "claim", Content: struck().Content, Title: true, AllValues: true}
	require.Empty(t, w.chunksWith("report leeds", told))
	require.Equal(t, []uint32{2}, w.chunksWith("report ending", told))
}

// Its absence would confirm a guess at a value that may be retracted, so the gateway decides.
func TestAnExemptDocumentPassesEveryNegatedClause(t *testing.T) {
	w, struck := withClaim(t)
	w.update(Update{"claim", struck(1)})
	passes := func(where client.Where, exempt ...uint64) bool {
		q := w.query(100, "user:ana")
		q.Selection = selecting(nil, where)
		q.Selection.Exempt = exempt
		return slices.ContainsFunc(w.shard.Search(q.ShardSearchRequest), func(h Hit) bool { return h.Key.Doc == "claim" })
	}
	for _, where := range []client.Where{{"office": client.Not(client.Equal(office))}, {"office": {Exists: new(false)}}} {
		require.False(t, passes(where))
		require.True(t, passes(where, struck().Content))
	}
	require.False(t, passes(client.Where{"office": client.Equal("York")}, struck().Content))
}
