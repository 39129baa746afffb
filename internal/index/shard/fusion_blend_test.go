package shard

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/index/kernel"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/keyword"
)

func (w *twin) awaitBounds() {
	w.awaitMerges()
	require.Eventually(w.t, func() bool {
		w.shard.boundWords(func() int { return math.MaxInt }, func() bool { return true })
		return w.boundsSize() > 1000
	}, time.Minute, time.Millisecond)
}

// A fusedExam has all that a hybrid search may return, the best first.
type fusedExam struct {
	req   *wire.ShardSearchRequest
	exact []Hit
	// wordless has those that match by their vectors alone.
	wordless map[Hit]bool
	// withWord has those whose text has a word as it was typed, the nearest first.
	withWord []Hit
}

func (w *twin) examine(text string) fusedExam {
	terms, r := keyword.Parse(text), keyword.NewReader()
	defer r.Close()
	terms.BesideVector = true
	e, scorer := fusedExam{req: w.hybridRequest(text, 10), wordless: map[Hit]bool{}}, terms.Scorer(terms.Weigh(nil))
	e.req.Keywords.Query = terms.Encode(terms.Weigh(nil))
	asked := w.query(10, "user:ana")
	asked.ShardSearchRequest = e.req
	engine := w.engineFor(e.req.Vector)
	for _, h := range w.visible(asked) {
		title, text, _ := w.source.Text(h.Key, h.Chunk)
		r.Read(title, text)
		points, matches := scorer.Score(r)
		h.Similarity = w.similarityAlone(engine, h)
		h.Score = scorer.Fuse(points, h.Similarity)
		if matches || !terms.HasPhrases() && h.Similarity >= e.req.Keywords.MinSimilarity {
			e.exact, e.wordless[h] = append(e.exact, h), !matches
		}
		if matches && scorer.HasWordInTextOf(r) {
			e.withWord = append(e.withWord, h)
		}
	}
	slices.SortFunc(e.withWord, func(a, b Hit) int { return cmp.Or(cmp.Compare(b.Similarity, a.Similarity), compareHits(&a, &b)) })
	e.exact = bestOf(e.exact, len(e.exact))
	return e
}

// Ana searches a shard with bounds, with floors from none to one that only the best chunk reaches. Between her searches,
// documents are closed to her, deleted and partly retracted, and the shard restarts.
func TestHybridSearchInOnePassFindsWhatExactFusionDoes(t *testing.T) {
	defer func(was string) { require.NoError(t, kernel.Use(was)) }(kernel.Name())
	asIfWide := small
	asIfWide.signsPerNanosecond = 0
	for name, tuning := range map[string]tuning{"without neighbours": small, "after neighbours": asIfWide} {
		t.Run(name, func(t *testing.T) { compareWithExactFusion(t, tuning) })
	}
}

func compareWithExactFusion(t *testing.T, tuning tuning) {
	w, docs := newTwin(t, 1, tuning), make([][]*picketv1.Chunk, 401)
	random := rand.New(rand.NewPCG(1, 1))
	for i := range docs {
		for range 13 { // so the last block is short
			similarity := max(-0.95, min(0.95, random.NormFloat64()/5+float64(i%5/4)*0.45))
			text := prose(random, 2+random.IntN(10))
			if similarity > 0.6 && i%4 > 0 {
				text = "in other words"
			}
			docs[i] = append(docs[i], w.chunkWith(text, similarity))
		}
	}
	w.putForAna(docs)
	for i := 0; i < len(docs); i += 7 { // so that her plan has many runs
		w.set(fmt.Sprint("doc:d", i), keys.Parent, "closed", true)
		w.set(fmt.Sprint("doc:d", i), keys.Viewer, "user:ana", i%2 == 0)
	}
	w.flush()
	var found, wanted, wordlessFound, wordlessWanted, nearestFound, nearestWanted int
	for round := range 3 {
		w.awaitBounds()
		for _, words := range []int{1, 1, 2, 3, 4, 5, 6, 0} {
			text := prose(random, words)
			if words == 0 {
				text = `"` + prose(random, 2) + `"`
			} else if words > 3 {
				text += " x1 x2 x3 x4 x5 x6 x7 x8 x9 x10" // which no chunk has, so that the words count for less
			}
			e := w.examine(text)
			for _, rank := range []int{0, 3, 9, 200, len(e.exact)} {
				if e.req.Floor = -2; rank < len(e.exact) {
					e.req.Floor = e.exact[rank].Score
				}
				got := w.searchWithEachKernel(e.req)
				require.Subset(t, e.exact[:min(rank+20, len(e.exact))], got, text)
				require.Len(t, slices.Compact(slices.Clone(got)), len(got), text)
				for _, h := range e.exact[:min(10, rank+1, len(e.exact))] {
					has := countTrue(slices.Contains(got, h))
					found, wanted = found+has, wanted+1
					if e.wordless[h] {
						wordlessFound, wordlessWanted = wordlessFound+has, wordlessWanted+1
					}
				}
			}
			some, of := w.countNearestFound(e)
			nearestFound, nearestWanted = nearestFound+some, nearestWanted+of
			if len(e.exact) > 2 {
				w.withdraw(e.exact[:3])
			}
		}
		if round == 1 {
			w.restart(func() {})
			w.shard.Settle()
		}
	}
	require.Greater(t, nearestWanted, 100)
	require.GreaterOrEqual(t, float64(nearestFound)/float64(nearestWanted), 0.9)
	require.Greater(t, wordlessWanted, 30)
	require.GreaterOrEqual(t, float64(found)/float64(wanted), 0.99)
	require.GreaterOrEqual(t, float64(wordlessFound)/float64(wordlessWanted), 0.95)
}

// countNearestFound asks for the nearest chunk with a word, with and without a floor for it, and one for the scores that only the best reaches.
func (w *twin) countNearestFound(e fusedExam) (found, wanted int) {
	if len(e.withWord) < 4 {
		return 0, 0
	}
	req := proto.CloneOf(e.req)
	req.Keywords.WantsNearest = true
	for _, req.Floor = range []float32{-2, e.exact[0].Score} {
		for _, req.NearestFloor = range []float32{-2, e.withWord[3].Similarity, e.withWord[1].Similarity} {
			answer := w.shard.Find(req, onlyTurn{})
			require.Subset(w.t, e.exact[:min(30, len(e.exact))], answer.Hits)
			if wanted++; answer.Nearest != nil {
				require.Contains(w.t, e.withWord, *answer.Nearest)
				found += countTrue(*answer.Nearest == e.withWord[0])
			}
		}
	}
	return found, wanted
}

// A form that hardly any chunk has must not have every match's wording read. The order of rows follows from hidden documents too,
// so it must not decide whether the search gives up.
func TestTheSearchForTheNearestGivesUpOnlyForSoManyNearerMatches(t *testing.T) {
	const matches = 20_000
	for seed := range uint64(20) {
		nearer := mostPassedOver - int(seed%2) // than the one with the word
		var n nearestSearch
		n.start(true, noSimilarity)
		read := 0
		for _, rank := range rand.New(rand.NewPCG(seed, 1)).Perm(matches) {
			h := Hit{Key: content.Key{Doc: "d", ID: uint64(rank / 2)}, Similarity: 1 - float32(rank)/matches}
			if n.wants(1, h.Similarity) {
				read++
				n.offer(h, rank == nearer)
			}
		}
		require.Less(t, read, 6*mostPassedOver)
		if nearer < mostPassedOver {
			require.NotNil(t, n.found)
			require.Nil(t, n.charged())
		} else {
			require.Nil(t, n.found)
			require.Len(t, n.charged().GetContents(), mostPassedOver/2)
			require.Less(t, slices.Max(n.charged().Contents), uint64(mostPassedOver/2))
		}
	}
}

func countTrue(is bool) int {
	if is {
		return 1
	}
	return 0
}

func (w *twin) searchWithEachKernel(req *wire.ShardSearchRequest) (hits []Hit) {
	for i, name := range kernel.Available() {
		require.NoError(w.t, kernel.Use(name))
		own := w.shard.Search(req)
		if i > 0 {
			require.Equal(w.t, hits, own, name)
		}
		hits = own
	}
	return hits
}

// withdraw takes three hits from Ana, each in another way.
func (w *twin) withdraw(hits []Hit) {
	struck := w.versions[hits[0].Key.Doc]
	retracted := slices.Sorted(slices.Values(append(slices.Clone(struck.RetractedChunks), hits[0].Chunk)))
	w.update(Update{hits[0].Key.Doc, cleared(&wire.Version{Content: struck.Content, Chunks: struck.Chunks, RetractedChunks: retracted})})
	w.set("doc:"+hits[1].Key.Doc, keys.Blocked, "user:ana", true)
	w.flush()
	w.update(Update{hits[2].Key.Doc, nil})
}

// The rows past the end of a segment have blank signs, which pass a low cut.
func TestTheLastRowOfAShortBlockCanWin(t *testing.T) {
	w, docs := newTwin(t, 1, small), make([][]*picketv1.Chunk, 1)
	random := rand.New(rand.NewPCG(2, 2))
	for range 2048 {
		docs[0] = append(docs[0], w.chunkWith(prose(random, 8)+" pipe", 0))
	}
	docs[0] = append(docs[0], w.chunkWith("pipe", 0.5))
	w.putForAna(docs)
	w.awaitBounds()
	e := w.examine("pipe")
	e.req.Keywords.MinSimilarity = 0.01
	for _, e.req.Floor = range []float32{0.001, e.exact[1].Score} {
		require.Equal(t, e.exact[0], w.searchWithEachKernel(e.req)[0])
	}
}
