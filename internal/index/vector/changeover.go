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

// shortProtocol is the first in which a model's vectors of up to 64 dimensions are kept by the package nearest.
const shortProtocol = 6

var errChangedOver = errors.New("the engine for vectors changed as the merge began")

// A changeover is the engine for such a model. Before shortProtocol it makes the sets of the package long, which is all
// that an older node can read. It opens and searches both kinds at any time, so the old ones serve until merges have
// replaced them.
type changeover struct {
	short   nearestEngine
	old     longEngine
	inForce func(protocol uint32) bool
	// sawShort is set by a file of the new kind, which proves the protocol to a node that has yet to hear of it.
	sawShort atomic.Bool
	sawOld   atomic.Bool
}

func (c *changeover) hasChanged() bool { return c.sawShort.Load() || c.inForce(shortProtocol) }

func (c *changeover) NewBuilder(rows int, parallel bool) Builder {
	if c.hasChanged() {
		return c.short.NewBuilder(rows, parallel)
	}
	c.sawOld.Store(true)
	return c.old.NewBuilder(rows, parallel)
}

func (c *changeover) IsOutdated(set Set) bool { return isLong(set) && c.hasChanged() }

func (c *changeover) Merge(ctx context.Context, origins iter.Seq2[Set, sets.Run], path string, idle func() bool) (Set, error) {
	var anyOld, anyShort bool
	for from := range origins {
		anyOld, anyShort = anyOld || isLong(from), anyShort || !isLong(from)
	}
	switch {
	case anyOld && anyShort:
		return nil, errChangedOver
	case anyOld:
		return c.old.Merge(ctx, origins, path, idle)
	}
	return c.short.Merge(ctx, origins, path, idle)
}

func (c *changeover) Load(path string) (Set, error) {
	set, err := c.short.Load(path)
	if errors.Is(err, segfile.ErrFormat) {
		c.sawOld.Store(true)
		return c.old.Load(path)
	}
	if err == nil {
		c.sawShort.Store(true)
	}
	return set, err
}

func (c *changeover) ReadsFiles() bool { return c.sawOld.Load() || !c.hasChanged() }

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

func (s *changeoverSearcher) Glance(in Set, highest float32) *nearest.Glance {
	return s.searcherOf(in).Glance(in, highest)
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
