package shard

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/index/segment/segfile"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/fingerprint"
	"larkmoor.example/picket/internal/text/keyword"
)

// formsOfWords share stems and beginnings, so that postings alone can't settle their prefixes and phrases.
var formsOfWords = strings.Fields(`the flood flooded floods insurer insurance insured subsidence subsidy subsidiary cargo car carpet storm
	kowalski kowalska CLM-2026-001 donaudampfschifffahrtsgesellschaft donaudampfschifffahrtsgeselle`)

func someForms(random *rand.Rand, count int) string {
	list := make([]string, count)
	for i := range list {
		list[i] = formsOfWords[random.IntN(1+random.IntN(len(formsOfWords)))]
	}
	return strings.Join(list, " ")
}

func someOperators(random *rand.Rand, depth int) string {
	word := formsOfWords[random.IntN(len(formsOfWords))]
	if depth == 0 {
		field := []string{"", "", "", "title:"}[random.IntN(4)]
		return []string{
			field + word, field + word[:3+random.IntN(len(word)-2)] + "*", field + `"` + someForms(random, 1+random.IntN(2)) + `"`,
			[]string{"claimant:", "note:", "kind:"}[random.IntN(3)] + `"` + someForms(random, 1+random.IntN(2)) + `"`,
		}[random.IntN(4)]
	}
	shape := []string{"(%s OR %s)", "(%s AND %s)", "%s -(%s)", "%s %s", "(-(%s) OR %s)"}[random.IntN(5)]
	return fmt.Sprintf(shape, someOperators(random, depth-1), someOperators(random, random.IntN(depth)))
}

// putWritten puts documents that Ana may see.
func (w *twin) putWritten(documents ...*picketv1.Document) {
	var updates []Update
	for _, d := range documents {
		w.puts++
		w.source.blobs.Store(content.Key{Doc: d.Id, ID: w.puts}, sealer.Encode(w.puts, d))
		w.set("doc:"+d.Id, keys.Viewer, "user:ana", true)
		updates = append(updates, Update{d.Id, &wire.Version{Content: w.puts, Chunks: uint32(len(d.Chunks))}})
	}
	w.flush()
	w.update(updates...)
}

func (w *twin) putForms(count int) {
	var documents []*picketv1.Document
	for range count {
		d := &picketv1.Document{Id: fmt.Sprint("d", w.rng.IntN(300)), Title: someForms(w.rng, w.rng.IntN(3)), Metadata: map[string]string{
			"claimant": strings.ToUpper(someForms(w.rng, 2)), "note": someForms(w.rng, []int{3, 3, 3, 200}[w.rng.IntN(4)]), "kind": someForms(w.rng, 1),
		}}
		for range 1 + w.rng.IntN(3) {
			d.Chunks = append(d.Chunks, &picketv1.Chunk{Text: someForms(w.rng, 1+w.rng.IntN(8)) + " " + prose(w.rng, w.rng.IntN(60)), Vector: w.vector()})
		}
		documents = append(documents, d)
	}
	w.putWritten(documents...)
}

func (w *twin) withOperators(text string, limit uint32) (*query, *keyword.Scorer) {
	terms := keyword.Parse(text)
	e, _, err := keyword.ParseOperators(text)
	if e != nil {
		terms, err = e.Query(keyword.Parse)
	}
	require.NoError(w.t, err)
	q := w.query(limit, "user:ana")
	q.Keywords, q.Floor = &wire.Keywords{Query: terms.Encode(terms.Weigh(nil)), ReadText: true, MinSimilarity: 0.2}, -2
	return q, terms.Scorer(terms.Weigh(nil))
}

// checkOperators holds a search, a hybrid search and a listing to what the chunks' own text says, with some labels withheld.
func (w *twin) checkOperators(text string) {
	q, scorer := w.withOperators(text, []uint32{3, 1000}[w.rng.IntN(2)])
	withheld := map[string]bool{}
	for range 30 * w.rng.IntN(2) {
		if doc := fmt.Sprint("d", w.rng.IntN(300)); w.versions[doc] != nil {
			withheld[doc] = true
			q.Withheld = append(q.Withheld, &wire.WithheldLabel{Document: doc, Content: w.versions[doc].Content, Title: true, AllValues: true})
		}
	}
	r := keyword.NewReader()
	defer r.Close()
	want, documents, ifSimilar := []Hit{}, map[uint64]bool{}, map[Hit]bool{}
	for _, h := range w.visible(q) {
		title, text, _ := w.source.Text(h.Key, h.Chunk)
		values, _, _ := w.source.Metadata(h.Key, h.Chunk)
		if withheld[h.Key.Doc] {
			title, values = "", nil
		}
		r.Read(title, text)
		r.WithValues(r.ReadValues(values, nil))
		points, matches := scorer.Score(r)
		if ifSimilar[Hit{Key: h.Key, Chunk: h.Chunk}] = matches || scorer.MatchesIfSimilar(r); matches {
			want, documents[h.Key.ID] = append(want, Hit{Key: h.Key, Chunk: h.Chunk, Score: points.Score()}), true
		}
	}
	slices.SortFunc(want, func(a, b Hit) int { return compareHits(&a, &b) })
	want = want[:min(len(want), int(q.Limit))]

	fused := w.shard.Search(q.ShardSearchRequest)
	require.GreaterOrEqual(w.t, len(fused), len(want), text)
	for _, h := range fused {
		require.True(w.t, ifSimilar[Hit{Key: h.Key, Chunk: h.Chunk}], text)
	}
	q.Vector = nil
	require.Equal(w.t, want, append([]Hit{}, w.shard.Search(q.ShardSearchRequest)...), text)
	q.Listing, q.Limit = &wire.ListingRequest{}, 1000
	require.Len(w.t, w.shard.List(q.ShardSearchRequest, onlyTurn{}, nil).Contents, len(documents), text)
}

// retractFirstChunks retracts some of those with which the terms of metadata are stored.
func (w *twin) retractFirstChunks() {
	for range 20 {
		if doc := fmt.Sprint("d", w.rng.IntN(300)); w.versions[doc] != nil {
			w.update(Update{doc, cleared(&wire.Version{Content: w.versions[doc].Content, Chunks: w.versions[doc].Chunks, RetractedChunks: []uint32{0}})})
		}
	}
}

func finalized(t tuning) tuning {
	t.inForce = func(uint32) bool { return true }
	return t
}

func TestOperatorsMatchAsTheTextDoesThroughMergesAndErasures(t *testing.T) {
	w := newTwin(t, 1, finalized(small))
	for round := range 8 {
		w.putForms(60)
		w.retractFirstChunks()
		switch round % 4 {
		case 1:
			w.purge()
		case 2:
			w.awaitMerges()
			w.shard.boundWords(func() int { return math.MaxInt }, func() bool { return true })
		case 3:
			w.restart(func() {})
			w.shard.Settle()
		}
		for range 60 {
			w.checkOperators(someOperators(w.rng, w.rng.IntN(3)))
		}
	}
}

func (w *twin) countMatches(text string) int {
	q, _ := w.withOperators(text, 1000)
	q.Vector = nil
	return len(w.shard.Search(q.ShardSearchRequest))
}

func (w *twin) isInPostings(text string) bool {
	return slices.ContainsFunc(append(w.files(wordsSuffix), w.files(unsavedSuffix)...), func(path string) bool {
		bytes, _ := os.ReadFile(path) // it may have been merged
		return strings.Contains(string(bytes), text)
	})
}

func TestAnErasureReachesTheVocabularyAndTheTermsOfMetadata(t *testing.T) {
	w := newTwin(t, 1, finalized(small))
	written := func(id, text, claimant string) *picketv1.Document {
		return &picketv1.Document{Id: id, Metadata: map[string]string{"claimant": claimant}, Chunks: []*picketv1.Chunk{{Text: text}}}
	}
	w.putWritten(written("a", "quillfeathers larkspur", "Ines Okonjo"), written("b", "quillfeather larkspur", ""), written("c", "larkspur", ""))
	w.putForms(200)
	w.awaitMerges()
	secrets := []string{"quillfeathers", "okonjo"}
	_, scorer := w.withOperators(`okonjo OR claimant:okonjo OR claimant:"ines okonjo"`, 1)
	for c := range scorer.Condition.All() {
		if c.Term != 0 {
			secrets = append(secrets, string(segfile.Bytes([]keyword.Term{c.Term})))
		}
	}
	for _, secret := range secrets {
		require.True(t, w.isInPostings(secret))
	}
	w.update(Update{"a", nil}, Update{"c", nil})
	w.purge()
	require.False(t, slices.ContainsFunc(secrets, w.isInPostings))
	require.Equal(t, 1, w.countMatches("quill* AND larks*"))
}

func TestPostingsOfTheLastFormatServeUntilTheyAreUpgraded(t *testing.T) {
	var isFinal atomic.Bool
	tuning := small
	tuning.inForce = func(uint32) bool { return isFinal.Load() }
	w := newTwin(t, 1, tuning)
	w.putForms(300)
	w.awaitMerges()
	w.restart(func() {})
	w.shard.Settle()
	w.retractFirstChunks()
	w.awaitMerges()
	require.Equal(t, w.shard.Stats().Rows, w.shard.Stats().OutdatedRows)
	require.False(t, w.isInPostings("postings 9") || w.isInPostings("postings 10"), "an older node may yet get this disk")

	before := w.countMatches("w1 -w2")
	require.Positive(t, before)
	isFinal.Store(true)
	for deadline := time.Now().Add(time.Minute); w.shard.Stats().OutdatedRows > 0; {
		require.True(t, w.shard.WithWords(func() { require.Equal(t, before, w.countMatches("w1 -w2")) }))
		require.True(t, time.Now().Before(deadline))
	}
	w.awaitMerges()
	w.purge()
	require.False(t, w.isInPostings("postings 8"))
	w.restart(func() {})
	for range 50 {
		w.checkOperators(someOperators(w.rng, 1))
	}
}

func withTexts(id string, texts ...string) *picketv1.Document {
	d := &picketv1.Document{Id: id}
	for _, text := range texts {
		d.Chunks = append(d.Chunks, &picketv1.Chunk{Text: text})
	}
	return d
}

// "relations" and "relatedly" have the same stem, and the same code in a wording.
func TestAnExcludedPhraseSparesAFormWithTheSameCode(t *testing.T) {
	w := newTwin(t, 1, finalized(defaultTuning))
	titled := func(id, title string) *picketv1.Document {
		d := withTexts(id, "memo", "memo")
		d.Title = title
		return d
	}
	w.putWritten(withTexts("a", "public relations", "public relatedly", "public relations"), titled("b", "Staff relations"), titled("c", "Staff relatedly"))
	require.Equal(t, 1, w.countMatches(`public -"public relations"`))
	require.Equal(t, 2, w.countMatches(`public -"public relatedly"`))
	require.Equal(t, 2, w.countMatches(`memo -title:"staff relations"`))
}

func TestAnErasedWordDoesNotStayForAnotherWithItsCode(t *testing.T) {
	w := newTwin(t, 1, finalized(small))
	w.putWritten(withTexts("a", "relatedly"), withTexts("b", "relations"), withTexts("c", "relatedly"))
	w.putForms(200)
	w.awaitMerges()
	w.update(Update{"a", nil})
	w.purge()
	require.True(t, w.isInPostings("relatedly"))
	require.Equal(t, 1, w.countMatches("relatedl*"))
	w.update(Update{"c", nil})
	w.purge()
	require.False(t, w.isInPostings("relatedly"))
}

func TestAShardSortsWithoutTheValuesThatItIsToldAreWithheld(t *testing.T) {
	w := newTwin(t, 1, finalized(defaultTuning))
	first, second := withTexts("a", "storm"), withTexts("b", "storm")
	first.Metadata, second.Metadata = map[string]string{"amount": "10000"}, map[string]string{"amount": "20000"}
	w.putWritten(first, second)
	q, _ := w.withOperators("storm", 1)
	q.Vector, q.Listing = nil, &wire.ListingRequest{Order: &wire.Order{Key: "amount"}}
	require.Equal(t, "a", w.shard.List(q.ShardSearchRequest, onlyTurn{}, nil).Names)
	q.Withheld = []*wire.WithheldLabel{{Document: "a", Content: w.versions["a"].Content, ExactValues: fingerprint.AllValues(first)}}
	require.Equal(t, "b", w.shard.List(q.ShardSearchRequest, onlyTurn{}, nil).Names)
}

func TestADocumentThatIsIndexedAgainSortsByItsOwnValues(t *testing.T) {
	for _, isDescending := range []bool{false, true} {
		for first := range 5 {
			w := newTwin(t, 1, finalized(defaultTuning))
			var claims []*picketv1.Document
			for i := range 5 {
				claims = append(claims, withTexts(fmt.Sprint(i), "an informant", "storm"))
				claims[i].Title, claims[i].Metadata = "an informant", map[string]string{"amount": fmt.Sprint(10 + i)}
			}
			w.putWritten(claims...)
			doc := claims[first].Id
			w.update(Update{doc, &wire.Version{Content: w.versions[doc].Content, Chunks: 2, RetractedChunks: []uint32{0}}})
			q, _ := w.withOperators("storm", 5)
			q.Vector, q.Listing = nil, &wire.ListingRequest{Order: &wire.Order{Key: "amount", Descending: isDescending}}
			want := w.shard.List(q.ShardSearchRequest, onlyTurn{}, nil)
			q.Withheld = []*wire.WithheldLabel{{Document: doc, Content: w.versions[doc].Content, Title: true}}
			require.Equal(t, want.Names, w.shard.List(q.ShardSearchRequest, onlyTurn{}, nil).Names)
		}
	}
}

func TestAKeyWithASignReadsNoChunk(t *testing.T) {
	w := newTwin(t, 1, finalized(defaultTuning))
	common, rare := withTexts("a", slices.Repeat([]string{"loan"}, 100)...), withTexts("b", "loan")
	common.Metadata = map[string]string{"grade": "A+", "outlook": "A+ stable", "balance": "-1"}
	rare.Metadata = map[string]string{"grade": "A-", "outlook": "A- stable", "balance": "about 1"}
	w.putWritten(common, rare)
	for _, text := range []string{"grade:A-", "loan -grade:A+", `outlook:"A- stable"`, `loan -outlook:"A+ stable"`, "balance:1"} {
		q, _ := w.withOperators(text, 10)
		q.Vector = nil
		require.Len(t, w.shard.Search(q.ShardSearchRequest), 1, text)
		require.Zero(t, w.workOf(text), text)
	}
}

func TestOnlyCurrentPostingsCutALabelFromItsCode(t *testing.T) {
	for isFinal, want := range map[bool]int{false: 0, true: 1} {
		tuning := small
		tuning.inForce = func(uint32) bool { return isFinal }
		w := newTwin(t, 1, tuning)
		w.putWritten(&picketv1.Document{Id: "a", Chunks: []*picketv1.Chunk{{Text: "Your RefCLM-2026-004417 is settled."}}})
		require.Equal(t, want, w.countMatches("settled AND CLM-2026-004417"))
		require.Equal(t, 1-want, w.countMatches("settled -CLM-2026-004417"))
	}
}
