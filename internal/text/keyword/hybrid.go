package keyword

import (
	"bytes"
	"math"
	"slices"
)

// Hybrid search adds two measures, each of which is about 1 for a perfect answer: the cosine similarity, and the
// points as a share of those of a chunk of the mean length that has each term once. Unlike a fusion of ranks, the sum
// doesn't depend on which other chunks were found, so a forbidden one can't move it, and shards' lists can be merged.

// identifierLikeness discounts the similarity where a query is an identifier, since to a model all codes look alike.
const identifierLikeness = 0.2

// rounding is more than the error of Fuse's arithmetic.
const rounding = 1e-6

// besideVector is the emphasis of a short query, by its number of words. Repeats and a title can double what a word earns, which
// is more than any similarity makes up. Over many words that evens out, but with few it would bury the chunk that has them
// and is nearest. journal/the-nearest-chunk-with-the-word.md has the measurements.
var besideVector = [1 + mostAdjacent]float32{1.0 / 32, 1.0 / 32, 1.0 / 4, 1.0 / 2, 1.0 / 2}

// emphasisOf takes the number of terms other than stop words. A code keeps its emphasis, which puts its own document first.
func (s *Scorer) emphasisOf(telling int) float32 {
	if !s.BesideVector || !s.short || slices.ContainsFunc(s.Terms, func(t QueryTerm) bool { return t.code }) {
		return 1
	}
	return besideVector[telling]
}

// likenessOf returns a term's part of Scorer.likeness, given its worth.
func (s *Scorer) likenessOf(t QueryTerm, w *worth) float32 {
	once := (w.whole + w.text/(1+float32(s.emphasis*saturation))) / fullPoints
	if t.code {
		return float32(once * identifierLikeness)
	}
	return float32(once)
}

// Fuse returns the hybrid score of a chunk, from 0 to 1.
func (s *Scorer) Fuse(points Points, similarity float32) float32 {
	return (points.Score() + float32(s.likeness*min(max(similarity, 0), 1))) / (1 + s.likeness)
}

// AboveWordless returns a hybrid score that no chunk reaches without points.
func (s *Scorer) AboveWordless() float32 { return s.Fuse(0, 1) + 2*rounding }

// PointsToReach returns the most points that every chunk has whose hybrid score is at least the given one, and whose
// similarity is at most the given one.
func (s *Scorer) PointsToReach(score, similarity float32) Points {
	return PointsFor(score*(1+s.likeness) - s.likeness*min(max(similarity, 0), 1) - rounding)
}

// SimilarityToReach returns a similarity that every chunk has whose hybrid score is at least the given one, and that
// has no points.
func (s *Scorer) SimilarityToReach(score float32) float32 {
	if needed := score*(1+s.likeness) - rounding; needed > 0 {
		return needed / s.likeness
	}
	return -1
}

// SimilarityToReachAtBest is SimilarityToReach for a chunk that has every term as often as can be.
func (s *Scorer) SimilarityToReachAtBest(score float32) float32 {
	var most Points
	for term := range s.Terms {
		most += s.AtMost(term, Postings-1, 0)
	}
	return s.SimilarityToReach(score - s.Fuse(most, 0) - rounding)
}

// HasWordInText reports whether a chunk's text has one of the words as it was typed, given its wording and its postings.
func (s *Scorer) HasWordInText(w Wording, postingOf func(Term) Posting) bool {
	text := w[bytes.IndexByte(w, 0)+1:]
	for i := range s.Terms {
		t := &s.Terms[i]
		if form := (typedForm{word: t.typed.word}); form != (typedForm{}) && form.lacksIn(text) > 0 {
			continue
		}
		if postingOf(t.Term) > inTitle {
			return true
		}
	}
	return false
}

// HasWordInTextOf is HasWordInText for a reader's chunk, which Score has just found to match.
func (s *Scorer) HasWordInTextOf(r *Reader) bool {
	return s.HasWordInText(r.AppendWording(nil), func(term Term) Posting { return r.postings[s.find(term)] })
}

// MinSimilarity is the similarity from which a chunk matches by its vector alone, unless the request says otherwise.
// Unrelated vectors are about 1/√dimensions apart from zero, and unrelated texts stay under 0.35 with most models.
func MinSimilarity(dimensions int) float32 {
	return float32(min(max(5/math.Sqrt(float64(dimensions)), 0.35), 0.9))
}
