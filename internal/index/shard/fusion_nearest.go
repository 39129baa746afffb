package shard

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/keyword"
)

// A first page keeps a place for the nearest chunk that has one of the words, whatever its score. A fusion finds that on its
// way: from the similarity of the nearest so far, a row needs only one point. See journal/a-place-for-the-nearest.md.

// A match is passed over if it has the words only in other forms, or in its title or metadata. A form that no chunk has would
// have every match's wording read. So a shard proposes no chunk if mostPassedOver such matches are nearer, in whatever order it
// meets them. A stale shard may be wrong about what the user may see, so it then names their documents, for the gateway to recheck.
const mostPassedOver = 256

var unreachable = float32(math.Inf(1))

// A nearestSearch is that part of a fusion.
type nearestSearch struct {
	// found is nil until there is one.
	found *Hit
	// bar is the similarity that a match must reach to be looked at. It never falls.
	bar float32
	// passedOver has the nearest of those matches, nearest first.
	passedOver []Hit
}

func (n *nearestSearch) start(isWanted bool, floor float32) {
	n.found, n.bar, n.passedOver = nil, unreachable, nil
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
		n.passOver(h)
	} else if n.found == nil || h.Similarity > n.found.Similarity || compareHits(&h, n.found) < 0 {
		n.found, n.bar = &h, h.Similarity
	}
}

func (n *nearestSearch) passOver(h Hit) {
	at, _ := slices.BinarySearchFunc(n.passedOver, h.Similarity, func(p Hit, similarity float32) int { return cmp.Compare(similarity, p.Similarity) })
	n.passedOver = slices.Insert(n.passedOver, at, h)
	if len(n.passedOver) < mostPassedOver {
		return
	}
	n.passedOver = n.passedOver[:mostPassedOver]
	if last := n.passedOver[mostPassedOver-1].Similarity; last > n.bar {
		n.found, n.bar = nil, last
	}
}

// charged returns the documents for which it has given up, or nil if it hasn't.
func (n *nearestSearch) charged() *wire.Listing {
	if n.found != nil || len(n.passedOver) < mostPassedOver {
		return nil
	}
	out, names := &wire.Listing{}, strings.Builder{}
	for _, h := range n.passedOver {
		if !slices.Contains(out.Contents, h.Key.ID) {
			names.WriteString(h.Key.Doc)
			out.NameEnds, out.Contents = append(out.NameEnds, uint32(names.Len())), append(out.Contents, h.Key.ID)
		}
	}
	out.Names = names.String()
	return out
}

// hasWordInText reports whether the text of a row of the current part has one of the words as it was typed.
func (w wordSearch) hasWordInText(row uint32) bool {
	x := w.part.segment.words().acquire()
	defer x.Release()
	w.effort.Spend(askingEffort * len(w.scorer.Terms))
	return x.HasWordInText(w.scorer, row)
}
