package shard

import (
	"math"
	"slices"
)

// engineError bounds how far the engine's similarities are from the exact ones.
const engineError = 0.03

// searchFused returns the best by hybrid score. Like vector search, it may miss a chunk, but the score of one that it
// returns is exact.
//
// The engine's error depends on the other rows of the segment, so exact similarities are read from content. That is
// mostly on the disk in a large shard, and few of a shard's hits win. So at first such a shard reads only the hits that
// will bring their text and one more, and gives a ceiling for the rest.
//
// A bound can't tell whether its chunk is a match at all, nor which of a document's chunks are the best. So under a cap,
// or once a hit that it has read is no match, it reads until every hit is certain.
func (w wordSearch) searchFused() (hits []Hit, ceiling float32) {
	limit, likely := int(w.req.Limit), int(w.req.Passages)+1
	first, capped := w.req.Floor <= 0 && !w.isStale() && w.req.Passages > 0, w.req.Selection.GetMaxPerDocument() > 0
	if !first || capped || likely >= limit || w.shard.Stats().Rows < w.shard.tuning.costlyRows {
		return w.capPerDocument(w.bestFused), 0
	}
	bounds := w.boundFused(limit)
	read := min(CountWithKin(bounds, likely), limit)
	if hits = w.bestExact(bounds[:read], read); len(hits) < read {
		return w.bestExact(bounds, limit), 0
	}
	if read < len(bounds) || read == limit {
		ceiling = bounds[min(read, len(bounds)-1)].Score
	}
	return hits, ceiling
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

// nearFrom returns the similarity from which a chunk needs none of the words.
func (w wordSearch) nearFrom() float32 {
	if w.scorer.HasPhrases() { // then no vector makes up for the words
		return float32(math.Inf(1))
	}
	return w.req.Keywords.MinSimilarity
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
		if h.Score >= w.floor && (bound.points > 0 || h.Similarity >= w.nearFrom()) {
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
