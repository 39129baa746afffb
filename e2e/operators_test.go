package e2e

import (
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	pb "larkmoor.example/picket/gen/picket/v1"
)

// A naiveTest is the text of a query about claims, and what it means. It shares no code with the product.
type naiveTest struct {
	text  string
	holds func(d *pb.Document, chunk string) bool
}

func hasWords(text, words string) bool {
	return strings.Contains(" "+strings.ToLower(text)+" ", " "+strings.ToLower(words))
}

// anywhere holds if a chunk, its title or its claimant's name has some words.
func anywhere(text, words string) naiveTest {
	return naiveTest{text, func(d *pb.Document, chunk string) bool {
		claimant := d.Metadata["claimant"]
		isName := claimant < "a" && !strings.HasSuffix(claimant, " b")
		return hasWords(chunk, words) || hasWords(d.Title, words) || isName && hasWords(claimant, words)
	}}
}

func inField(key, text, words string) naiveTest {
	return naiveTest{key + ":" + text, func(d *pb.Document, _ string) bool {
		return key == "title" && hasWords(d.Title, words) || slices.ContainsFunc(valuesIn(d, key), func(value string) bool { return hasWords(value, words) })
	}}
}

// randomOperand often guesses at what a secretive cluster hides.
func randomOperand(random *rand.Rand) naiveTest {
	oneOf := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	word := oneOf(someWords(random, 1), someWords(random, 1), likeName(random), "admission", "Baker", "Annemarie")
	phrase, prefix := oneOf(someWords(random, 2), "admission of fault", "Diaz C"), oneOf(likeName(random), "admission", "Annemarie")[:3+random.IntN(3)]
	value := [][2]string{{"claimant", word}, {"claimant", "cole"}, {"perils", "fault"}, {"perils", "fire"}, {"line", "Marine"}, {"opened", "Dec"}}[random.IntN(6)]
	return []naiveTest{
		anywhere(word, word+" "), anywhere(word, word+" "), anywhere(`"`+phrase+`"`, phrase+" "), anywhere(prefix+"*", prefix),
		inField("title", word, word+" "), inField("title", prefix+"*", prefix), inField(oneOf("title", "claimant"), `"`+phrase+`"`, phrase+" "),
		inField(value[0], value[1], value[1]+" "),
	}[random.IntN(8)]
}

func randomOperators(random *rand.Rand, depth int) naiveTest {
	if depth == 0 {
		return randomOperand(random)
	}
	a, b, shape := randomOperators(random, depth-1), randomOperators(random, random.IntN(depth)), random.IntN(5)
	return naiveTest{
		fmt.Sprintf([]string{"(%s OR %s)", "(%s AND %s)", "(%s -%s)", "(%s AND NOT %s)", "(-%s OR %s)"}[shape], a.text, b.text),
		func(d *pb.Document, chunk string) bool {
			x, y := a.holds(d, chunk), b.holds(d, chunk)
			return []bool{x || y, x && y, x && !y, x && !y, !x || y}[shape]
		},
	}
}

func randomQueryWithOperators(random *rand.Rand) listingQuery {
	q, test := randomListingQuery(random), randomOperators(random, random.IntN(3))
	q.Text, q.holds = test.text, test.holds
	return q
}

func TestOperatorsAgreeWithANaiveTwin(t *testing.T) {
	c, s := start(t, threeLoneShards)
	random := seeded(1)
	visible := claims(random, each(1000, "claim%d"))
	for _, d := range visible[:600] {
		d.Title = someWords(random, 2) + " " + likeName(random)
	}
	s.put(claims(random, each(300, "hidden%d"))...)
	s.texts("ana", s.share("ana", visible...)...)

	for range 300 {
		q := randomQueryWithOperators(random)
		holdToTwin(t, q, s.search(q.SearchRequest), visible)
	}

	t.Run("pages have every matching chunk once", func(t *testing.T) {
		for range 20 {
			q := randomQueryWithOperators(random)
			q.Sort, q.Limit = "", 500
			var want, got []string
			for _, d := range visible {
				for i, chunk := range d.Chunks {
					if q.passes(d) && q.holds(d, chunk.Text) {
						want = append(want, fmt.Sprint(d.Id, "#", i))
					}
				}
			}
			for page, err := range s.Pages(s.in(t).ctx(), q.SearchRequest) {
				require.NoError(t, err)
				for _, r := range page.Results {
					got = append(got, fmt.Sprint(r.DocumentId, "#", r.Chunk))
				}
			}
			require.Equal(t, slices.Sorted(slices.Values(want)), slices.Sorted(slices.Values(got)), q)
		}
	})

	t.Run("hybrid, plain, typos and limits", func(t *testing.T) {
		s, meaning := s.in(t), randomVector(random)
		near := func(id, text, claimant string) *pb.Document {
			return with(doc(id, text), func(d *pb.Document) {
				d.Chunks[0].Vector, d.Metadata = meaning, map[string]string{"claimant": claimant, "policy": "POL-7788-" + id}
			})
		}
		s.texts("bo", s.share("bo", near("1", "flood", "Jan Kowalski"), near("2", "inundation", "Jan Kowalski"),
			near("3", "cargo lost in a flood", "Jan Kowalski"), near("4", "wet cargo", "Jan Kowalski"), near("5", "deluge", "Ana Diaz"))...)
		ask := func(req *pb.SearchRequest) string {
			req.User = "bo"
			found := s.search(req)
			return strings.TrimSpace(fmt.Sprint(slices.Sorted(slices.Values(idsFound(found))), " ", found.Interpreted))
		}
		require.Equal(t, "[1 2] Searched as flood AND NOT cargo AND claimant:kowalski.",
			ask(&pb.SearchRequest{Text: "flood -cargo claimant:kowalski", Vector: meaning}))
		require.Equal(t, "[3] Searched as flood AND cargo.", ask(&pb.SearchRequest{Text: "flood AND cargo", Vector: meaning}))
		require.Equal(t, "[1 3 4]", ask(&pb.SearchRequest{Text: "flood -cargo", Plain: true}))
		require.Equal(t, "[2 5]", ask(&pb.SearchRequest{Text: "POL-7788-2 diaz", Plain: true}))
		require.Equal(t, "[1 3 4] Searched as plain words, since a bracket has no partner.", ask(&pb.SearchRequest{Text: "(flood -cargo"}))
		require.Contains(t, ask(&pb.SearchRequest{Text: "flodo -cargo"}), "[1] Nothing matches flodo")
		require.Equal(t, "[1 3] Searched as flood AND NOT cagro.", ask(&pb.SearchRequest{Text: "flood -cagro"}))
		_, err := s.Search(s.ctx(), &pb.SearchRequest{User: "bo", Text: strings.Join(each(65, "w%d"), " OR ")})
		refused(t, err, connect.CodeInvalidArgument, "up to 64 terms")
		require.Regexp(t, `(?s)Searched as inund\* AND NOT cargo.*inundation`, picket(t, "search", "--dir", c.Dir, "--user", "bo", "inund* -cargo"))
	})

	t.Run("words follow a patch", func(t *testing.T) {
		s := s.in(t)
		s.texts("di", s.share("di", with(doc("p", "hail"), func(d *pb.Document) { d.Metadata = map[string]string{"claimant": "Ines Okonjo"} }))...)
		picket(t, "patch", "--dir", c.Dir, "p", "claimant=Wei Lin", "policy=POL-99001")
		tokens := s.share("di", doc("later", "storm"))
		found := s.search(&pb.SearchRequest{User: "di", Text: "POL-99001 claimant:lin -okonjo"}, tokens...)
		require.Equal(t, []string{"p"}, idsFound(found))
	})

	t.Run("in the console", func(t *testing.T) {
		b := openTab(t, findBrowser(t))
		b.visit(consoleLink(t, c) + "&user=bo&q=" + url.QueryEscape("flo* -cargo claimant:Kowalski"))
		b.shows(".result h3", "1")
		b.shows(".result mark", "flood")
		b.mentions("body", "Searched as flo* AND NOT cargo AND claimant:Kowalski.")
	})
}
