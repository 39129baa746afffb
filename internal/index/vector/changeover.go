package vector

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"sync/atomic"

	"larkmoor.example/picket/internal/index/segment/segfile"
	"larkmoor.example/picket/internal/index/sets"
	"larkmoor.example/picket/internal/index/vector/nearest"
)

var errOutdated = errors.New("the vectors of an earlier release must be made again, and can't be merged")

// A changeover is the engine for a model's vectors of up to 64 dimensions, which releases before 0.3.0 kept in sets of
// the package long. It opens and searches those too, so they serve until they have been made again.
type changeover struct {
	short  nearestEngine
	old    Engine
	sawOld atomic.Bool
}

func (c *changeover) NewBuilder(rows int, parallel bool) Builder {
	return c.short.NewBuilder(rows, parallel)
}

func (c *changeover) IsOutdated(set Set) bool { return isLong(set) }

func (c *changeover) Merge(ctx context.Context, origins iter.Seq2[Set, sets.Run], path string, idle func() bool) (Set, error) {
	for from := range origins {
		if isLong(from) {
			return nil, errOutdated
		}
	}
	return c.short.Merge(ctx, origins, path, idle)
}

func (c *changeover) Load(path string) (Set, error) {
	set, err := c.short.Load(path)
	if errors.Is(err, segfile.ErrFormat) {
		c.sawOld.Store(true)
		return c.old.Load(path)
	}
	return set, err
}

func (c *changeover) ReadsFiles() bool { return c.sawOld.Load() }

func (c *changeover) NewSearcher(host Host) Searcher {
	return &changeoverSearcher{Searcher: c.short.NewSearcher(host), old: c.old.NewSearcher(host)}
}

// A changeoverSearcher gives each set to the searcher of its kind, and merges their hits.
type changeoverSearcher struct {
	Searcher // of the package nearest

	old        Searcher
	oldStarted bool
	// These are what Start was given.
	query    []float32
	k        int
	minScore float32
}

func (s *changeoverSearcher) Start(query []float32, k int, minScore float32) {
	s.query, s.k, s.minScore, s.oldStarted = append(s.query[:0], query...), k, minScore, false
	s.Searcher.Start(query, k, minScore)
}

func (s *changeoverSearcher) searcherOf(set Set) Searcher {
	if !isLong(set) {
		return s.Searcher
	}
	if !s.oldStarted {
		s.old.Start(s.query, s.k, s.minScore)
		s.oldStarted = true
	}
	return s.old
}

func (s *changeoverSearcher) Search(in Set, filter nearest.Filter, tag uint32) bool {
	return s.searcherOf(in).Search(in, filter, tag)
}

func (s *changeoverSearcher) AppendEstimates(to []float32, in Set, rows []uint32) []float32 {
	return s.searcherOf(in).AppendEstimates(to, in, rows)
}

func (s *changeoverSearcher) AppendCeilings(to []float32, in Set, rows []uint32) []float32 {
	return s.searcherOf(in).AppendCeilings(to, in, rows)
}

func (s *changeoverSearcher) Glance(in Set) *nearest.Glance {
	return s.searcherOf(in).Glance(in)
}

func (s *changeoverSearcher) Similarity(in Set, row uint32) float32 {
	return s.searcherOf(in).Similarity(in, row)
}

func (s *changeoverSearcher) Hits() []nearest.Hit      { return s.ofBoth(Searcher.Hits) }
func (s *changeoverSearcher) Estimates() []nearest.Hit { return s.ofBoth(Searcher.Estimates) }

func (s *changeoverSearcher) ofBoth(hitsOf func(Searcher) []nearest.Hit) []nearest.Hit {
	if !s.oldStarted {
		return hitsOf(s.Searcher)
	}
	hits := slices.Concat(hitsOf(s.Searcher), hitsOf(s.old))
	slices.SortStableFunc(hits, func(a, b nearest.Hit) int { return cmp.Compare(b.Score, a.Score) })
	return hits[:min(len(hits), s.k)]
}
