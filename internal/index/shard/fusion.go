package shard

import (
	"cmp"
	"math"
	"slices"

	"larkmoor.example/picket/internal/index/sets"
	"larkmoor.example/picket/internal/index/vector/nearest"
	"larkmoor.example/picket/internal/text/keyword"
)

// journal/hybrid-recall.md has the measurements behind these.
const (
	// A fusion starts from spareNeighbours more than twice its limit, and one more for each neighbourDivisor in the square
	// root of the limit times the matches. More neighbours leave fewer matches to look at, and this evens the two costs.
	spareNeighbours, neighbourDivisor = 16, 8
	// usualError is how far the engine's similarities are from the exact ones, for nearly all rows.
	usualError = 0.005
	// estimatedAtOnce is how many matches wait for their similarities, so that the cache misses overlap.
	estimatedAtOnce  = 32
	estimatingEffort = 8
)

// A fusion looks for the best hybrid scores. Many of those belong to chunks that are neither among the best matches nor
// among the nearest vectors, so it uses a threshold:
//
//  1. It finds the nearest rows, and scores their words. No other row is more similar than the last of them.
//  2. So any other row needs a certain number of points to beat the best so far. It searches the postings for those,
//     and asks the engine for the similarity of each. The points that are needed rise as it goes.
//
// That misses only what the engine does.
type fusion struct {
	wordSearch
	limit int
	// neighbours is ordered by compareRows, and reach is the most similarity that is expected of any other row.
	neighbours matches
	reach      float32
	// contenders have upper bounds as their scores. best has the highest lower bounds, from the top.
	contenders []Hit
	best       []float32
	// These run side by side, for the matches that wait.
	rows         []uint32
	points       []keyword.Points
	similarities []float32
}

// boundFused returns the hits among which to look for so many, in order. Their scores are upper bounds.
func (w wordSearch) boundFused(limit int) []Hit {
	count := 2*limit + spareNeighbours + int(math.Sqrt(float64(limit*w.expectedMatches())))/neighbourDivisor
	f := &fusion{wordSearch: w, limit: limit}
	f.findNeighbours(count)
	f.scoreNeighbours()
	for i := range w.view.parts {
		f.searchMatches(uint32(i))
	}
	hits := slices.DeleteFunc(f.contenders, func(h Hit) bool { return h.Score < f.toBeat() })
	slices.SortFunc(hits, func(a, b Hit) int { return compareHits(&a, &b) })
	return hits
}

// expectedMatches guesses how many of the user's rows have the words. It errs high.
func (w wordSearch) expectedMatches() (expected int) {
	for i := range w.view.parts {
		w.part = &w.view.parts[i]
		if planned := nearest.CountRows(w.plan()); planned > 0 {
			expected += w.expectedAmong(planned)
		}
	}
	return expected
}

// expectedAmong is expectedMatches for so many rows of the current part.
func (w wordSearch) expectedAmong(planned int) int {
	x := w.part.segment.words().acquire()
	defer x.Release()
	withAny, withRequired := 0, x.Rows()
	for _, t := range w.scorer.Terms {
		count := x.Count(t.Term)
		if withAny += count; t.Required {
			withRequired = min(withRequired, count)
		}
	}
	return min(withAny, withRequired) * planned / max(1, x.Rows())
}

func (f *fusion) findNeighbours(count int) {
	f.engine.Start(f.req.Vector, count, float32(math.Inf(-1)))
	for i := range f.view.parts {
		f.part = &f.view.parts[i]
		f.searchPart(uint32(i))
	}
	found := f.engine.Estimates()
	if len(found) == count {
		f.reach = found[count-1].Score
	}
	f.neighbours = make(matches, len(found))
	for i, h := range found {
		f.neighbours[i] = match{Hit: Hit{Similarity: h.Score}, part: h.Tag, row: h.Row}
	}
	slices.SortFunc(f.neighbours, compareRows)
}

// scoreNeighbours gives each neighbour that matches its points, and admits those that may win.
func (f *fusion) scoreNeighbours() {
	runs := make([]sets.Run, 0, len(f.neighbours))
	for i, n := range f.neighbours {
		runs = sets.AppendRun(runs, sets.Run{Start: n.row, End: n.row + 1})
		if i+1 < len(f.neighbours) && f.neighbours[i+1].part == n.part {
			continue
		}
		f.part = &f.view.parts[n.part]
		f.searchRuns(runs, 0, func(row uint32, points keyword.Points) keyword.Points {
			f.neighbours.at(n.part, row).points = points
			return 0
		})
		runs = runs[:0]
	}
	for _, n := range f.neighbours {
		if f.mayWin(n.points, n.Similarity) {
			f.admit(f.matchAt(n.part, n.row, n.points), n.Similarity)
		}
	}
}

// searchMatches is step 2, for one part.
func (f *fusion) searchMatches(part uint32) {
	f.part = &f.view.parts[part]
	least := f.scorer.PointsToReach(f.toBeat(), f.reach)
	f.postings.Sift = func(rows []uint32, atMost []keyword.Points) {
		f.estimateWaiting(part)
		least = f.scorer.PointsToReach(f.toBeat(), f.reach)
		f.sift(rows, atMost)
	}
	defer func() { f.postings.Sift = nil }()
	f.searchRuns(f.plan(), least, func(row uint32, points keyword.Points) keyword.Points {
		if f.rows, f.points = append(f.rows, row), append(f.points, points); len(f.rows) == estimatedAtOnce {
			f.estimateWaiting(part)
			least = f.scorer.PointsToReach(f.toBeat(), f.reach)
		}
		return least
	})
	f.estimateWaiting(part)
}

// sift rules out the rows whose similarities are too low for their points, which is nearly all of them.
func (f *fusion) sift(rows []uint32, atMost []keyword.Points) {
	f.effort.Spend(estimatingEffort * len(rows))
	f.similarities = f.engine.AppendEstimates(f.similarities[:0], f.part.segment.vectors, rows)
	for i := range rows {
		if !f.mayWin(atMost[i], f.similarities[i]) {
			atMost[i] = -1
		}
	}
}

func (f *fusion) estimateWaiting(part uint32) {
	f.effort.Spend(estimatingEffort * len(f.rows))
	f.similarities = f.engine.AppendEstimates(f.similarities[:0], f.part.segment.vectors, f.rows)
	for i, row := range f.rows {
		if f.mayWin(f.points[i], f.similarities[i]) && f.neighbours.at(part, row) == nil && f.allows(row) {
			f.admit(f.matchAt(part, row, f.points[i]), f.similarities[i])
		}
	}
	f.rows, f.points = f.rows[:0], f.points[:0]
}

// toBeat returns the score that a row must reach. It never falls.
func (f *fusion) toBeat() float32 {
	if len(f.best) < f.limit {
		return f.floor
	}
	return max(f.floor, f.best[f.limit-1])
}

func (f *fusion) mayWin(points keyword.Points, similarity float32) bool {
	atMost := similarity + engineError
	return (points > 0 || atMost >= f.nearFrom()) && f.scorer.Fuse(points, atMost) >= f.toBeat()
}

// admit makes a match a contender, unless it lacks a phrase.
func (f *fusion) admit(m match, similarity float32) {
	if !f.hasPhrases(&m) {
		return
	}
	m.Hit.points, m.Score = m.points, f.scorer.Fuse(m.points, similarity+engineError)
	f.contenders = append(f.contenders, m.Hit)
	if m.points == 0 && similarity-engineError < f.nearFrom() { // it may turn out not to be near enough
		return
	}
	atLeast := f.scorer.Fuse(m.points, similarity-usualError)
	at, _ := slices.BinarySearchFunc(f.best, atLeast, func(a, b float32) int { return cmp.Compare(b, a) })
	f.best = slices.Insert(f.best, at, atLeast)[:min(len(f.best)+1, f.limit)]
}

func compareRows(a, b match) int {
	return cmp.Or(cmp.Compare(a.part, b.part), cmp.Compare(a.row, b.row))
}

// at returns the match of a row, in a list that is ordered by compareRows, or nil.
func (h matches) at(part, row uint32) *match {
	if i, ok := slices.BinarySearchFunc(h, match{part: part, row: row}, compareRows); ok {
		return &h[i]
	}
	return nil
}
