package vector

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/index/segment/segfile"
	"larkmoor.example/picket/internal/index/vector/nearest"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/text/embed"
)

var (
	benchRows = flag.Int("rows", 1_100_000, "in each set of BenchmarkShortModels")
	learned   = flag.String("learned", "", "STEM, of the files that peers/faiss/learn.py writes")
)

const hitsWanted = 10

// A model gives vectors as learned ones are: in topics, with falling variances, and around a common mean.
type model struct {
	dimensions int
	// common is the cosine between unrelated vectors.
	common float64
}

var shortModels = []model{{8, 0}, {16, 0.5}, {32, 0.2}, {48, 0.7}, {64, 0}, {64, 0.5}, {64, 0.8}}

func (m model) String() string { return fmt.Sprint(m.dimensions, "x", m.common) }

func (m model) vectors(seed uint64, count int) [][]float32 {
	rng := rand.New(rand.NewPCG(seed, uint64(m.dimensions)))
	// around returns a vector that has about the given share of its square along another.
	around := func(centre []float32, share float64) []float32 {
		v := make([]float32, m.dimensions)
		for d := range v {
			v[d] = float32(rng.NormFloat64() / math.Sqrt(float64(d+4)))
		}
		return blend(centre, share, unit(v))
	}
	zero := make([]float32, m.dimensions)
	mean, topics, vectors := around(zero, 0), make([][]float32, 300), make([][]float32, count)
	for i := range topics {
		topics[i] = around(zero, 0)
	}
	for i := range vectors {
		vectors[i] = blend(mean, m.common, around(topics[rng.IntN(1+rng.IntN(len(topics)))], 0.5))
	}
	return vectors
}

func blend(a []float32, share float64, b []float32) []float32 {
	for d := range b {
		b[d] = float32(math.Sqrt(share))*a[d] + float32(math.Sqrt(1-share))*b[d]
	}
	return unit(b)
}

func unit(v []float32) []float32 {
	_ = content.Normalize(v, v) // none is zero
	return v
}

func dot(a, b []float32) (sum float32) {
	for d := range a {
		sum += a[d] * b[d]
	}
	return sum
}

// originals is the Host of a searcher that has one set, and its core to itself.
type originals [][]float32

func (originals) PrefetchOriginals([]nearest.Hit)                   {}
func (o originals) ReadOriginal(_, row uint32, into []float32) bool { return copy(into, o[row]) > 0 }
func (originals) Wait(read func())                                  { read() }
func (originals) Borrow(func() bool, func()) bool                   { return false }

// build gives the rows to an engine.
func (o originals) build(t testing.TB, engineFor func(embed.Space) Engine) (Set, Searcher) {
	engine := engineFor(embed.Space{Dimensions: len(o[0]), Model: "short"})
	builder, sealer := engine.NewBuilder(len(o), true), content.NewSealer([]byte("a secret for tests"))
	for some := range slices.Chunk(o, 1000) {
		doc := &picketv1.Document{Id: "d"}
		for _, v := range some {
			doc.Chunks = append(doc.Chunks, &picketv1.Chunk{Text: "text", Vector: v})
		}
		builder.Add(sealer.Encode(1, doc))
	}
	set, err := builder.Finish(t.Context())
	require.NoError(t, err)
	t.Cleanup(set.Close)
	return set, engine.NewSearcher(o)
}

// open returns a search of the first so many rows.
func (o originals) open(t testing.TB, engineFor func(embed.Space) Engine) func(query []float32, rows int) []nearest.Hit {
	set, s := o.build(t, engineFor)
	return func(query []float32, rows int) []nearest.Hit {
		s.Start(query, hitsWanted, -2)
		s.Search(set, nearest.Filter{Runs: []nearest.Run{{End: uint32(rows)}}}, 0)
		return s.Hits()
	}
}

// judge returns the recall of a search of all the rows, and the greatest error of a score.
func (o originals) judge(search func([]float32, int) []nearest.Hit, queries [][]float32) (recall, worstError float64) {
	for _, query := range queries {
		best := slices.Repeat([]float32{-2}, hitsWanted)
		for _, row := range o {
			if score := dot(query, row); score > best[0] {
				best[0] = score
				slices.Sort(best)
			}
		}
		for _, h := range search(query, len(o)) {
			exact := dot(query, o[h.Row])
			if worstError = max(worstError, math.Abs(float64(exact-h.Score))); exact >= best[0] {
				recall += 1 / float64(hitsWanted*len(queries))
			}
		}
	}
	return recall, worstError
}

// Rows around one mean share much of their rounding, so each model is tried with several means.
func TestRecallAndScoresHoldForShortModels(t *testing.T) {
	const rows, queries = 20_000, 60
	for _, m := range shortModels {
		for seed := range uint64(6) {
			vectors := m.vectors(seed, rows+queries)
			o := originals(vectors[:rows])
			recall, worstError := o.judge(o.open(t, EngineFor), vectors[rows:])
			assert.GreaterOrEqual(t, recall, 0.96, "%v, seed %d", m, seed)
			assert.Less(t, worstError, 0.002, "%v, seed %d", m, seed)
		}
	}
}

// Both engines centre a segment on its rows' mean, and hidden rows move that. Copies of a shard also put a row in different
// segments. Neither may show in a score.
func TestNoOtherRowChangesAScore(t *testing.T) {
	const visible, hidden = 1000, 12_000
	for _, m := range []model{{32, 0.7}, {64, 0.8}, {200, 0.7}} {
		own := m.vectors(1, visible+hidden)
		alone, lone := originals(own[:visible]).build(t, EngineFor)
		for _, others := range [][][]float32{own[visible:], m.vectors(2, hidden), model{m.dimensions, 0}.vectors(3, hidden)} {
			set, s := originals(slices.Concat(own[:visible], others)).build(t, EngineFor)
			for _, query := range own[visible-10 : visible+10] {
				lone.Start(query, hitsWanted, -2)
				s.Start(query, hitsWanted, -2)
				s.Search(set, nearest.Filter{Runs: []nearest.Run{{End: visible}}}, 0)
				require.Len(t, s.Estimates(), hitsWanted)
				for _, h := range s.Estimates() {
					require.Equal(t, math.Float32bits(lone.Similarity(alone, h.Row)), math.Float32bits(h.Score), m)
				}
				for row := range uint32(visible) {
					require.Equal(t, math.Float32bits(lone.Similarity(alone, row)), math.Float32bits(s.Similarity(set, row)), m)
				}
			}
		}
	}
}

// BenchmarkShortModels times both engines on the same rows, as MODEL/ENGINE/VISIBLE. Give it -benchtime 200x.
func BenchmarkShortModels(b *testing.B) {
	const queries = 200
	for _, m := range shortModels {
		b.Run(m.String(), func(b *testing.B) {
			vectors := m.vectors(100, *benchRows+queries)
			timeEngines(b, vectors[:*benchRows], vectors[*benchRows:])
		})
	}
	if *learned == "" {
		return
	}
	for _, dimensions := range []int{32, 64} {
		read := func(suffix string) (vectors [][]float32) {
			data, err := os.ReadFile(*learned + suffix)
			require.NoError(b, err)
			for v := range slices.Chunk(segfile.Values[float32](data), embed.DefaultDimensions) {
				vectors = append(vectors, unit(v[:dimensions]))
			}
			return vectors
		}
		b.Run(fmt.Sprint("learned", dimensions), func(b *testing.B) {
			asked := read(".query.f32")
			rand.New(rand.NewPCG(1, 1)).Shuffle(len(asked), func(i, j int) { asked[i], asked[j] = asked[j], asked[i] })
			timeEngines(b, read(".base.f32"), asked[:queries])
		})
	}
}

func timeEngines(b *testing.B, rows originals, queries [][]float32) {
	for i, name := range []string{"long", "nearest"} {
		search := rows.open(b, []func(embed.Space) Engine{LongEngine, EngineFor}[i])
		for _, percent := range []int{3, 100} {
			b.Run(fmt.Sprintf("%s/%d%%", name, percent), func(b *testing.B) {
				visible := rows[:len(rows)*percent/100]
				for i := 0; b.Loop(); i++ {
					search(queries[i%len(queries)], len(visible))
				}
				recall, worstError := visible.judge(search, queries)
				b.ReportMetric(recall, "recall")
				b.ReportMetric(worstError, "worst-error")
			})
		}
	}
}
