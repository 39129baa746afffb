package nearest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/index/kernel"
	"larkmoor.example/picket/internal/index/segment/segfile"
)

const noMinScore = -2

func unit(v Vector) Vector {
	length := sqrt(dot(&v, &v))
	for d := range v {
		v[d] /= length
	}
	return v
}

// near returns centre plus noise of about the given length, normalised.
func near(rng *rand.Rand, centre Vector, noise float32) Vector {
	for d := range centre {
		centre[d] += float32(rng.NormFloat64()) * noise / 8
	}
	return unit(centre)
}

func uniform(rng *rand.Rand, n int) []Vector {
	rows := make([]Vector, n)
	for i := range rows {
		rows[i] = near(rng, Vector{}, 1)
	}
	return rows
}

func build(t testing.TB, rows []Vector) *Segment {
	t.Helper()
	b := NewBuilder(len(rows))
	for i := range rows {
		b.Add(&rows[i])
	}
	seg, err := b.Finish(context.Background())
	require.NoError(t, err)
	t.Cleanup(seg.Close)
	return seg
}

func everything(rows int) Filter { return Filter{Runs: []Run{{End: uint32(rows)}}} }

// someRuns allows about a share of the rows, in runs of 1 to 2*length.
func someRuns(rng *rand.Rand, rows int, share float64, length int) (f Filter) {
	for at := 0; at < rows; {
		end := min(rows, at+1+rng.IntN(2*length))
		if rng.Float64() < share {
			f.Runs = append(f.Runs, Run{uint32(at), uint32(end)})
		}
		at = end
	}
	return f
}

// exact is the naive twin of a search.
func exact(rows []Vector, q *Vector, f Filter, k int) (hits []Hit) {
	for _, run := range f.Runs {
		for row := run.Start; row < run.End; row++ {
			if len(hits) == k && kernel.FloatDot(q[:], rows[row][:]) < hits[k-1].Score-1e-4 { // only to save time
				continue
			}
			score := dot(q, &rows[row])
			if (len(hits) == k && score <= hits[k-1].Score) || (f.Allow != nil && !f.Allow(row)) {
				continue
			}
			at, _ := slices.BinarySearchFunc(hits, score, func(h Hit, x float32) int { return cmp.Compare(x, h.Score) })
			hits = slices.Insert(hits, at, Hit{Row: row, Score: score})
			hits = hits[:min(k, len(hits))]
		}
	}
	return hits
}

func search(s *Searcher, seg *Segment, q *Vector, f Filter, k int) []Hit {
	s.Start(q, k, noMinScore)
	s.Search(seg, f, 0)
	return s.Hits()
}

// checked searches, requires everything that always holds, and returns the recall.
func checked(t *testing.T, s *Searcher, seg *Segment, rows []Vector, q *Vector, f Filter, k int) float64 {
	t.Helper()
	want, got := exact(rows, q, f, k), search(s, seg, q, f, k)
	require.Len(t, got, len(want))
	seen := map[uint32]bool{}
	for i, h := range got {
		score := dot(q, &rows[h.Row])
		inRuns := slices.ContainsFunc(f.Runs, func(r Run) bool { return r.Start <= h.Row && h.Row < r.End })
		require.True(t, inRuns && (f.Allow == nil || f.Allow(h.Row)), "row %d is forbidden", h.Row)
		require.False(t, seen[h.Row], "row %d twice", h.Row)
		require.InDelta(t, score, h.Score, 0.002)
		require.LessOrEqual(t, h.Score, got[max(i-1, 0)].Score)
		seen[h.Row] = true
	}
	return recall(rows, q, got, want)
}

func TestEverySizeAndFilter(t *testing.T) {
	rng, s := rand.New(rand.NewPCG(1, 1)), NewSearcher()
	for _, n := range []int{0, 1, 2, 63, 64, 65, 1000, 20000} {
		rows := uniform(rng, n)
		seg := build(t, rows)
		var mean float64
		for i, q := range uniform(rng, 60) {
			f := someRuns(rng, n, []float64{0.02, 0.3, 1}[i%3], []int{1, 14, 300, 5000}[i%4])
			if i%2 == 0 {
				f.Allow = func(row uint32) bool { return row%uint32(i+1) == 0 }
			}
			mean += checked(t, s, seg, rows, &q, f, []int{1, 5, 10, 100, 1000}[i%5]) / 60
		}
		require.Greater(t, mean, 0.95, "%d rows", n)
	}
}

func TestFewVisibleRowsAreSearchedExactly(t *testing.T) {
	rng, c := rand.New(rand.NewPCG(8, 1)), uniformCorpus(t, 4000, 300)
	seg, s := build(t, c.rows), c.searcher()
	for _, q := range c.queries {
		f := someRuns(rng, len(c.rows), 0.02, 3)
		require.Equal(t, exact(c.rows, &q, f, 10), search(s, seg, &q, f, 10))
	}
}

func TestOppositeRowsStillFillTheResult(t *testing.T) {
	rows := slices.Repeat([]Vector{{0: -1}}, 3000)
	require.InDelta(t, 1, checked(t, NewSearcher(), build(t, rows), rows, &Vector{0: 1}, everything(3000), 10), 0)
}

func TestSegmentsShareOneResult(t *testing.T) {
	rng, s := rand.New(rand.NewPCG(2, 1)), NewSearcher()
	rows := uniform(rng, 300)
	s.Start(&rows[250], 300, noMinScore)
	for tag := range 3 {
		s.Search(build(t, rows[100*tag:100*tag+100]), everything(100), uint32(tag))
	}
	require.Len(t, s.Hits(), 300)
	require.Equal(t, [2]uint32{2, 50}, [2]uint32{s.Hits()[0].Tag, s.Hits()[0].Row})
	for _, h := range s.Hits() {
		require.InDelta(t, dot(&rows[250], &rows[100*h.Tag+h.Row]), h.Score, 0.002)
	}
}

func TestFloor(t *testing.T) {
	rng, s := rand.New(rand.NewPCG(3, 1)), NewSearcher()
	rows := uniform(rng, 20000)
	seg, found := build(t, rows), 0
	for _, q := range uniform(rng, 50) {
		minScore := exact(rows, &q, everything(len(rows)), 4)[3].Score - 0.001
		s.Start(&q, 10, minScore)
		s.Search(seg, everything(len(rows)), 0)
		for _, h := range s.Hits() {
			require.GreaterOrEqual(t, h.Score, minScore)
		}
		found += min(4, len(s.Hits()))
	}
	require.GreaterOrEqual(t, found, 197)
}

// arraysOf returns all that a segment's file holds.
func arraysOf(seg *Segment) [][]byte { return seg.arrays(seg.store.Load()) }

func requireSame(t *testing.T, want, got *Segment) {
	t.Helper()
	require.True(t, slices.EqualFunc(arraysOf(want), arraysOf(got), bytes.Equal))
}

func TestMergeLosesNothing(t *testing.T) {
	rows := uniform(rand.New(rand.NewPCG(4, 1)), 20000)
	from, b := build(t, rows), NewBuilder(0) // too small, so it has to grow
	for i := range 3 {
		b.Add(&rows[7+i])
	}
	other, err := b.Finish(t.Context())
	require.NoError(t, err)
	origins := []Origin{{other, Run{0, 3}}, {from, Run{100, 19000}}, {from, Run{3, 5}}}
	want := build(t, slices.Concat(rows[7:10], rows[100:19000], rows[3:5]))
	for _, path := range []string{"", filepath.Join(t.TempDir(), "segment")} {
		merged, err := Merge{Origins: slices.Values(origins), Path: path}.Run(t.Context())
		require.NoError(t, err)
		requireSame(t, want, merged)
		if path != "" {
			require.Nil(t, merged.store.Load().memory, "codes and tails must stay on disk")
			loaded, err := Load(path)
			require.NoError(t, err)
			requireSame(t, want, loaded)
		}
		require.NoError(t, merged.Warm())
		require.NotNil(t, merged.store.Load().memory)
		requireSame(t, want, merged)
	}
}

func TestBundledRowsAreFoundOnce(t *testing.T) {
	rng, c := rand.New(rand.NewPCG(12, 1)), clusteredCorpus(t, 30_000, 60)
	seg, s := buildWithCells(t, c.rows), c.searcher()
	var mean float64
	for i, q := range c.queries {
		s.rowTileCost = []int{neverWalk, alwaysWalk}[i%2]
		share := []float64{0.002, 0.05, 0.3}[i%3]
		short := func() []Run { return someRuns(rng, len(c.rows), share, 7).Runs }
		unused, first, second := short(), short(), short()
		bundle, err := seg.Bundle(slices.Concat(first, unused, second))
		require.NoError(t, err)
		f, from := someRuns(rng, len(c.rows), share, 300), uint32(CountRows(first)+CountRows(unused))
		f.Bundles = []Bundled{{bundle, []Run{{from, from + uint32(CountRows(second))}}}, {bundle, []Run{{0, uint32(CountRows(first))}}}}

		all, visible := everything(len(c.rows)), make([]bool, len(c.rows))
		for _, r := range slices.Concat(f.Runs, first, second) {
			for row := r.Start; row < r.End; row++ {
				visible[row] = true
			}
		}
		all.Allow = func(row uint32) bool { return visible[row] }
		want, got := exact(c.rows, &q, all, 10), search(s, seg, &q, f, 10)
		require.Len(t, got, len(want))
		for _, h := range got {
			require.True(t, visible[h.Row], "row %d is forbidden, or was found twice", h.Row)
			visible[h.Row] = false
		}
		mean += recall(c.rows, &q, got, want) / float64(len(c.queries))
	}
	require.Greater(t, mean, 0.95)
}

func TestFinishHonoursContext(t *testing.T) {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	b := NewBuilder(1)
	b.Add(&Vector{0: 1})
	_, err := b.Finish(ctx)
	require.ErrorIs(t, err, context.Canceled)
}

func TestSaveAndLoad(t *testing.T) {
	rng := rand.New(rand.NewPCG(5, 1))
	seg, path := buildWithCells(t, uniform(rng, 1000)), filepath.Join(t.TempDir(), "segment")
	require.NoError(t, seg.Save(path))
	loaded, err := Load(path)
	require.NoError(t, err)
	requireSame(t, seg, loaded)

	whole, err := os.ReadFile(path)
	require.NoError(t, err)
	for i := range 60 {
		damaged := slices.Clone(whole)
		switch i % 3 {
		case 0:
			damaged[4*i] ^= 1
		case 1:
			damaged[rng.IntN(len(whole))] ^= 1 << rng.IntN(8)
		case 2:
			damaged = damaged[:rng.IntN(len(whole))>>(i/3)]
		}
		require.NoError(t, os.WriteFile(path+"2", damaged, 0o600))
		_, err := Load(path + "2")
		require.True(t, errors.Is(err, segfile.ErrDamaged) || errors.Is(err, segfile.ErrFormat), "%v", err)
	}
}

// The best rows come last, when the kth score is high, and the runs start and end anywhere in blocks and windows.
func TestLongScansFindLateRows(t *testing.T) {
	rng, c := rand.New(rand.NewPCG(10, 1)), uniformCorpus(t, 12*windowTiles*tileRows, 24)
	for i := range 4000 {
		c.rows[len(c.rows)-1-7*i] = near(rng, c.queries[i%len(c.queries)], 1.5)
	}
	seg, s := build(t, c.rows), c.searcher()
	var mean float64
	for i, q := range c.queries {
		f := someRuns(rng, len(c.rows), 0.8, []int{1, 14, 300, 20_000}[i%4])
		mean += checked(t, s, seg, c.rows, &q, f, []int{1, 10, 100}[i%3]) / float64(len(c.queries))
	}
	require.Greater(t, mean, 0.95)
}

func TestEveryRowOfTheRunsIsOfferedOnce(t *testing.T) {
	rng, c := rand.New(rand.NewPCG(11, 1)), uniformCorpus(t, 3*windowTiles*tileRows+5, 8)
	seg, s := build(t, c.rows), NewSearcher()
	for i, q := range c.queries {
		f, asked := someRuns(rng, len(c.rows), 0.8, []int{1, 14, 300, 20_000}[i%4]), []uint32{}
		f.Allow = func(row uint32) bool { asked = append(asked, row); return false }
		require.Empty(t, search(s, seg, &q, f, 10))
		want := []uint32{}
		for _, run := range f.Runs {
			for row := run.Start; row < run.End; row++ {
				want = append(want, row)
			}
		}
		slices.Sort(asked)
		require.Equal(t, want, asked)
	}
}
