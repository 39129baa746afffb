package e2e

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

const (
	byKeyword = pb.SearchMode_SEARCH_MODE_KEYWORD
	byVector  = pb.SearchMode_SEARCH_MODE_VECTOR
	byBoth    = pb.SearchMode_SEARCH_MODE_HYBRID
)

func titled(id, title string, texts ...string) *pb.Document {
	return with(doc(id, texts...), func(d *pb.Document) { d.Title = title })
}

func idsFound(found *pb.SearchResponse) (ids []string) {
	for _, r := range found.GetResults() {
		ids = append(ids, r.GetDocumentId())
	}
	return ids
}

// wordy makes documents with vectors of their own, whose words are w1, w2 and so on, ever rarer.
func wordy(random *rand.Rand, ids []string, more string) (documents []*pb.Document) {
	for _, id := range ids {
		d := doc(id)
		for range 1 + random.IntN(3) {
			text := more
			for range 3 + random.IntN(4) {
				text += fmt.Sprint(" w", int(math.Exp(4*random.Float64())))
			}
			d.Chunks = append(d.Chunks, &pb.Chunk{Text: text, Vector: randomVector(random)})
		}
		documents = append(documents, d)
	}
	return documents
}

func TestSearchByWords(t *testing.T) {
	shape := cluster.Options{Shards: 3, Replicas: 1, StoreReplicas: 1, Gateways: 1}
	c, s := start(t, rig.Options{Options: shape, Links: true})

	t.Run("what matches", func(t *testing.T) {
		s := s.in(t)
		meaning := randomVector(seeded(1))
		documents := []*pb.Document{
			titled("own", "Claim CLM-2026-004417", "The kitchen was flooded."),
			doc("cites", "As in CLM-2026-004417, and again CLM-2026-004417."),
			doc("act", "Le café obeys the Foreign Corrupt Practices Act (“FCPA”) and § 512(f)(1)."),
			doc("control", "Upon a change of control."), doc("reversed", "Control of a change."),
			with(doc("inundation", "An inundation."), func(d *pb.Document) { d.Chunks[0].Vector = meaning }),
		}
		for i := range 60 {
			text := fmt.Sprintf("Water damage claim CLM-2026-0044%d, 512(g)", 20+i)
			documents = append(documents, doc(fmt.Sprint("near", i), text))
		}
		s.texts("ana", s.share("ana", documents...)...)
		for text, want := range map[string][]string{
			"CLM-2026-004417": {"own", "cites"}, "CLM-2026-004418": nil, "fcpa": {"act"}, "512(f)": {"act"},
			"CAFE": {"act"}, "floods": {"own"},
			`"change of control"`: {"control"}, `"change control`: {"control", "reversed"},
			"the xyzzy plugh": nil, "?!": nil, strings.Repeat("xyzzy ", 10_000): nil,
		} {
			for _, mode := range []pb.SearchMode{0, byKeyword, byBoth} {
				found := s.search(&pb.SearchRequest{User: "ana", Text: text, Mode: mode})
				require.Equal(t, want, idsFound(found), "%.40s", text)
				require.Equal(t, mode == byKeyword, found.GetMode() == byKeyword)
			}
		}
		found := s.search(&pb.SearchRequest{User: "ana", Text: "water damage in claim CLM-2026-004417", Limit: 50})
		require.Len(t, found.GetResults(), 50)
		require.Equal(t, []string{"own", "cites"}, idsFound(found)[:2])
		inTitle := []*pb.Match{{End: 5}, {Start: 6, End: 21}}
		require.Equal(t, fmt.Sprint(inTitle), fmt.Sprint(found.Results[0].TitleMatches))
		found = s.search(&pb.SearchRequest{User: "ana", Text: "FCPA"})
		match := found.Results[0].Matches[0]
		require.Equal(t, "FCPA", string([]rune(found.Results[0].Text)[match.Start:match.End]))

		both := func(text string, vector []float32) []string {
			return idsFound(s.search(&pb.SearchRequest{User: "ana", Text: text, Vector: vector}))
		}
		require.ElementsMatch(t, []string{"own", "inundation"}, both("flood", meaning))
		require.Equal(t, []string{"own", "cites", "inundation"}, both("CLM-2026-004417 xyzzy", meaning))
		require.Empty(t, both("xyzzy", randomVector(seeded(2))))
		require.Equal(t, []string{"control"}, both(`"change of control"`, meaning))
		require.Len(t, s.search(&pb.SearchRequest{User: "ana", Text: "xyzzy", Mode: byVector}).GetResults(), 10)

		require.Contains(t, picket(t, "search", "--dir", c.Dir, "--user", "ana", "--mode=keyword", "fcpa"), "Foreign")
		require.Empty(t, s.search(&pb.SearchRequest{User: "ana", Text: "flood and not fire"}).GetInterpreted())
		require.Contains(t, s.search(&pb.SearchRequest{User: "ana", Text: "flood NEAR fire"}).GetInterpreted(), "plain words")
		require.Contains(t, picket(t, "search", "--dir", c.Dir, "--user", "ana", "flood -fire"), "Searched as flood AND NOT fire.")
		require.Equal(t, "No results.\n", picket(t, "search", "--dir", c.Dir, "--user", "ana", "xyzzy"))
		require.Contains(t, picket(t, "search", "--dir", c.Dir, "--user", "ana", "--mode", "vector", "xyzzy"), "SCORE")
	})

	// The questions are model-labelled. Each names words of the one chunk that answers it.
	t.Run("questions about the demo's files", func(t *testing.T) {
		s := s.in(t)
		documents := readContracts(t, "../internal/admin/demo/corpus/documents.jsonl")
		s.texts("di", s.share("di", slices.Collect(maps.Values(documents))...)...)
		answers := map[string]string{
			"what is the excess for subsidence?":                  "1,000 pounds",
			"how long may a house be left empty":                  "sixty days",
			"is my watch insured?":                                "Jewellery",
			"are basements covered under the flood endorsement":   "sump pump",
			"does repairing a windscreen affect the discount?":    "no-claims",
			"can I deliver pizzas or carry passengers in my car?": "racing",
			"how far apart must the stacks of hay be":             "twenty metres",
			"the freezer's stock spoiled in a power cut":          "four hours",
			"when do we send an adjuster?":                        "10,000 pounds",
			"what started the fire at the bakery":                 "oven fault",
			"who was at fault in the ring road collision?":        "admits fault",
			"how would a court read the exclusion of floods":      "narrowly",
			"payment on CLM-2026-001041":                          "interim payment",
		}
		meanReciprocalRank := func(mode pb.SearchMode) (mean float64) {
			for question, answer := range answers {
				found := s.search(&pb.SearchRequest{User: "di", Text: question, Mode: mode}).GetResults()
				i := slices.IndexFunc(found, func(r *pb.Result) bool { return strings.Contains(r.Text, answer) })
				if i >= 0 {
					mean += 1 / float64(i+1) / float64(len(answers))
				}
			}
			return mean
		}
		byDefault, byEmbedding := meanReciprocalRank(0), meanReciprocalRank(byVector)
		t.Log(byDefault, byEmbedding)
		require.Greater(t, byDefault, max(0.9, byEmbedding))
	})

	// The forbidden documents have the queries' words, and would be the best answers. There are enough of them to fill
	// any first sample, and enough visible ones for the common words' counts to be estimates.
	t.Run("nothing forbidden changes a score or an order", func(t *testing.T) {
		s, random := s.in(t), seeded(3)
		s.texts("bo", s.share("bo", wordy(random, each(80, "open%d"), "")...)...)
		vector := randomVector(random)
		requests := []*pb.SearchRequest{
			{Text: "w1"}, {Text: "w1 w30"}, {Text: "w2 w7 w30 merger", Limit: 100}, {Text: `"w1 w1" w30`},
			{Text: "w30 w2", MaxPerDocument: 1, Mode: byKeyword}, {Text: "w3 w30 merger", Vector: vector},
			{Text: "merger w99"},
		}
		answers := func(tokens ...string) (lines []string) {
			for i, req := range requests {
				req := proto.CloneOf(req)
				req.User = "bo"
				for _, r := range s.search(req, tokens...).GetResults() {
					score := math.Float32bits(r.Score)
					lines = append(lines, fmt.Sprint(i, r.DocumentId, " ", r.Chunk, score, r.Matches))
				}
			}
			return lines
		}
		before := answers()
		require.Greater(t, len(before), 80)

		filed, granted, struck := each(300, "filed%d"), each(100, "granted%d"), each(50, "struck%d")
		secret := wordy(random, slices.Concat(filed, granted, struck), "merger w30 w1 w1")
		require.Equal(t, before, answers(s.put(secret...)), "with documents that were never visible")

		opened := s.permit(slices.Concat([]string{"folder:deals viewer user:bo"},
			each(300, "doc:filed%d parent folder:deals"), each(100, "doc:granted%d viewer user:bo"),
			each(50, "doc:struck%d viewer user:bo"))...)
		require.NotEqual(t, before, answers(opened))

		c.Cut(c.Role(cluster.Index), storeNodes(c))
		defer c.Heal()
		closed := s.permit(append(each(100, "-doc:granted%d viewer user:bo"), "-folder:deals viewer user:bo")...)
		retracted := s.retract(struck...)
		require.Equal(t, before, answers(), "while the shards still count them")

		c.Heal()
		require.Equal(t, before, answers(closed, retracted), "once the shards have caught up")
	})

	t.Run("the trail has every mode", func(t *testing.T) {
		s := s.in(t)
		tokens := s.share("cy", doc("memo", "hail"))
		for _, mode := range []pb.SearchMode{byKeyword, byVector, byBoth} {
			require.Len(t, s.search(&pb.SearchRequest{User: "cy", Text: "hail", Mode: mode}, tokens...).GetResults(), 1)
		}
		require.Len(t, s.whoSaw("memo").GetShowings(), 3)
		require.Contains(t, picket(t, "audit", "verify", "--dir", c.Dir), "PASS")
	})
}
