package shard

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/index/vector"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/keyword"
)

// engineFor returns a searcher that has started on a query, and has seen none of the shard.
func (w *twin) engineFor(query []float32) vector.Searcher {
	if w.engine == nil {
		w.engine, w.alone = w.shard.engine.NewSearcher(newSearcher(w.shard)), map[content.Key]vector.Set{}
	}
	w.engine.Start(query, 1, noSimilarity)
	return w.engine
}

// similarityAlone returns the similarity that an exact hit has in a set of its own document alone. The shard must give
// it the very same, whatever else it holds.
func (w *twin) similarityAlone(engine vector.Searcher, exact Hit) float32 {
	if w.alone[exact.Key] == nil {
		blob, _ := w.source.blobs.Load(exact.Key)
		builder := w.shard.engine.NewBuilder(0, false)
		builder.Add(blob.(content.Blob))
		set, err := builder.Finish(w.t.Context())
		require.NoError(w.t, err)
		w.alone[exact.Key] = set
	}
	similarity := engine.Similarity(w.alone[exact.Key], exact.Chunk)
	require.InDelta(w.t, exact.Score, similarity, 0.004)
	return similarity
}

// chunkWith returns a chunk that has the given similarity to a hybridRequest's vector.
func (w *twin) chunkWith(text string, similarity float64) *picketv1.Chunk {
	v := w.vector()
	scale := math.Sqrt((1 - similarity*similarity) / float64(1-v[0]*v[0]))
	for d := range v {
		v[d] *= float32(scale)
	}
	v[0] = float32(similarity)
	return &picketv1.Chunk{Text: text, Vector: v}
}

// putForAna stores documents that are named by their numbers.
func (w *twin) putForAna(docs [][]*picketv1.Chunk) {
	var updates []Update
	for i, chunks := range docs {
		u := Update{fmt.Sprint("d", i), &wire.Version{Content: w.rng.Uint64(), Chunks: uint32(len(chunks))}}
		w.source.blobs.Store(u.content(), sealer.Encode(u.Version.Content, &picketv1.Document{Id: u.Doc, Chunks: chunks}))
		w.set("doc:"+u.Doc, keys.Parent, "f", true)
		updates = append(updates, u)
	}
	w.grant("folder:f", "user:ana")
	w.update(updates...)
	w.awaitMerges()
}

func (w *twin) hybridRequest(text string, limit uint32) *wire.ShardSearchRequest {
	req, terms := w.query(limit, "user:ana").ShardSearchRequest, keyword.Parse(text)
	clear(req.Vector)
	req.Vector[0], req.Keywords = 1, &wire.Keywords{Query: terms.Encode(terms.Weigh(nil)), MinSimilarity: 0.625}
	return req
}

func TestChunksThatAreAlmostNearEnoughHideNoMatch(t *testing.T) {
	for _, kind := range []struct{ nearMisses, matches, both int }{{0, 0, 3}, {30, 5, 0}, {2, 20, 4}, {1, 1, 1}} {
		w := newTwin(t, 1, small)
		nearMiss := func() *picketv1.Chunk { return w.chunkWith("water came through", 0.61) }
		match := func() *picketv1.Chunk {
			return w.chunkWith("he came on monday and replaced a pipe", w.rng.Float64()/10)
		}
		var docs [][]*picketv1.Chunk
		for range kind.nearMisses {
			docs = append(docs, []*picketv1.Chunk{nearMiss()})
		}
		for range kind.matches {
			docs = append(docs, []*picketv1.Chunk{match()})
		}
		for range kind.both {
			docs = append(docs, []*picketv1.Chunk{nearMiss(), match()})
		}
		w.putForAna(append(docs, slices.Repeat([]*picketv1.Chunk{w.chunkWith("filler", -0.5)}, small.costlyRows)))
		for most := range uint32(3) {
			req := w.hybridRequest("burst pipe cellar", 16)
			req.Selection = &wire.Selection{MaxPerDocument: most}
			all := w.shard.Search(req)
			require.Len(t, all, min(16, kind.matches+kind.both))
			for req.Passages = 1; req.Passages <= 10; req.Passages++ {
				require.Equal(t, all, w.shard.Search(req), "%+v, at most %d", kind, most)
			}
		}
	}
}

// The nearest chunks are no matches, and all the matches have the same words, so only their vectors order them.
func TestHybridSearchFindsTheNearestOfVeryManyEqualMatches(t *testing.T) {
	w, docs := newTwin(t, 1, defaultTuning), make([][]*picketv1.Chunk, 300)
	var similarities []float64
	for i := range docs {
		docs[i] = append(docs[i], w.chunkWith("water came through", 0.55))
		for range 60 {
			similarities = append(similarities, w.rng.NormFloat64()/10)
			docs[i] = append(docs[i], w.chunkWith("a pipe", similarities[len(similarities)-1]))
		}
	}
	w.putForAna(docs)
	slices.Sort(similarities)
	hits := w.shard.Search(w.hybridRequest("pipe", 10))
	require.Len(t, hits, 10)
	require.InDelta(t, similarities[len(similarities)-10], hits[9].Similarity, 0.001)
}

func TestHybridSearchWithoutWordsGoesByTheVector(t *testing.T) {
	w := newTwin(t, 1, small)
	var docs [][]*picketv1.Chunk
	for i := range 30 {
		docs = append(docs, []*picketv1.Chunk{w.chunkWith("water damage", 0.7+float64(i)/100)})
	}
	w.putForAna(docs)
	for _, text := range []string{"\U0001f525?", "...", `""`, "the"} {
		hits := w.shard.Search(w.hybridRequest(text, 10))
		require.Len(t, hits, 10)
		for i, h := range hits {
			require.Equal(t, fmt.Sprint("d", 29-i), h.Key.Doc, text)
		}
	}
}

func TestHybridSearchReadsNoContent(t *testing.T) {
	w := newTwin(t, 1, small)
	w.grant("folder:f", "user:ana")
	w.fill("d", 100, in("f"))
	w.awaitMerges()
	req := w.hybridRequest("w1", 30)
	want := w.shard.Search(req)
	require.Len(t, want, 30)
	w.source.blobs.Clear()
	require.Equal(t, want, w.shard.Search(req))
}

// Two long documents hold all of the first pass's neighbours, and the other winners have none of the words.
func TestACapLeavesRoomForWordlessChunksBeyondTheNeighbours(t *testing.T) {
	w, docs := newTwin(t, 1, defaultTuning), make([][]*picketv1.Chunk, 40)
	for i := range docs {
		docs[i] = []*picketv1.Chunk{w.chunkWith("water came through", 0.9-float64(i)/200)}
	}
	for i := range 600 {
		docs[i%2] = append(docs[i%2], w.chunkWith("a pipe", 0.97-float64(i%2)/100))
	}
	w.putForAna(docs)
	req := w.hybridRequest("pipe", 10)
	req.Selection = &wire.Selection{MaxPerDocument: 1}
	hits := w.shard.Search(req)
	require.Len(t, hits, 10)
	for i, h := range hits {
		require.Equal(t, fmt.Sprint("d", i), h.Key.Doc)
	}
}
