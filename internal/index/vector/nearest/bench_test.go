package nearest

import (
	"flag"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/index/kernel"
)

var (
	benchRows    = flag.Int("rows", 7_500_000, "rows in each generated corpus")
	benchQueries = flag.Int("queries", 1000, "queries in each generated corpus")
	benchK       = flag.Int("k", 10, "results a search")
	benchFiles   = flag.String("vectors", "", "a directory of NAME.base.f32 and NAME.query.f32, in place of generated corpora")
)

// BenchmarkSearch times one search at a time on one segment, as corpus/viewer/kernel. It cycles through
// the queries, each with its own filter, and reports recall against exact search.
func BenchmarkSearch(b *testing.B) {
	kinds := corpora
	if *benchFiles != "" {
		kinds = fileCorpora(b, *benchFiles)
	}
	for _, kind := range kinds {
		b.Run(kind.name, func(b *testing.B) {
			c := kind.make(b, *benchRows, *benchQueries)
			start := time.Now()
			seg := build(b, c.rows)
			b.Logf("built %d rows in %.0f s on one core", len(c.rows), time.Since(start).Seconds())
			for _, v := range c.viewers() {
				b.Run(v.name, func(b *testing.B) { benchViewer(b, &c, seg, c.filters(v)) })
			}
		})
	}
}

func fileCorpora(b *testing.B, dir string) (kinds []corpusKind) {
	paths, err := filepath.Glob(filepath.Join(dir, "*.base.f32"))
	require.NoError(b, err)
	require.NotEmpty(b, paths, "no NAME.base.f32 in %s", dir)
	for _, path := range paths {
		name := strings.TrimSuffix(path, ".base.f32")
		kinds = append(kinds, corpusKind{filepath.Base(name), func(t testing.TB, _, _ int) corpus { return fileCorpus(t, name) }})
	}
	return kinds
}

func benchViewer(b *testing.B, c *corpus, seg *Segment, filters []Filter) {
	truth := c.truth(filters, *benchK)
	defer func(was string) { require.NoError(b, kernel.Use(was)) }(kernel.Name())
	for _, name := range kernel.Available() {
		b.Run(name, func(b *testing.B) {
			require.NoError(b, kernel.Use(name))
			s := c.searcher()
			var mean float64
			for i, q := range c.queries {
				mean += recall(c.rows, &q, search(s, seg, &q, filters[i], *benchK), truth[i]) / float64(len(truth))
			}
			var times []time.Duration
			for b.Loop() {
				i, start := len(times)%len(filters), time.Now()
				search(s, seg, &c.queries[i], filters[i], *benchK)
				times = append(times, time.Since(start))
			}
			slices.Sort(times)
			b.ReportMetric(float64(len(times))/b.Elapsed().Seconds(), "searches/s")
			b.ReportMetric(float64(times[len(times)*99/100].Microseconds()), "p99-µs")
			b.ReportMetric(mean, "recall")
		})
	}
}
