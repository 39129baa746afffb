package long

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/index/kernel"
	"larkmoor.example/picket/internal/index/segment/segfile"
	"larkmoor.example/picket/internal/index/vector/nearest"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/text/embed"
)

// A source draws unit vectors. Its argument is the row's place in the segment, from 0 to 1.
type source func(place float64) []float32

func noise(rng *rand.Rand, dimensions int, scale func(d int) float32) []float32 {
	v := make([]float32, dimensions)
	for d := range v {
		v[d] = float32(rng.NormFloat64()) * scale(d)
	}
	return unit(v)
}

func flat(int) float32 { return 1 }

func unit(v []float32) []float32 {
	if err := content.Normalize(v, v); err != nil {
		v[0] = 1
	}
	return v
}

func mix(a []float32, weight float32, b []float32) []float32 {
	v := make([]float32, len(a))
	for d := range v {
		v[d] = a[d] + weight*b[d]
	}
	return unit(v)
}

func topics(rng *rand.Rand, count, dimensions int, scale func(int) float32) (centres [][]float32) {
	for range count {
		centres = append(centres, noise(rng, dimensions, scale))
	}
	return centres
}

var sources = map[string]func(rng *rand.Rand, dimensions int) source{
	"uniform": func(rng *rand.Rand, dimensions int) source {
		return func(float64) []float32 { return noise(rng, dimensions, flat) }
	},
	"stored by topic": func(rng *rand.Rand, dimensions int) source {
		centres := topics(rng, 40, dimensions, flat)
		return func(place float64) []float32 { return mix(centres[int(place*40)], 0.7, noise(rng, dimensions, flat)) }
	},
	"like a model's": func(rng *rand.Rand, dimensions int) source {
		falling := func(d int) float32 { return 1 / sqrt(float32(d+4)) }
		mean, centres := noise(rng, dimensions, flat), topics(rng, 100, dimensions, falling)
		return func(float64) []float32 {
			return mix(mean, 0.5, mix(centres[rng.IntN(len(centres))], 0.8, noise(rng, dimensions, falling)))
		}
	},
	"near-duplicates": func(rng *rand.Rand, dimensions int) source {
		centres := topics(rng, 200, dimensions, flat)
		return func(float64) []float32 {
			family := rng.IntN(len(centres))
			return mix(centres[family], []float32{0, 0.001, 0.02, 0.3}[family%4], noise(rng, dimensions, flat))
		}
	},
	"sparse": func(rng *rand.Rand, dimensions int) source {
		return func(float64) []float32 {
			v := make([]float32, dimensions)
			for range 3 {
				v[rng.IntN(dimensions)] += rng.Float32()
			}
			return unit(v)
		}
	},
}

// A fixture is a segment and its original vectors.
type fixture struct {
	*testing.T
	engine   *Engine
	seg      *Segment
	vectors  [][]float32
	searcher *Searcher
	draw     source
	rng      *rand.Rand
}

func newFixture(t *testing.T, kind string, dimensions, rows int) *fixture {
	return newFixtureOf(t, dimensions, rows, sources[kind])
}

func newFixtureOf(t *testing.T, dimensions, rows int, newSource func(*rand.Rand, int) source) *fixture {
	f := &fixture{T: t, engine: New(dimensions), rng: rand.New(rand.NewPCG(uint64(dimensions), uint64(rows)))}
	f.engine.recordsFrom, f.draw = 8<<10, newSource(f.rng, dimensions)
	b := f.engine.NewBuilder()
	for row := range rows {
		f.vectors = append(f.vectors, f.draw(float64(row)/float64(rows)))
		b.Add(f.vectors[row])
	}
	f.seg, f.searcher = f.finish(b, ""), f.engine.NewSearcher()
	f.searcher.Exact = func(_, row uint32, into []float32) bool { return copy(into, f.vectors[row]) == dimensions }
	return f
}

func (f *fixture) finish(b *Builder, path string) *Segment {
	seg, err := b.Finish(f.Context(), path)
	require.NoError(f, err)
	f.Cleanup(seg.Close)
	return seg
}

func (f *fixture) all() nearest.Filter {
	return nearest.Filter{Runs: []nearest.Run{{End: uint32(len(f.vectors))}}}
}

// some returns about a share of the rows, in runs of uneven length.
func (f *fixture) some(share float64) (filter nearest.Filter) {
	for start := 0; start < len(f.vectors); {
		end := min(start+1+f.rng.IntN(100), len(f.vectors))
		if f.rng.Float64() < share {
			filter.Runs = append(filter.Runs, nearest.Run{Start: uint32(start), End: uint32(end)})
		}
		start = end
	}
	return filter
}

func (f *fixture) search(seg *Segment, q []float32, k int, filter nearest.Filter) []nearest.Hit {
	f.searcher.Start(q, k, noMinimum)
	require.True(f, f.searcher.Search(seg, filter, 0))
	return slices.Clone(f.searcher.Hits())
}

func dot(a, b []float32) float32 {
	whole := len(a) - len(a)%kernel.Dim
	sum := kernel.FloatDot(a[:whole], b)
	for d := whole; d < len(a); d++ {
		sum += a[d] * b[d]
	}
	return sum
}

func inRuns(runs []nearest.Run, row uint32) bool {
	_, found := slices.BinarySearchFunc(runs, row, func(run nearest.Run, row uint32) int {
		switch {
		case run.End <= row:
			return -1
		case run.Start > row:
			return 1
		}
		return 0
	})
	return found
}

// recall checks all that must hold of one search, and returns the share of the true best that it found. Ties count.
func (f *fixture) recall(q []float32, k int, filter nearest.Filter) float64 {
	var scores []float32
	for _, run := range filter.Runs {
		for row := run.Start; row < run.End; row++ {
			score := dot(q, f.vectors[row])
			if (len(scores) < k || score > scores[k-1]) && (filter.Allow == nil || filter.Allow(row)) {
				at, _ := slices.BinarySearchFunc(scores, score, func(a, b float32) int { return cmp.Compare(b, a) })
				scores = slices.Insert(scores, at, score)[:min(len(scores)+1, k)]
			}
		}
	}
	hits, seen, found := f.search(f.seg, q, k, filter), map[uint32]bool{}, 0
	require.Len(f, hits, min(k, len(scores)))
	require.True(f, slices.IsSortedFunc(hits, bestFirst))
	for _, h := range hits {
		require.True(f, inRuns(filter.Runs, h.Row) && (filter.Allow == nil || filter.Allow(h.Row)) && !seen[h.Row])
		seen[h.Row] = true
		exact := dot(q, f.vectors[h.Row])
		require.InDelta(f, exact, h.Score, 0.005)
		if exact >= scores[len(hits)-1]-2e-5 {
			found++
		}
	}
	if len(hits) == 0 {
		return 1
	}
	return float64(found) / float64(len(hits))
}

func (f *fixture) requireRecall(name string, k int, one func() ([]float32, nearest.Filter)) {
	const searches = 200 // near-duplicates are found or missed together, so fewer would say little
	var sum float64
	for range searches {
		q, filter := one()
		sum += f.recall(q, k, filter)
	}
	f.Logf("%s: %.3f", name, sum/searches)
	require.GreaterOrEqual(f, sum/searches, 0.96, name)
}

func TestRecallOfEveryKindOfDataQueryAndFilter(t *testing.T) {
	for kind := range sources {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			const dimensions, rows = 200, 16 << 10
			f := newFixture(t, kind, dimensions, rows)
			require.True(t, f.seg.hasRecords())
			like := func() []float32 { return f.draw(f.rng.Float64()) }
			for _, share := range []float64{0.01, 0.1, 0.3, 1} {
				f.requireRecall(fmt.Sprint(share, " visible"), 10, func() ([]float32, nearest.Filter) {
					return like(), f.some(share)
				})
			}
			f.requireRecall("k = 100", 100, func() ([]float32, nearest.Filter) { return like(), f.all() })
			f.requireRecall("a vague query", 10, func() ([]float32, nearest.Filter) {
				return mix(like(), 2, noise(f.rng, dimensions, flat)), f.all()
			})
			f.requireRecall("a query like no row", 10, func() ([]float32, nearest.Filter) {
				return noise(f.rng, dimensions, flat), f.all()
			})
			f.requireRecall("the query's own part left out", 10, func() ([]float32, nearest.Filter) {
				return f.draw(f.rng.Float64() / 4), nearest.Filter{Runs: []nearest.Run{{Start: rows / 4, End: rows}}}
			})
			f.requireRecall("the nearest rows refused", 10, func() ([]float32, nearest.Filter) {
				q, filter := like(), f.all()
				most := f.search(f.seg, q, 500, filter)[499].Score
				filter.Allow = func(row uint32) bool { return dot(q, f.vectors[row]) < most }
				return q, filter
			})
		})
	}
}

func TestAnyLengthAndSize(t *testing.T) {
	t.Parallel()
	for _, dimensions := range []int{1, 2, 3, 63, 64, 65, 384, 1000, embed.MaxDimensions} {
		for _, rows := range []int{0, 1, 33, 700} {
			f := newFixture(t, "like a model's", dimensions, rows)
			f.requireRecall(fmt.Sprint(rows, " rows of ", dimensions), 10, func() ([]float32, nearest.Filter) {
				return f.draw(0), f.all()
			})
		}
	}
}

func TestLeadingSlicesSpareMostBytes(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "stored by topic", 768, 16<<10)
	q := f.draw(0.01)
	f.search(f.seg, q, 10, f.all())
	require.Less(t, f.searcher.Work().Blocks, len(f.seg.sketch.blocks)/4)
}

func TestScatteredRowsAreFoundWithFewRecords(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "like a model's", 768, 32<<10)
	var scattered nearest.Filter
	for row := uint32(0); row < 32<<10; row += 8 {
		scattered.Runs = append(scattered.Runs, nearest.Run{Start: row, End: row + 1})
	}
	f.requireRecall("a query like a row", 10, func() ([]float32, nearest.Filter) { return f.draw(0), scattered })
	require.Positive(t, f.searcher.Work().Records)
	require.Less(t, f.searcher.Work().Records, len(scattered.Runs)/2)
	f.requireRecall("a query like no row", 10, func() ([]float32, nearest.Filter) {
		return noise(f.rng, 768, flat), f.all()
	})
}

func TestIdenticalRows(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "uniform", 100, 1)
	b := f.engine.NewBuilder()
	for range f.engine.recordsFrom {
		b.Add(f.vectors[0])
	}
	f.vectors, f.seg = slices.Repeat(f.vectors, f.engine.recordsFrom), f.finish(b, "")
	require.InDelta(t, 1, f.recall(f.vectors[0], 10, f.all()), 0)
	require.InDelta(t, 1, f.recall(f.draw(0), 10, f.some(0.5)), 0)
}

func TestRowsWithoutVectorsAreNeverFound(t *testing.T) {
	t.Parallel()
	for _, every := range []int{2, 3000} {
		f := newFixture(t, "stored by topic", 100, 10_000)
		b, kept := f.engine.NewBuilder(), 0
		for row, v := range f.vectors {
			if row%every != 0 {
				v = make([]float32, len(v))
			} else {
				kept++
			}
			b.Add(v)
		}
		seg := f.finish(b, "")
		hits := f.search(seg, f.draw(0), 6000, f.all())
		require.Len(t, hits, kept)
		require.False(t, slices.ContainsFunc(hits, func(h nearest.Hit) bool { return int(h.Row)%every != 0 }))
		require.False(t, seg.IsErased(1))
	}
}

func TestSegmentsShareOneResultAndRefusalsStopASearch(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "like a model's", 100, 2000)
	q, s := f.draw(0), f.searcher
	want := f.search(f.seg, q, 5, f.all())

	s.Start(q, 10, noMinimum)
	require.True(t, s.Search(f.seg, f.all(), 0))
	picky := f.all()
	picky.Allow, picky.MostRefusals = func(row uint32) bool { return row == want[0].Row }, 3
	require.False(t, s.Search(f.seg, picky, 1))
	require.True(t, s.Search(f.seg, f.all(), 1))
	for i, h := range s.Hits() {
		require.Equal(t, nearest.Hit{Tag: uint32(i % 2), Row: want[i/2].Row, Score: want[i/2].Score}, h)
	}

	s.Start(q, 10, want[2].Score)
	s.Search(f.seg, f.all(), 0)
	require.Equal(t, want[:3], s.Hits())
}

// This changes the kernel, so it runs alone.
func TestEveryKernelBuildsAndFindsTheSame(t *testing.T) {
	defer kernel.Use(kernel.Name()) //nolint:errcheck // it is in use
	var arrays [][][]byte
	var hits [][]nearest.Hit
	for _, name := range kernel.Available() {
		require.NoError(t, kernel.Use(name))
		f := newFixture(t, "like a model's", 130, 8<<10)
		arrays, hits = append(arrays, f.seg.arrays()), append(hits, f.search(f.seg, f.draw(0), 50, f.all()))
		require.True(t, slices.EqualFunc(arrays[0], f.seg.arrays(), bytes.Equal), name)
		require.Equal(t, hits[0], hits[len(hits)-1], name)
	}
}

func TestAMergeOnDiskLosesNothingAndLoadsAgain(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "like a model's", 130, 9000)
	path, b := filepath.Join(t.TempDir(), "segment"), f.engine.NewBuilder()
	b.AddFrom(f.seg, nearest.Run{Start: 4000, End: 9000})
	b.AddFrom(f.seg, nearest.Run{End: 4000})
	merged := f.finish(b, path)
	require.NotNil(t, merged.file)
	cut := 4000 * f.engine.width
	require.True(t, slices.Equal(slices.Concat(f.seg.codes[cut:], f.seg.codes[:cut]), merged.codes))

	loaded, err := f.engine.Load(path)
	require.NoError(t, err)
	defer loaded.Close()
	require.True(t, slices.EqualFunc(merged.arrays(), loaded.arrays(), bytes.Equal))
	f.vectors, f.seg = slices.Concat(f.vectors[4000:], f.vectors[:4000]), loaded
	loaded.coldReads.Store(coldReads)
	f.requireRecall("loaded", 10, func() ([]float32, nearest.Filter) { return f.draw(0), f.all() })

	_, err = New(131).Load(path)
	require.ErrorIs(t, err, segfile.ErrFormat)
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	data[len(data)/2] ^= 1
	require.NoError(t, os.WriteFile(path+"2", data, 0o600))
	_, err = f.engine.Load(path + "2")
	require.ErrorIs(t, err, segfile.ErrDamaged)

	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	b = f.engine.NewBuilder()
	b.AddFrom(loaded, nearest.Run{End: 9000})
	_, err = b.Finish(cancelled, path+"3")
	require.ErrorIs(t, err, context.Canceled)
	require.NoFileExists(t, path+"3")
}

// requireErased checks that a segment holds nothing of the rows before end.
func requireErased(t *testing.T, seg *Segment, end int) {
	blank := seg.engine.newSketch(seg.arena, 1)
	isBlank := func(in sketch, place int) bool {
		copy(blank.blocks, in.group(place/blockRows))
		blank.blank(place % blockRows)
		return slices.Equal(blank.blocks, in.group(place/blockRows))
	}
	zeros := make([]int8, seg.engine.width)
	for row := range seg.Rows() {
		require.Equal(t, row < end, seg.IsErased(uint32(row)))
		require.Equal(t, row < end, slices.Equal(zeros, seg.code(row)))
		require.Equal(t, row < end, isBlank(seg.sketch, row))
		record := seg.records.bytes(row)
		noSigns := bytes.Count(record[:len(record)-8], []byte{0}) == len(record)-8
		noFactor := *seg.records.end(uint32(row)) == recordEnd{LongFactor: lowestFactor}
		require.Equal(t, row < end, noSigns && noFactor)
	}
}

func TestErasingReachesEveryCopy(t *testing.T) {
	t.Parallel()
	const rows, end = 10_000, 5000
	f, dir := newFixture(t, "stored by topic", 100, rows), t.TempDir()
	b := f.engine.NewBuilder()
	b.AddFrom(f.seg, nearest.Run{End: rows})
	paths := []string{filepath.Join(dir, "saved"), filepath.Join(dir, "merged")}
	require.NoError(t, f.seg.Save(paths[0]))
	for i, seg := range []*Segment{f.seg, f.finish(b, paths[1])} {
		require.NoError(t, seg.Erase([]nearest.Run{{End: 70}, {Start: 90, End: 100}}, paths[i]))
		require.NoError(t, seg.Erase([]nearest.Run{{Start: 60, End: end}}, paths[i]))
		requireErased(t, seg, end)
		loaded, err := f.engine.Load(paths[i])
		require.NoError(t, err)
		t.Cleanup(loaded.Close)
		requireErased(t, loaded, end)
		f.seg = loaded
		f.requireRecall("the rest", 10, func() ([]float32, nearest.Filter) {
			return f.draw(f.rng.Float64()), nearest.Filter{Runs: []nearest.Run{{Start: end, End: rows}}}
		})
	}

	// Rows that could not be erased from the file that they are mapped from are left out of the next one.
	require.NoError(t, f.seg.Erase([]nearest.Run{{Start: end, End: end + 10}}, ""))
	require.NoError(t, f.seg.Save(paths[0]))
	saved, err := f.engine.Load(paths[0])
	require.NoError(t, err)
	defer saved.Close()
	requireErased(t, saved, end+10)
}
