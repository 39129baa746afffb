package shard

import (
	"cmp"
	"math"
	"slices"

	"larkmoor.example/picket/internal/index/nearest"
	"larkmoor.example/picket/internal/keyword"
)

const (
	// A hybrid search looks at this many more of the best matches, and of the nearest vectors, than twice its limit.
	moreMatches, moreNeighbours = 80, 20
	// staleMatches are added once the gateway has refused a hit, since other forbidden chunks may then be among them.
	staleMatches = 1000
	// engineError bounds how far the engine's similarities are from the exact ones.
	engineError = 0.03
)

// bestFused returns the best by hybrid score among the best matches and the nearest vectors. Each is scored in both
// ways. Like vector search, it may miss a chunk, but the score of one that it finds is exact.
func (w wordSearch) bestFused(limit int) []Hit {
	depth := 2*limit + moreMatches
	if len(w.req.Skip)+len(w.req.SkipChunks) > 0 {
		depth += staleMatches
	}
	found := w.best(depth, 0)
	w.estimateSimilarities(found)
	matched := len(found)
	nearFrom := w.req.Keywords.MinSimilarity
	if w.scorer.HasPhrases() { // then no vector makes up for the words
		nearFrom = float32(math.Inf(1))
	}
	switch {
	case matched == depth:
		found = w.appendNeighbours(found, 2*limit+moreNeighbours, 0)
		w.scoreWords(found[matched:])
	case !w.scorer.HasPhrases(): // no other chunk has any of the words
		found = w.appendNeighbours(found, 2*limit+moreNeighbours, nearFrom-engineError)
	}
	found = slices.DeleteFunc(found, func(m match) bool { return m.points == 0 && m.Similarity+engineError < nearFrom })

	// The engine's error depends on the other rows of the segment, so exact similarities are read from content.
	for i := range found {
		found[i].Score = w.scorer.Fuse(found[i].points, found[i].Similarity+engineError)
	}
	found.sort()
	likely := make([]Hit, min(len(found), limit+limit/2))
	for i := range likely {
		likely[i] = found[i].Hit
	}
	w.shard.source.Prefetch(likely)
	best, vector := make([]Hit, 0, limit+1), make([]float32, len(w.req.Vector))
	for _, m := range found {
		if m.Score < w.req.Floor || len(best) == limit && m.Score < best[limit-1].Score {
			break
		}
		m.Similarity = 0 // it may have no vector
		if w.shard.source.Vector(m.Key, m.Chunk, vector) {
			m.Similarity = dot(vector, w.req.Vector)
		}
		m.Score = w.scorer.Fuse(m.points, m.Similarity)
		if m.Score >= w.req.Floor && (m.points > 0 || m.Similarity >= nearFrom) {
			at, _ := slices.BinarySearchFunc(best, m.Hit, func(a, b Hit) int { return compareHits(&a, &b) })
			best = slices.Insert(best, at, m.Hit)
			best = best[:min(len(best), limit)]
		}
	}
	return best
}

func dot(a, b []float32) float32 {
	var sum float64
	for i, x := range a {
		sum += float64(x) * float64(b[i])
	}
	return float32(sum)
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

// inEachPart orders matches by their rows, and calls visit with the rows that they have in each part, as current.
func (w wordSearch) inEachPart(found matches, visit func(part uint32, runs []run)) {
	slices.SortFunc(found, compareRows)
	runs := make([]run, 0, len(found))
	for i, m := range found {
		runs = appendRun(runs, run{Start: m.row, End: m.row + 1})
		if i+1 == len(found) || found[i+1].part != m.part {
			w.part = &w.view.parts[m.part]
			visit(m.part, runs)
			runs = runs[:0]
		}
	}
}

// estimateSimilarities asks the engine about each match, and leaves them ordered by their rows.
func (w wordSearch) estimateSimilarities(found matches) {
	if len(found) == 0 {
		return
	}
	w.engine.start(w.req.Vector, len(found), float32(math.Inf(-1)))
	w.inEachPart(found, func(part uint32, runs []run) {
		filter := nearest.Filter{Runs: runs, Allow: func(uint32) bool { return true }}
		w.engine.search(w.part.segment.vectors, filter, part)
	})
	for _, h := range w.engine.Estimates() {
		found.at(h.Tag, h.Row).Similarity = h.Score
	}
}

// appendNeighbours appends those of the nearest rows that are not among the matches, which are ordered by their rows.
func (w wordSearch) appendNeighbours(found matches, count int, minSimilarity float32) matches {
	w.engine.start(w.req.Vector, count, minSimilarity)
	for i := range w.view.parts {
		w.part = &w.view.parts[i]
		w.searchPart(uint32(i))
	}
	known := found
	for _, h := range w.engine.Estimates() {
		if known.at(h.Tag, h.Row) == nil {
			m := w.matchAt(h.Tag, h.Row, 0)
			m.Similarity = h.Score
			found = append(found, m)
		}
	}
	return found
}

// scoreWords gives each of the neighbours that matches its points.
func (w wordSearch) scoreWords(neighbours matches) {
	w.inEachPart(neighbours, func(part uint32, runs []run) {
		w.searchRuns(runs, 0, func(row uint32, points keyword.Points) keyword.Points {
			if m := neighbours.at(part, row); w.hasPhrases(m) {
				m.points = points
			}
			return 0
		})
	})
}
