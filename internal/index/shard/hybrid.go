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

// searchFused returns the best by hybrid score among the best matches and the nearest vectors. Each is scored in both
// ways. Like vector search, it may miss a chunk, but the score of one that it returns is exact.
//
// The engine's error depends on the other rows of the segment, so exact similarities are read from content. That is
// mostly on the disk in a large shard, and few of a shard's hits win. So at first such a shard reads only the hits that
// will bring their text and one more, and gives a ceiling for the rest.
func (w wordSearch) searchFused() (hits []Hit, ceiling float32) {
	likely, first := int(w.req.Passages)+1, w.req.Floor <= 0 && !w.isStale() && w.req.Passages > 0
	if !first || likely >= int(w.req.Limit) || w.shard.Stats().Rows < w.shard.tuning.costlyRows {
		return w.capPerDocument(w.bestFused), 0
	}
	bounds := w.capPerDocument(func(limit int) []Hit {
		all := w.boundFused(limit)
		return all[:min(len(all), limit)]
	})
	read := CountWithKin(bounds, likely)
	if read < len(bounds) || len(bounds) == int(w.req.Limit) {
		ceiling = bounds[min(read, len(bounds)-1)].Score
	}
	return w.bestExact(bounds[:read], read), ceiling
}

// CountWithKin returns how many of the hits to read, if the first few are wanted. Further chunks of the documents that
// those are from are cheap to read, and likely to win with them, until another document gets ahead.
func CountWithKin(hits []Hit, wanted int) int {
	n := min(wanted, len(hits))
	for n < len(hits) && slices.ContainsFunc(hits[:n], func(h Hit) bool { return h.Key == hits[n].Key }) {
		n++
	}
	return n
}

func (w wordSearch) bestFused(limit int) []Hit { return w.bestExact(w.boundFused(limit), limit) }

// isStale reports whether the gateway has refused one of this shard's hits.
func (w wordSearch) isStale() bool { return len(w.req.Skip)+len(w.req.SkipChunks) > 0 }

// deeper returns how many more than twice its limit a hybrid search looks at, given the number for a lone shard.
func (w wordSearch) deeper(alone int) int {
	return int(float64(alone) / math.Sqrt(max(1, float64(w.req.Keywords.Shards)/2)))
}

// nearFrom returns the similarity from which a chunk needs none of the words.
func (w wordSearch) nearFrom() float32 {
	if w.scorer.HasPhrases() { // then no vector makes up for the words
		return float32(math.Inf(1))
	}
	return w.req.Keywords.MinSimilarity
}

// boundFused returns the hits among which to look for so many, in order. Their scores are upper bounds.
func (w wordSearch) boundFused(limit int) []Hit {
	depth, neighbours := 2*limit+w.deeper(moreMatches), 2*limit+w.deeper(moreNeighbours)
	if w.isStale() {
		depth += staleMatches
	}
	found := w.best(depth, 0)
	w.estimateSimilarities(found)
	switch matched := len(found); {
	case matched == depth:
		found = w.appendNeighbours(found, neighbours, 0)
		w.scoreWords(found[matched:])
	case !w.scorer.HasPhrases(): // no other chunk has any of the words
		found = w.appendNeighbours(found, neighbours, w.nearFrom()-engineError)
	}
	hits := make([]Hit, 0, len(found))
	for _, m := range found {
		m.Hit.points, m.Score = m.points, w.scorer.Fuse(m.points, m.Similarity+engineError)
		if m.Score >= w.req.Floor && (m.points > 0 || m.Similarity+engineError >= w.nearFrom()) {
			hits = append(hits, m.Hit)
		}
	}
	slices.SortFunc(hits, func(a, b Hit) int { return compareHits(&a, &b) })
	return hits
}

// bestExact reads the similarities of hits whose scores are bounds, until so many of the best are certain.
func (w wordSearch) bestExact(bounds []Hit, limit int) []Hit {
	w.shard.source.Prefetch(bounds[:min(len(bounds), limit+limit/2)])
	best, vector := make([]Hit, 0, limit+1), make([]float32, len(w.req.Vector))
	for _, bound := range bounds {
		if len(best) == limit && bound.Score < best[limit-1].Score {
			break
		}
		h := Hit{Key: bound.Key, Chunk: bound.Chunk}
		if w.shard.source.Vector(h.Key, h.Chunk, vector) { // it may have no vector
			h.Similarity = dot(vector, w.req.Vector)
		}
		h.Score = w.scorer.Fuse(bound.points, h.Similarity)
		if h.Score >= w.req.Floor && (bound.points > 0 || h.Similarity >= w.nearFrom()) {
			at, _ := slices.BinarySearchFunc(best, h, func(a, b Hit) int { return compareHits(&a, &b) })
			best = slices.Insert(best, at, h)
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
