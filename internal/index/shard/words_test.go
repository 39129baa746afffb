package shard

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/index/inverted"
	"larkmoor.example/picket/internal/index/segment/segfile"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/keyword"
)

// prose has few different words, so that scores often tie.
func prose(random *rand.Rand, words int) string {
	list := make([]string, words)
	for i := range list {
		list[i] = fmt.Sprint("w", int(math.Exp(4*random.Float64())))
	}
	return strings.Join(list, " ")
}

// checkWords asks what a query asks by words, by words and its vector, and for samples. All must be exact.
func (w *twin) checkWords(q *query) {
	w.t.Helper()
	random := rand.New(rand.NewPCG(uint64(math.Float32bits(q.Vector[0])), 2))
	text := prose(random, 1+random.IntN(3))
	if random.IntN(4) == 0 {
		text = `"` + prose(random, 2) + `" ` + text
	}
	switch random.IntN(8) { // so that erasures, merges and damage meet postings with and without bounds, and a copy in memory
	case 0, 1:
		w.shard.keep(w.shard.eachWordsFile, func() int { return math.MaxInt }, func() bool { return true })
	case 2:
		w.shard.giveBackCopies(math.MaxInt)
	case 3, 4:
		w.shard.boundWords(func() int { return math.MaxInt }, func() bool { return true })
	}
	terms := keyword.Parse(text)
	req := proto.CloneOf(q.ShardSearchRequest)
	req.Keywords, req.Floor = &wire.Keywords{Query: terms.Encode(terms.Weigh(nil)), MinSimilarity: 0.2}, -2
	scorer, r := terms.Scorer(terms.Weigh(nil)), keyword.NewReader()
	defer r.Close()

	var byWords, fused, holders []Hit
	unlimited := *q
	unlimited.ShardSearchRequest = req
	visible, engine := w.visible(&unlimited), w.engineFor(req.Vector)
	for _, h := range visible {
		title, text, _ := w.source.Text(h.Key, h.Chunk)
		if w.versions[h.Key.Doc].TitleCheck.GetRetracted() {
			title = ""
		}
		r.Read(title, text)
		points, matches := scorer.Score(r)
		if matches {
			byWords = append(byWords, Hit{Key: h.Key, Chunk: h.Chunk, Score: points.Score()})
		}
		similarity := w.similarityAlone(engine, h)
		if matches || !terms.HasPhrases() && similarity >= req.Keywords.MinSimilarity {
			fused = append(fused, Hit{Key: h.Key, Chunk: h.Chunk, Score: scorer.Fuse(points, similarity), Similarity: similarity})
		}
		if slices.Contains(strings.Fields(title+" "+text), "w2") {
			holders = append(holders, h)
		}
	}
	first := func(hits []Hit) []Hit {
		slices.SortFunc(hits, func(a, b Hit) int { return compareHits(&a, &b) })
		hits = withoutShown(q, hits, true)
		return append([]Hit{}, hits[:min(len(hits), int(q.Limit))]...)
	}
	got := append([]Hit{}, w.shard.Search(req)...)
	if len(visible) < 80 { // then the engine is exact too
		require.Equal(w.t, first(fused), got, text)
	} else {
		require.GreaterOrEqual(w.t, len(got), len(first(byWords)), text) // the engine may miss a wordless chunk
		require.Subset(w.t, fused, got, text)
	}
	req.Vector = nil
	require.Equal(w.t, first(byWords), append([]Hit{}, w.shard.Search(req)...), text)
	w.checkSplit(req)

	if len(req.Selection.GetShownChunks()) > 0 { // no request for samples has those
		return
	}
	slices.SortFunc(holders, func(a, b Hit) int {
		return cmp.Compare(keyword.LotOf(a.Key.Doc, a.Chunk), keyword.LotOf(b.Key.Doc, b.Chunk))
	})
	req.SampleTerms = []uint64{uint64(keyword.Parse("w2").Terms[0].Term)}
	samples := w.shard.Sample(req, onlyTurn{})
	require.Len(w.t, samples.Of(0), min(len(holders), int(q.Limit)))
	for i, at := range samples.Of(0) {
		want := holders[i]
		require.Equal(w.t, []any{want.Key.Doc, want.Key.ID, want.Chunk},
			[]any{samples.Document(at), samples.Contents[at], samples.Chunks[at]})
	}
}

// onDisk reports whether any file of postings has a word. It says yes while a file is changing.
func (w *twin) onDisk(word string) bool {
	return slices.ContainsFunc(append(w.files(wordsSuffix), w.files(unsavedSuffix)...), func(path string) bool {
		x, err := inverted.Open(w.t.Context(), path)
		if err != nil {
			return true
		}
		defer x.Release()
		term := []keyword.Term{keyword.Parse(word).Terms[0].Term}
		count := 0
		changed := segfile.Guard(func() error {
			count = x.Count(term[0])
			return nil
		})
		bytes, err := os.ReadFile(path)
		return err != nil || changed != nil || count > 0 || strings.Contains(string(bytes), string(segfile.Bytes(term)))
	})
}

func TestRetractedWordsLeaveTheDisk(t *testing.T) {
	for _, large := range []int{1, math.MaxInt} {
		tuning := small
		tuning.largePostings = large
		w := newTwin(t, 1, tuning)
		var updates []Update
		for i := range 10 {
			u := w.put(fmt.Sprint("d", i), 4, nil)
			doc := &picketv1.Document{Id: u.Doc, Title: fmt.Sprint("title", i)}
			for chunk := range 4 {
				doc.Chunks = append(doc.Chunks, &picketv1.Chunk{Text: fmt.Sprint("secret", i, "x", chunk)})
			}
			w.source.blobs.Store(u.content(), sealer.Encode(u.Version.Content, doc))
			updates = append(updates, u)
		}
		w.update(updates...)
		w.awaitMerges()
		require.True(t, w.onDisk("secret1x1"))
		gone := func(words ...string) func() bool {
			return func() bool { return !slices.ContainsFunc(words, w.onDisk) }
		}

		struck := cleared(&wire.Version{Content: w.versions["d1"].Content, Chunks: 4, RetractedChunks: []uint32{1}})
		untitled := &wire.Version{Content: w.versions["d2"].Content, Chunks: 4, TitleCheck: &wire.TitleCheck{Retracted: true}}
		w.update(Update{"d0", nil}, Update{"d1", struck}, Update{"d2", untitled})
		w.shard.Erase()
		require.Eventually(t, gone("title0", "secret0x0", "secret1x1", "title2"), time.Minute, time.Millisecond)
		require.True(t, w.onDisk("secret1x2") && w.onDisk("title1"))

		// A restart before the purge doesn't forget it.
		w.update(Update{"d1", nil})
		w.shard.Erase()
		w.awaitSaved("d1")
		w.restart(func() {})
		w.shard.Settle()
		require.Eventually(t, gone("title1", "secret1x2"), time.Minute, time.Millisecond)
		w.awaitMerges() // the rows that are left may be on their way to a new file
		require.True(t, w.onDisk("secret3x0"))
		require.Eventually(t, gone("title1", "secret1x2"), time.Minute, time.Millisecond)
	}
}

func TestDamagedPostingsAreMadeAgainBeforeTheyAreRewritten(t *testing.T) {
	for name, rewrite := range map[string]func(w *twin){
		"a purge": func(w *twin) {
			w.update(Update{"d0", nil})
			w.shard.Erase()
		},
		"a merge": func(w *twin) { w.fill("e", 10, in("f")) },
	} {
		t.Run(name, func(t *testing.T) {
			tuning := small
			tuning.largePostings = math.MaxInt
			w := newTwin(t, 1, tuning)
			w.grant("folder:f", "user:ana")
			w.fill("d", 10, in("f"))
			w.awaitMerges()
			file, err := os.OpenFile(w.files(wordsSuffix)[0], os.O_WRONLY, 0)
			require.NoError(t, err)
			_, err = file.WriteAt(make([]byte, 200), 4096) // the first terms
			require.NoError(t, errors.Join(err, file.Close()))

			rewrite(w)
			w.awaitMerges()
			require.Eventually(t, func() bool { return !w.onDisk("absent") }, time.Minute, time.Millisecond)
			w.awaitWords()
			for range 50 {
				w.checkWords(w.query(100, "user:ana"))
			}
		})
	}
}

func TestLargePostingsWaitForTheirTurnUnlessHurried(t *testing.T) {
	tuning := small
	tuning.largePostings, tuning.purgeWaitPerByte = 1, time.Hour
	w := newTwin(t, 1, tuning)
	var updates []Update
	for i := range 40 {
		u := w.put(fmt.Sprint("d", i), 1, nil)
		doc := &picketv1.Document{Id: u.Doc, Chunks: []*picketv1.Chunk{{Text: fmt.Sprint("secret", i)}}}
		w.source.blobs.Store(u.content(), sealer.Encode(u.Version.Content, doc))
		updates = append(updates, u)
	}
	w.update(updates...)
	w.awaitMerges()
	sweep := func() {
		before := w.shard.Erasures()
		w.shard.Erase()
		require.Eventually(t, func() bool { return w.shard.Erasures() > before }, time.Minute, time.Millisecond)
	}
	sweep()
	require.True(t, w.onDisk("secret0"))
	w.update(Update{"d0", nil})
	sweep()
	w.awaitSaved("d0")
	w.restart(func() {}) // which neither forgets the purge nor brings it forward
	w.shard.Settle()
	for range 6 {
		sweep()
	}
	require.True(t, w.onDisk("secret0"))
	for enough := w.shard.Hurry(); w.shard.Erasures() < enough; {
		sweep()
	}
	require.False(t, w.onDisk("secret0"))
}

func TestHybridSearchFindsChunksThatLeadNeitherByWordsNorByVector(t *testing.T) {
	w := newTwin(t, 1, small)
	w.grant("folder:f", "user:ana")
	w.shard.stop() // so that no timing decides which rows share a segment
	w.shard.workers.Wait()
	w.fill("d", 1900, in("f"))
	mergeByHand(w)
	w.fill("e", 100, in("f"))
	r := keyword.NewReader()
	defer r.Close()
	found, searches := 0, 30
	for i := range searches {
		q, text := w.query(10, "user:ana"), fmt.Sprint("w", 1+i%3)
		terms := keyword.Parse(text)
		q.Keywords, q.Floor = &wire.Keywords{Query: terms.Encode(terms.Weigh(nil)), MinSimilarity: 2}, -2
		scorer := terms.Scorer(terms.Weigh(nil))
		var scores []float32
		exact := map[Hit]float32{}
		for _, h := range w.visible(q) {
			title, text, _ := w.source.Text(h.Key, h.Chunk)
			r.Read(title, text)
			if points, matches := scorer.Score(r); matches {
				scores = append(scores, scorer.Fuse(points, h.Score))
				exact[Hit{Key: h.Key, Chunk: h.Chunk}] = scores[len(scores)-1]
			}
		}
		slices.Sort(scores)
		for _, h := range w.shard.Search(q.ShardSearchRequest) {
			if exact[Hit{Key: h.Key, Chunk: h.Chunk}] >= scores[len(scores)-10] {
				found++
			}
		}
	}
	require.GreaterOrEqual(t, float64(found)/float64(10*searches), 0.99)
}

func TestASearchByWordsRefusesTheClosedFoldersThatItsPlanOverlooks(t *testing.T) {
	w := newTwin(t, 1, small)
	w.grant("folder:top", "user:ana")
	for i := range 300 {
		folder := fmt.Sprint("f", i)
		w.set("folder:"+folder, keys.Parent, "top", true)
		if i%40 == 0 {
			w.set("folder:"+folder, keys.Blocked, "user:ana", true)
		}
		w.fill(folder+"-", 1, in(folder))
	}
	w.awaitMerges()
	for range 50 {
		w.checkWords(w.query(1000, "user:ana"))
	}
}
