package shard

import (
	"flag"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/index/vector/nearest"
	"larkmoor.example/picket/internal/lab/bench/larkmoor"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/embed"
)

var (
	loadRate     = flag.Int("loadrate", 0, "rows a second at which the benchmarks load; 0 is flat out")
	recallChecks = flag.Int("recall", 0, "searches of each benchmark to compare with exact ones")
)

// BenchmarkShard loads one shard, and times searches on it. -v shows the load.
func BenchmarkShard(b *testing.B) {
	c := newCorpus(b, *corpusRows)
	b.Run("larkmoor", func(b *testing.B) {
		dir := b.TempDir()
		s := loadCorpus(b, c, dir, usualRules)
		s.Close()
		s = loadCorpus(b, c, dir, usualRules)
		defer s.Close()
		eachKind(b, c, s, "limit5", 5, nil)
		eachKind(b, c, s, "limit10", 10, nil)
		eachKind(b, c, s, "limit100", 100, nil)
		eachKind(b, c, s, "filter20%", 5, selecting(map[string]string{"line": "motor"}, nil))
		eachKind(b, c, s, "filter1%", 5, selecting(map[string]string{"line": "motor", "year": "2020"}, nil))
		b.Run("groups10000", func(b *testing.B) { timeSearches(b, s, withGroups(c.requests(larkmoor.Staff, 1000, 5), 10_000)) })
		defer churn(b, c, s, 25, 10)()
		eachKind(b, c, s, "churn", 5, nil)
		b.Run("openLoop", func(b *testing.B) { openLoop(b, c, s, func() { time.Sleep(5 * time.Second) }) })
		b.Run("openLoopMerging", func(b *testing.B) { openLoop(b, c, s, func() { mergeAll(s) }) })
		defer churn(b, c, s, 475, 190)()
		eachKind(b, c, s, "churn20x", 5, nil)
	})
	b.Run("updates", func(b *testing.B) {
		s := loadCorpus(b, c, b.TempDir(), usualRules)
		defer s.Close()
		timeUpdates(b, c, s)
	})
	b.Run("classified", func(b *testing.B) {
		s := loadCorpus(b, c, b.TempDir(), classified)
		defer s.Close()
		eachKind(b, c, s, "limit5", 5, nil)
	})
	b.Run("ownRules", func(b *testing.B) {
		s := loadCorpus(b, c, b.TempDir(), ownRules(c))
		defer s.Close()
		eachKind(b, c, s, "limit5", 5, nil)
	})
}

// classified gives all but one document in 1,000 a level of its own that nobody has.
func classified(d *larkmoor.Doc) larkmoor.Changes {
	if d.ID%1000 != 0 {
		d.Level = 4
	}
	return d.AppendRules(nil)
}

// ownRules puts documents in no folder, and gives each its section's and department's viewers besides its own.
func ownRules(c *corpus) func(*larkmoor.Doc) larkmoor.Changes {
	return func(d *larkmoor.Doc) (changes larkmoor.Changes) {
		changes = d.AppendRules(nil)
		parent := changes[len(changes)-1].GetAdd()
		changes = changes[:len(changes)-1]
		for f := d.Folder; ; f = c.Folders[f].Parent {
			r := &picketv1.Relationship{Object: parent.Object, Relation: "viewer", Subject: c.Folders[f].Viewers[0].String()}
			changes = append(changes, &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Add{Add: r}})
			if f == 0 {
				return changes
			}
		}
	}
}

func withGroups(reqs []*wire.ShardSearchRequest, groups int) []*wire.ShardSearchRequest {
	var extra [][]byte
	for i := range groups {
		extra = append(extra, fmt.Append(nil, "group:list", i))
	}
	for _, req := range reqs {
		req.Principals = slices.Concat(req.Principals, extra)
	}
	return reqs
}

func heapBytes() float64 {
	runtime.GC()
	runtime.GC()
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc)
}

// loadCorpus opens a shard and fills it: as a restart does if dir has segments, else as an import does.
func loadCorpus(b *testing.B, c *corpus, dir string, rules func(*larkmoor.Doc) larkmoor.Changes) *Shard {
	heap, start := heapBytes(), time.Now()
	s := open(dir, embed.DefaultSpace, c, slog.New(slog.NewTextHandler(b.Output(), nil)), defaultTuning)
	inside, restart, size := time.Since(start), s.Stats().Segments > 0, 2000
	if !restart {
		s.Settle()
		size = 100
	}
	var slowest time.Duration
	rows, segments := 0, 0
	c.parcels(size, rules, func(p parcel) {
		if rows += p.rows; *loadRate > 0 && !restart {
			time.Sleep(time.Until(start.Add(time.Duration(rows) * time.Second / time.Duration(*loadRate))))
		}
		began := time.Now()
		require.NoError(b, s.ApplyRules(p.rules))
		require.Empty(b, s.SetVersions(p.updates))
		inside, slowest, segments = inside+time.Since(began), max(slowest, time.Since(began)), max(segments, s.Stats().Segments)
	})
	loaded := time.Now()
	s.Settle()
	inside += time.Since(loaded)
	for s.Stats().Merging {
		time.Sleep(10 * time.Millisecond)
	}
	b.Logf("restart %v: %v in calls, the slowest %v, up to %d segments; merged %v later; %+v; heap %.1f bytes a row",
		restart, inside, slowest, segments, time.Since(loaded), s.Stats(), (heapBytes()-heap)/float64(rows))
	return s
}

func eachKind(b *testing.B, c *corpus, s *Shard, name string, limit uint32, selection *wire.Selection) {
	b.Run(name, func(b *testing.B) {
		for kind := range larkmoor.Kinds {
			b.Run(kind.String(), func(b *testing.B) {
				reqs := c.requests(kind, 4000, limit)
				for _, req := range reqs {
					req.Selection = selection
				}
				timeSearches(b, s, reqs)
			})
		}
	})
}

func timeSearches(b *testing.B, s *Shard, reqs []*wire.ShardSearchRequest) {
	var times []time.Duration
	for b.Loop() {
		start := time.Now()
		s.Search(reqs[len(times)%len(reqs)])
		times = append(times, time.Since(start))
	}
	reportTimes(b, times)
	reportPlans(b, s, reqs[:min(len(reqs), len(times))])
	reportNarrowed(b, s, reqs[:min(len(reqs), len(times), 200)])
	if *recallChecks > 0 {
		b.ReportMetric(recall(s, reqs[:*recallChecks]), "recall")
	}
}

func reportTimes(b *testing.B, times []time.Duration) {
	slices.Sort(times)
	b.ReportMetric(float64(times[len(times)/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(times[len(times)*99/100].Microseconds()), "p99-µs")
}

// reportNarrowed reports the share of searches that met so many refusals that they started again.
func reportNarrowed(b *testing.B, s *Shard, reqs []*wire.ShardSearchRequest) {
	narrowed := 0
	for _, req := range reqs {
		if effortOf(s, req).documents > 0 {
			narrowed++
		}
	}
	b.ReportMetric(float64(narrowed)/float64(len(reqs)), "narrowed")
}

// reportPlans times planning alone, and describes what it hands to the engine.
func reportPlans(b *testing.B, s *Shard, reqs []*wire.ShardSearchRequest) {
	v, q := s.acquire(), newSearcher(s)
	defer v.release()
	runs, rows, start := 0, 0, time.Now()
	for _, req := range reqs {
		q.start(v, req)
		for i := range v.parts {
			q.part = &v.parts[i]
			planned := q.plan()
			runs, rows = runs+len(planned), rows+nearest.CountRows(planned)
		}
	}
	n := float64(len(reqs))
	b.ReportMetric(float64(time.Since(start).Microseconds())/n, "plan-µs")
	b.ReportMetric(float64(runs)/n, "runs")
	b.ReportMetric(float64(rows)/n, "rows")
	b.ReportMetric(float64(len(v.parts)), "segments")
}
