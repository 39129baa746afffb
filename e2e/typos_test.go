package e2e

import (
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/rig"
)

// slip swaps two letters of a word, or adds, drops or replaces one.
func slip(random *rand.Rand, word string) string {
	for {
		at, letter := random.IntN(len(word)), string(rune('a'+random.IntN(26)))
		first := min(at, len(word)-2)
		slips := []string{
			word[:first] + word[first+1:first+2] + word[first:first+1] + word[first+2:],
			word[:at] + letter + word[at:], word[:at] + word[at+1:], word[:at] + letter + word[at+1:],
		}
		if typed := slips[random.IntN(len(slips))]; typed != word {
			return typed
		}
	}
}

// Each word is in at most three chunks, and the first of those must be among the ten results.
func TestWordsWithOneSlipFindTheirChunks(t *testing.T) {
	documents := readContracts(t, rig.SampleData(t, "contracts.jsonl"))
	_, s := start(t, threeLoneShards)
	s.texts("ana", s.share("ana", slices.Collect(maps.Values(documents))...)...)
	chunksOf, long := map[string][]string{}, regexp.MustCompile(`\b[a-z]{5,}\b`)
	for _, id := range slices.Sorted(maps.Keys(documents)) {
		for _, c := range documents[id].Chunks {
			for _, word := range long.FindAllString(strings.ToLower(c.Text), -1) {
				chunksOf[word] = slices.Compact(append(chunksOf[word], c.Text))
			}
		}
	}
	maps.DeleteFunc(chunksOf, func(_ string, chunks []string) bool { return len(chunks) > 3 })
	finds := func(text, word string) bool {
		return slices.Contains(textsOf(s.search(&pb.SearchRequest{User: "ana", Text: text})), chunksOf[word][0])
	}
	for seed := range uint64(3) {
		random, words := seeded(seed), slices.Sorted(maps.Keys(chunksOf))
		random.Shuffle(len(words), func(i, j int) { words[i], words[j] = words[j], words[i] })
		var missed []string
		for _, word := range words[:200] {
			if typed := slip(random, word); !finds(typed, word) {
				missed = append(missed, typed+" for "+word)
			}
		}
		t.Log(200-len(missed), missed)
		assert.LessOrEqual(t, len(missed), 10, missed)
	}
}

func TestTyposAreCorrected(t *testing.T) {
	c, s := start(t, threeLoneShards)
	s.put(doc("hidden", "The merger with Quillfeather"))
	s.texts("ana", s.share("ana", doc("a", "Subsidence of the cellar"), doc("b", "A party wall"), doc("c", "A spare part", "Another part"),
		with(doc("d", "Flood in the cellar"), func(d *pb.Document) { d.Metadata = map[string]string{"line": "home"} }), doc("e", "The floor"))...)
	for text, want := range map[string][]string{
		"Subsidnece": {"a"}, "cellar subsidance": {"a", "d"}, "floor": {"e"}, "subsidance wall": {"b", "a"},
		"quillfeathre": nil, `"subsidnece"`: nil, "CLM-2026-celar": nil,
	} {
		require.Equal(t, want, idsFound(s.search(&pb.SearchRequest{User: "ana", Text: text})), text)
	}
	require.Empty(t, s.search(&pb.SearchRequest{User: "ana", Text: "subsidnece", Plain: true}).Results)
	require.Empty(t, s.search(&pb.SearchRequest{User: "ana", Text: "floor", Filter: map[string]string{"line": "home"}}).Results)

	var ids []string
	for page, err := range s.Pages(s.ctx(), &pb.SearchRequest{User: "ana", Text: "celar", Sort: "line:asc", Count: true, Limit: 1}) {
		require.NoError(t, err)
		require.EqualValues(t, 2, page.GetTotal())
		ids = append(ids, idsFound(page)...)
	}
	require.Equal(t, []string{"d", "a"}, ids)
	require.Contains(t, picket(t, "search", "--dir", c.Dir, "--user", "ana", "pary"), "Nothing matches pary, so it was searched as part or party.")
	require.Equal(t, "No results.\n", picket(t, "search", "--dir", c.Dir, "--user", "ana", "--plain", "pary"))

	t.Run("in the console", func(t *testing.T) {
		b := openTab(t, findBrowser(t))
		b.visit(consoleLink(t, c) + "&user=ana&q=Pary")
		b.shows(".meant .tag", "part", "party")
		b.click(".meant .tag:last-child")
		b.shows(".result h3", "b")
		b.shows(".meant")
	})
}

func TestRecentDocumentsArePreferred(t *testing.T) {
	c, s := start(t, threeLoneShards)
	aged := func(id string, days int) *pb.Document {
		opened := time.Now().UTC().AddDate(0, 0, -days).Format(time.DateOnly)
		return with(doc(id, "storm"), func(d *pb.Document) { d.Metadata = map[string]string{"opened": opened} })
	}
	documents := []*pb.Document{doc("a-undated", "storm"), aged("y-year", 365), aged("z-new", -2)}
	for i, id := range each(200, "old%03d") {
		documents = append(documents, aged(id, 5000-i))
	}
	tokens := s.share("ana", documents...)
	full := s.search(&pb.SearchRequest{User: "ana", Text: "storm"}, tokens...).Results[0].Score
	req := &pb.SearchRequest{User: "ana", Text: "storm", Limit: 3, PreferRecent: &pb.Recency{Key: "opened"}}
	require.Equal(t, []string{"z-new", "y-year", "old199"}, idsFound(s.search(req)))
	req.Limit = 1000
	all := s.search(req).Results
	require.InDeltaSlice(t, []float32{1, 0.75, 0.5}, []float32{all[0].Score / full, all[1].Score / full, all[202].Score / full}, 0.001)
	require.Contains(t, picket(t, "search", "--dir", c.Dir, "--user", "ana", "--limit", "1", "--prefer-recent", "opened", "storm"), "z-new")

	t.Run("in the console", func(t *testing.T) {
		b := openTab(t, findBrowser(t))
		b.visit(consoleLink(t, c) + "&user=ana&q=storm")
		b.shows(".result:first-child h3", "a-undated")
		b.click("#arranging summary")
		b.enter("#sort-key", "opened")
		b.eval(`document.querySelector("#sort-direction").value = "recent"`)
		b.click("#set-sort")
		b.shows(".result:first-child h3", "z-new")
	})
}
