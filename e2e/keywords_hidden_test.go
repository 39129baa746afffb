package e2e

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/text/keyword"
)

// The second user sees enough for the samples of one slice to suffice. The first would, if the documents that the
// shards wrongly take for visible were counted.
func TestNothingHiddenChangesTheAnswersOfAUserWhoSeesMuch(t *testing.T) {
	t.Parallel()
	random := seeded(1)
	skewed := func() int { return int(math.Exp(6 * random.Float64())) }
	common, more := tinyChunks("common", 160_000, skewed), tinyChunks("more", 200_000, skewed)
	// These are full of words that are rare elsewhere, and that a long query would otherwise keep.
	rare := func() int { return 300 + random.IntN(8) }
	secret, struck := tinyChunks("secret", 30_000, rare), tinyChunks("struck", 10_000, rare)

	var long string
	for word := 10; word < 320; word += 14 {
		long += fmt.Sprint("w", word%310, " w", 300+word%8, " ")
	}
	long = spellDigits(long)
	queries := []string{long, spellDigits("w1 w300"), spellDigits("w2 w40 w303"), spellDigits(`"w1 w2" w305`)}
	visible := map[string][]*pb.Document{"some": common, "much": slices.Concat(common, more)}
	want := map[[2]string][]string{}
	for user, documents := range visible {
		for _, query := range queries {
			require.Equal(t, user == "much", sliceSuffices(query, documents), "%s: %s", user, query)
			weights := weightsAmong(query, documents)
			want[[2]string{user, query}] = bestAmong(query, weights, documents, 50)
			misled := weightsAmong(query, slices.Concat(documents, secret, struck))
			require.NotEqual(t, weights, misled, "the hidden documents must matter")
			require.Equal(t, query == long, !slices.Equal(cutTerms(weights), cutTerms(misled)))
		}
	}

	for _, shards := range []int{1, 3, 7} {
		t.Run(fmt.Sprint(shards, " shards"), func(t *testing.T) {
			shape := cluster.Options{Shards: shards, Replicas: 1, StoreReplicas: 1, Gateways: 1}
			c, s := start(t, rig.Options{Options: shape, Links: true})
			requireExact := func(when string, tokens ...string) {
				for asked, best := range want {
					found := s.search(&pb.SearchRequest{User: asked[0], Text: asked[1], Limit: 50}, tokens...)
					require.Equal(t, best, ranking(found), "%s: %v", when, asked)
					paged := &pb.SearchRequest{User: asked[0], Text: asked[1], Limit: 3}
					for page := range slices.Chunk(best[:min(6, len(best))], 3) {
						found = s.search(paged, tokens...)
						require.Equal(t, page, ranking(found), "%s: %v, in pages", when, asked)
						paged.PageToken = found.NextPageToken
					}
					firsts := firstOfEachDocument(best)
					capped := &pb.SearchRequest{User: asked[0], Text: asked[1], Limit: uint32(len(firsts)), MaxPerDocument: 1}
					require.Equal(t, firsts, ranking(s.search(capped, tokens...)), "%s: %v, capped", when, asked)
				}
			}
			s.permit("folder:common viewer user:some", "folder:common viewer user:much", "folder:more viewer user:much")
			s.file("common", common)
			s.file("more", more)
			s.file("struck", struck)
			requireExact("with documents that were never visible", s.file("secret", secret)...)

			lent := []string{"folder:more viewer user:some", "folder:secret viewer user:some", "folder:secret viewer user:much"}
			opened := s.permit(append(lent, "folder:struck parent folder:common")...)
			found := s.search(&pb.SearchRequest{User: "much", Text: long, Limit: 50}, opened)
			require.NotEqual(t, want[[2]string{"much", long}], ranking(found))

			c.Cut(c.Role(cluster.Index), storeNodes(c))
			defer c.Heal()
			closed := s.permit("-"+lent[0], "-"+lent[1], "-"+lent[2])
			retracted := s.retract(each(len(struck), "struck%d")...)
			requireExact("while the shards still count them")
			c.Heal()
			requireExact("once the shards have caught up", closed, retracted)
		})
	}
}

// A wording has only two bytes of each word. The decoys have a word whose bytes are those of the phrase's, and they
// outscore every chunk that has the phrase.
func TestAPhraseIsExactWhereWordingsMislead(t *testing.T) {
	const phrase = `"flood damage"`
	r, query := keyword.NewReader(), keyword.Parse(phrase)
	defer r.Close()
	decoy := ""
	for n := 0; !query.MayHavePhrases(r.AppendWording(nil)); n++ {
		decoy = fmt.Sprint("damage damage flood flood x", n)
		r.Read("", decoy)
	}
	require.False(t, query.PhrasesIn(r))

	var documents []*pb.Document
	for i := range 3000 {
		documents = append(documents, doc(fmt.Sprint("decoy", i), decoy))
	}
	for i := range 25 {
		documents = append(documents, doc(fmt.Sprint("true", i), "flood damage"+strings.Repeat(" indeed", 5+i)))
	}
	_, s := start(t, rig.Options{Options: cluster.Options{Shards: 3, Replicas: 1, StoreReplicas: 1, Gateways: 1}})
	s.permit("folder:claims viewer user:ana")
	tokens := s.file("claims", documents)
	want := bestAmong(phrase, weightsAmong(phrase, documents), documents, 100)
	require.Len(t, want, 25)

	require.Equal(t, want, ranking(s.search(&pb.SearchRequest{User: "ana", Text: phrase, Limit: 100}, tokens...)))
	first := s.search(&pb.SearchRequest{User: "ana", Text: phrase})
	require.Equal(t, want[:10], ranking(first))
	for _, text := range []string{phrase, phrase + " OR w1"} {
		require.EqualValues(t, 25, s.search(&pb.SearchRequest{User: "ana", Text: text, Count: true}).GetTotal(), text)
	}
	require.Equal(t, want[10:20], ranking(s.search(&pb.SearchRequest{User: "ana", Text: phrase, PageToken: first.NextPageToken})))
	hybrid := s.search(&pb.SearchRequest{User: "ana", Text: phrase, Vector: randomVector(seeded(1)), Limit: 100})
	require.ElementsMatch(t, each(25, "true%d"), idsFound(hybrid))
}

// spellDigits turns digits into letters, so that no word counts as an identifier, which a query would always keep.
func spellDigits(text string) string {
	return strings.Map(func(r rune) rune {
		if '0' <= r && r <= '9' {
			return rune("bcfghjkmnp"[r-'0'])
		}
		return r
	}, text)
}

// tinyChunks makes documents of a hundred chunks, each with a few words.
func tinyChunks(name string, chunks int, word func() int) (documents []*pb.Document) {
	for _, id := range each(chunks/100, name+"%d") {
		d := doc(id)
		for position := range 100 {
			var text string
			for range 2 + position%4 {
				text += fmt.Sprint("w", word(), " ")
			}
			d.Chunks = append(d.Chunks, &pb.Chunk{Text: spellDigits(text)})
		}
		documents = append(documents, d)
	}
	return documents
}

// file puts documents in a folder, and returns the tokens of the last writes.
func (s session) file(folder string, documents []*pb.Document) []string {
	s.t.Helper()
	var parents []string
	for _, d := range documents {
		parents = append(parents, "doc:"+d.Id+" parent folder:"+folder)
	}
	filed, saved := s.permit(parents...), ""
	for batch := range slices.Chunk(documents, 100) {
		saved = s.put(batch...)
	}
	return []string{filed, saved}
}

// readEach has a reader read each chunk in turn.
func readEach(documents []*pb.Document, visit func(r *keyword.Reader, id string, position uint32)) {
	r := keyword.NewReader()
	defer r.Close()
	for _, d := range documents {
		for position, chunk := range d.Chunks {
			r.Read(d.Title, chunk.Text)
			visit(r, d.Id, uint32(position))
		}
	}
}

func weightsAmong(query string, documents []*pb.Document) keyword.Weights {
	census := keyword.NewCensus(keyword.Parse(query))
	readEach(documents, func(r *keyword.Reader, id string, position uint32) { census.Add(id, position, r.Length(), r.Has) })
	return census.Weights()
}

func sliceSuffices(query string, documents []*pb.Document) bool {
	q := keyword.Parse(query)
	var lots []keyword.Lot
	for _, d := range documents {
		for position := range d.Chunks {
			if keyword.SliceOf(keys.Partition(d.Id)) == q.Slice() {
				lots = append(lots, keyword.LotOf(d.Id, uint32(position)))
			}
		}
	}
	slices.Sort(lots)
	samples := keyword.NewSamples(len(q.Sampled()))
	for _, lot := range lots[:samples[0].Full] {
		samples[0].Add(lot, 1)
	}
	return keyword.Suffices(samples)
}

func cutTerms(weights keyword.Weights) (places []int) {
	for i, weight := range weights {
		if weight == 0 {
			places = append(places, i)
		}
	}
	return places
}

// bestAmong returns the ranking that a search owes.
func bestAmong(query string, weights keyword.Weights, documents []*pb.Document, limit int) []string {
	scorer := keyword.Parse(query).Scorer(weights)
	var results []*pb.Result
	readEach(documents, func(r *keyword.Reader, id string, position uint32) {
		if points, ok := scorer.Score(r); ok {
			results = append(results, &pb.Result{DocumentId: id, Chunk: position, Score: points.Score()})
		}
	})
	slices.SortFunc(results, func(a, b *pb.Result) int {
		return cmp.Or(cmp.Compare(b.Score, a.Score), cmp.Compare(a.DocumentId, b.DocumentId), cmp.Compare(a.Chunk, b.Chunk))
	})
	return ranking(&pb.SearchResponse{Results: results[:min(len(results), limit)]})
}

// firstOfEachDocument returns the lines of a ranking that are their documents' best.
func firstOfEachDocument(lines []string) (firsts []string) {
	seen := map[string]bool{}
	for _, line := range lines {
		if id, _, _ := strings.Cut(line, " "); !seen[id] {
			seen[id], firsts = true, append(firsts, line)
		}
	}
	return firsts
}

// ranking lists the results, with every bit of their scores.
func ranking(found *pb.SearchResponse) (lines []string) {
	for _, r := range found.GetResults() {
		lines = append(lines, fmt.Sprint(r.DocumentId, " ", r.Chunk, " ", r.Score))
	}
	return lines
}
