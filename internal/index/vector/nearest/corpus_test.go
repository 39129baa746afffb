package nearest

import (
	"bytes"
	"encoding/json"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"larkmoor.example/picket/internal/index/segment/segfile"
	"larkmoor.example/picket/internal/text/embed"
)

// corpus is rows to search, and queries that are not among them.
type corpus struct {
	rows, queries []Vector
	// own is, for each query, a run that holds its nearest neighbours, where there is one.
	own []Run
}

type corpusKind struct {
	name string
	make func(t testing.TB, rows, queries int) corpus
}

var corpora = []corpusKind{
	{"uniform", uniformCorpus},
	{"clustered", clusteredCorpus},
	{"crowded", crowdedCorpus},
	{"by-topic", byTopicCorpus},
	{"duplicates", duplicatesCorpus},
	{"text", textCorpus},
}

func inParallel(n int, do func(i int)) {
	var g errgroup.Group
	g.SetLimit(runtime.GOMAXPROCS(0))
	for i := range n {
		g.Go(func() error { do(i); return nil })
	}
	_ = g.Wait()
}

// draw makes the same n vectors on any number of cores.
func draw(seed uint64, n int, one func(rng *rand.Rand, i int) Vector) []Vector {
	const piece = 4096
	out := make([]Vector, n)
	inParallel((n+piece-1)/piece, func(p int) {
		rng := rand.New(rand.NewPCG(seed, uint64(p)))
		for i := p * piece; i < min(n, (p+1)*piece); i++ {
			out[i] = one(rng, i)
		}
	})
	return out
}

func drawCorpus(rows, queries int, one func(rng *rand.Rand, i int) Vector) corpus {
	return corpus{rows: draw(1, rows, one), queries: draw(2, queries, one)}
}

func uniformCorpus(_ testing.TB, rows, queries int) corpus {
	return drawCorpus(rows, queries, func(rng *rand.Rand, _ int) Vector { return near(rng, Vector{}, 1) })
}

var topics = uniform(rand.New(rand.NewPCG(3, 3)), 2000)

// topicAt maps [0, 1) to topics whose sizes fall off like rank^-0.8.
func topicAt(x float64) int {
	first, last := math.Pow(0.5, 0.2), math.Pow(float64(len(topics))+0.5, 0.2)
	return min(len(topics)-1, int(math.Pow(first+x*(last-first), 5)-0.5))
}

func clusteredCorpus(_ testing.TB, rows, queries int) corpus {
	return drawCorpus(rows, queries, func(rng *rand.Rand, _ int) Vector { return near(rng, topics[topicAt(rng.Float64())], 1) })
}

// crowdedCorpus has topics round a common mean, as the vectors of a learned model do.
func crowdedCorpus(_ testing.TB, rows, queries int) corpus {
	return drawCorpus(rows, queries, func(rng *rand.Rand, _ int) Vector {
		return plus(near(rng, topics[topicAt(rng.Float64())], 1), 0.5+2*rng.Float32(), topics[1500])
	})
}

// byTopicCorpus keeps each topic's rows together, so that runs, like permissions, follow topics.
func byTopicCorpus(_ testing.TB, rows, queries int) corpus {
	topicOf := func(i, n int) int { return topicAt((float64(i) + 0.5) / float64(n)) }
	c := corpus{
		rows:    draw(1, rows, func(rng *rand.Rand, i int) Vector { return near(rng, topics[topicOf(i, rows)], 0.8) }),
		queries: draw(2, queries, func(rng *rand.Rand, i int) Vector { return near(rng, topics[topicOf(i, queries)], 0.8) }),
	}
	runs := make([]Run, len(topics))
	for i := range rows {
		run := &runs[topicOf(i, rows)]
		if run.End == 0 {
			run.Start = uint32(i)
		}
		run.End = uint32(i + 1)
	}
	for i := range queries {
		c.own = append(c.own, runs[topicOf(i, queries)])
	}
	return c
}

// duplicatesCorpus is half boilerplate: families of a few to thousands of rows, from identical to loosely alike.
func duplicatesCorpus(_ testing.TB, rows, queries int) corpus {
	originals := draw(4, rows/20, func(rng *rand.Rand, _ int) Vector { return near(rng, topics[rng.IntN(50)], 2) })
	return drawCorpus(rows, queries, func(rng *rand.Rand, _ int) Vector {
		family := int(math.Pow(float64(len(originals)), 0.35+0.65*rng.Float64())) - 1
		if rng.IntN(2) == 0 {
			return near(rng, topics[rng.IntN(50)], 2)
		}
		return near(rng, originals[family], []float32{0, 0.02, 0.05, 0.1, 0.3}[family%5])
	})
}

// textCorpus hashes real contracts. A row is two passages spliced; a query, one to twelve words.
func textCorpus(t testing.TB, rows, queries int) corpus {
	t.Helper()
	data, err := os.ReadFile(filepath.FromSlash("../../../../../shared/data/contracts.jsonl"))
	if err != nil {
		t.Skipf("needs the sample contracts: %v", err)
	}
	var words []string
	for line := range bytes.Lines(data) {
		var doc struct{ Chunks []struct{ Text string } }
		require.NoError(t, json.Unmarshal(line, &doc))
		for _, chunk := range doc.Chunks {
			words = append(words, strings.Fields(chunk.Text)...)
		}
	}
	passage := func(rng *rand.Rand, most int) []string { return words[rng.IntN(len(words)-most):][:1+rng.IntN(most)] }
	hash := func(words []string) Vector {
		v, _ := embed.Hashed{}.Embed(strings.Join(words, " "))
		return v
	}
	return corpus{
		rows:    draw(1, rows, func(rng *rand.Rand, _ int) Vector { return hash(slices.Concat(passage(rng, 30), passage(rng, 10))) }),
		queries: draw(2, queries, func(rng *rand.Rand, _ int) Vector { return hash(passage(rng, 12)) }),
	}
}

// fileCorpus reads NAME.base.f32 and NAME.query.f32: raw float32, 64 to a row.
func fileCorpus(t testing.TB, name string) corpus {
	t.Helper()
	read := func(path string) []Vector {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		vectors := make([]Vector, len(data)/(4*dim))
		copy(segfile.Bytes(vectors), data)
		return vectors
	}
	return corpus{rows: read(name + ".base.f32"), queries: read(name + ".query.f32")}
}

// viewer is a kind of user. Each query gets its own filter.
type viewer struct {
	name   string
	filter func(rng *rand.Rand, c *corpus, query int) Filter
}

// sees allows a share of the rows in aligned runs of one length.
func sees(share float64, length int) func(*rand.Rand, *corpus, int) Filter {
	return func(rng *rand.Rand, c *corpus, _ int) (f Filter) {
		if share == 1 {
			return everything(len(c.rows))
		}
		slots := (len(c.rows) + length - 1) / length
		for slot, left := 0, max(1, int(math.Round(share*float64(slots)))); left > 0; slot++ {
			if rng.IntN(slots-slot) < left {
				f.Runs = append(f.Runs, Run{uint32(slot * length), uint32(min(len(c.rows), (slot+1)*length))})
				left--
			}
		}
		return f
	}
}

// seesFolders allows 3% of the rows in runs of about 300, and as many runs again of about 14.
func seesFolders(rng *rand.Rand, c *corpus, _ int) (f Filter) {
	for at := rng.IntN(10000); at < len(c.rows); at += rng.IntN(10000) {
		end := min(len(c.rows), at+1+rng.IntN([]int{28, 600}[rng.IntN(2)]))
		f.Runs, at = append(f.Runs, Run{uint32(at), uint32(end)}), end
	}
	return f
}

// seesOtherTopics is forbidden all of the query's nearest neighbours, and nothing else.
func seesOtherTopics(_ *rand.Rand, c *corpus, query int) Filter {
	return Filter{Runs: []Run{{0, c.own[query].Start}, {c.own[query].End, uint32(len(c.rows))}}}
}

func (c *corpus) viewers() []viewer {
	viewers := []viewer{
		{"0.05%", sees(0.0005, 256)},
		{"0.3%", sees(0.003, 256)},
		{"1%", sees(0.01, 256)},
		{"3%-mixed", seesFolders},
		{"10%", sees(0.1, 256)},
		{"50%", sees(0.5, 256)},
		{"100%", sees(1, 256)},
	}
	if c.own != nil {
		viewers = append(viewers, viewer{"10%-whole-topics", sees(0.1, len(c.rows)/200)}, viewer{"neighbours-forbidden", seesOtherTopics})
	}
	return viewers
}

func (c *corpus) filters(v viewer) []Filter {
	filters := make([]Filter, len(c.queries))
	inParallel(len(filters), func(i int) { filters[i] = v.filter(rand.New(rand.NewPCG(5, uint64(i))), c, i) })
	return filters
}

func (c *corpus) truth(filters []Filter, k int) [][]Hit {
	truth := make([][]Hit, len(filters))
	inParallel(len(truth), func(i int) { truth[i] = exact(c.rows, &c.queries[i], filters[i], k) })
	return truth
}

func (c *corpus) searcher() *Searcher {
	s := NewSearcher()
	s.Exact = func(_, row uint32, into *Vector) bool {
		*into = c.rows[row]
		return true
	}
	return s
}

// recall returns the share of want that got matches. A row that ties with the last counts.
func recall(rows []Vector, q *Vector, got, want []Hit) float64 {
	if len(want) == 0 {
		return 1
	}
	found := 0
	for _, h := range got {
		if dot(q, &rows[h.Row]) >= want[len(want)-1].Score-1e-6 {
			found++
		}
	}
	return float64(found) / float64(len(want))
}
