package e2e

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"larkmoor.example/picket/client"
	pb "larkmoor.example/picket/gen/picket/v1"
)

// claims makes documents whose words are w1, w2 and so on, ever rarer, and whose metadata is of every kind.
func claims(random *rand.Rand, ids []string) (documents []*pb.Document) {
	oneOf := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	for _, id := range ids {
		d := doc(id)
		for range 1 + random.IntN(3) {
			d.Chunks = append(d.Chunks, &pb.Chunk{Text: someWords(random, 3+random.IntN(4))})
		}
		if random.IntN(8) == 0 {
			d.Chunks[0].Text += " " + likeName(random)
		}
		d.Metadata = map[string]string{
			"line": oneOf("marine", "marine", "motor", "home"), "amount": fmt.Sprint(random.IntN(2000) - 100),
			"opened":   fmt.Sprintf("2026-%02d-%02d", 1+random.IntN(12), 1+random.IntN(28)),
			"claimant": oneOf("adams", "Baker", "cole", "Diaz") + oneOf("", " A", " b", " C"),
		}
		if random.IntN(20) == 0 {
			d.Metadata["amount"] = "unknown"
		}
		delete(d.Metadata, oneOf("line", "amount", "opened", "claimant", "", "", "", ""))
		d.MetadataLists = client.Lists{"perils": client.List([]string{oneOf("fire", "hail"), oneOf("fire", "storm", "theft")}[random.IntN(3):]...)}
		documents = append(documents, d)
	}
	return documents
}

func someWords(random *rand.Rand, count int) string {
	words := make([]string, count)
	for i := range words {
		words[i] = fmt.Sprint("w", int(math.Exp(4*random.Float64())))
	}
	return strings.Join(words, " ")
}

// likeName returns one of 64 names, each of which is a slip from nine others.
func likeName(random *rand.Rand) string {
	return fmt.Sprintf("%co%ca%cski", "bknw"[random.IntN(4)], "dlvw"[random.IntN(4)], "lmnr"[random.IntN(4)])
}

// A listingQuery is a request about claims, with a naive account of what it asks for.
type listingQuery struct {
	*pb.SearchRequest
	passes func(*pb.Document) bool
	// holds is nil unless the text has operators.
	holds func(d *pb.Document, chunk string) bool
	// synonyms may match in place of its text.
	synonyms []string
}

func randomListingQuery(random *rand.Rand) listingQuery {
	keys := []string{"line", "amount", "opened", "claimant", "perils", "nothing"}
	q := listingQuery{SearchRequest: &pb.SearchRequest{User: "ana", Limit: uint32(1 + random.IntN(40)), Count: true}, passes: func(*pb.Document) bool { return true }}
	q.Text = []string{"", someWords(random, 1), someWords(random, 3), `"` + someWords(random, 2) + `"`}[random.IntN(4)]
	if random.IntN(4) > 0 {
		q.Sort = keys[random.IntN(len(keys))] + []string{":asc", ":desc"}[random.IntN(2)]
	}
	for _, i := range random.Perm(len(keys))[:random.IntN(4)] {
		q.Facets = append(q.Facets, keys[i])
	}
	switch random.IntN(5) {
	case 0:
		q.Filter = map[string]string{"line": "marine"}
		q.passes = func(d *pb.Document) bool { return d.Metadata["line"] == "marine" }
	case 1:
		q.Where = client.Where{"perils": client.Not(client.Equal("fire"))}
		q.passes = func(d *pb.Document) bool { return !slices.Contains(valuesIn(d, "perils"), "fire") }
	case 2:
		q.Where = client.Where{"claimant": {Exists: new(true)}}
		q.passes = func(d *pb.Document) bool { return d.Metadata["claimant"] != "" }
	}
	return q
}

func valuesIn(d *pb.Document, key string) []string {
	if value, ok := d.Metadata[key]; ok {
		return []string{value}
	}
	return client.Items(d.MetadataLists[key])
}

func (q listingQuery) matches(d *pb.Document) bool {
	if q.holds != nil {
		return q.passes(d) && slices.ContainsFunc(d.Chunks, func(c *pb.Chunk) bool { return q.holds(d, c.Text) })
	}
	wanted := append(strings.Fields(q.Text), q.synonyms...)
	if strings.HasPrefix(q.Text, `"`) {
		wanted = []string{strings.Trim(q.Text, `"`)}
	}
	return q.passes(d) && (q.Text == "" || slices.ContainsFunc(d.Chunks, func(c *pb.Chunk) bool {
		return slices.ContainsFunc(wanted, func(words string) bool { return strings.Contains(" "+c.Text+" ", " "+words+" ") })
	}))
}

// compareValues puts numbers before text, and "" last. These dates sort as their text does.
func (q listingQuery) compareValues(a, b string) int {
	class := func(value string) int {
		if _, err := strconv.Atoi(value); err == nil {
			return 0
		}
		return 2 - min(1, len(value))
	}
	x, _ := strconv.Atoi(a)
	y, _ := strconv.Atoi(b)
	order := cmp.Or(cmp.Compare(x, y), cmp.Compare(strings.ToLower(a), strings.ToLower(b)))
	if strings.HasSuffix(q.Sort, ":desc") {
		order = -order
	}
	return cmp.Or(class(a)-class(b), order)
}

// naive returns the ids of the matching documents in order, and each facet's counts.
func (q listingQuery) naive(visible []*pb.Document) (ids []string, facets []map[string]uint32) {
	matching := slices.DeleteFunc(slices.Clone(visible), func(d *pb.Document) bool { return !q.matches(d) })
	key, _, _ := strings.Cut(q.Sort, ":")
	first := func(d *pb.Document) string { return slices.MinFunc(append(valuesIn(d, key), ""), q.compareValues) }
	slices.SortFunc(matching, func(a, b *pb.Document) int {
		return cmp.Or(q.compareValues(first(a), first(b)), cmp.Compare(a.Id, b.Id))
	})
	for _, d := range matching {
		ids = append(ids, d.Id)
	}
	for _, key := range q.Facets {
		counts := map[string]uint32{}
		for _, d := range matching {
			for _, value := range slices.Compact(slices.Sorted(slices.Values(valuesIn(d, key)))) {
				counts[value]++
			}
		}
		facets = append(facets, counts)
	}
	return ids, facets
}

// highest returns up to n of the counts, from the highest down.
func highest(counts map[string]uint32, n int) []uint32 {
	all := slices.Sorted(maps.Values(counts))
	slices.Reverse(all)
	return all[:min(n, len(all))]
}
