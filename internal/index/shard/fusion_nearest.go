package shard

import (
	"math"
	"slices"

	"larkmoor.example/picket/internal/text/keyword"
)

// A first page keeps a place for the nearest chunk that has one of the words, whatever its score. A fusion finds that on its
// way: from the similarity of the nearest so far, a row needs only one point. See journal/a-place-for-the-nearest.md.

// A match is passed over if it has the words only in other forms, or in its title or metadata. A form that no chunk has would
// have every match's wording read. So after freelyPassedOver such matches, the search looks no further than the nearest few of them.
const freelyPassedOver, fewPassedOver = 256, 8

var unreachable = float32(math.Inf(1))

// A nearestSearch is that part of a fusion.
type nearestSearch struct {
	// found is nil until there is one.
	found *Hit
	// bar is the similarity that a match must reach to be looked at. It never falls.
	bar float32
	// passedOver counts those matches, and nearestPassed has the highest of their similarities, rising.
	passedOver    int
	nearestPassed []float32
}

func (n *nearestSearch) start(isWanted bool, floor float32) {
	n.found, n.bar, n.passedOver, n.nearestPassed = nil, unreachable, 0, n.nearestPassed[:0]
	if isWanted {
		n.bar = floor
	}
}

// wants reports whether a row is worth offering.
func (n *nearestSearch) wants(points keyword.Points, similarity float32) bool {
	return points > 0 && similarity >= n.bar
}

// offer takes a match that the user may see, and that has reached the bar.
func (n *nearestSearch) offer(h Hit, hasWord bool) {
	if !hasWord {
		n.passOver(h.Similarity)
	} else if n.found == nil || h.Similarity > n.found.Similarity || compareHits(&h, n.found) < 0 {
		n.found, n.bar = &h, h.Similarity
	}
}

func (n *nearestSearch) passOver(similarity float32) {
	at, _ := slices.BinarySearch(n.nearestPassed, similarity)
	n.nearestPassed = slices.Insert(n.nearestPassed, at, similarity)
	n.nearestPassed = slices.Delete(n.nearestPassed, 0, max(0, len(n.nearestPassed)-fewPassedOver))
	if n.passedOver++; n.passedOver >= freelyPassedOver {
		n.bar = max(n.bar, n.nearestPassed[0])
	}
}

// hasWordInText reports whether the text of a row of the current part has one of the words as it was typed.
func (w wordSearch) hasWordInText(row uint32) bool {
	x := w.part.segment.words().acquire()
	defer x.Release()
	w.effort.Spend(askingEffort * len(w.scorer.Terms))
	return x.HasWordInText(w.scorer, row)
}
