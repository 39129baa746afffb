package check

import (
	"math"
	"slices"

	"larkmoor.example/picket/internal/text/keyword"
)

// This file judges the place that the first page of a hybrid search keeps for the nearest chunk whose text has one of the words.

func (k *ranking) keepsPlace() bool {
	return k.isHybrid() && len(k.results) > 1 && len(k.pages.earlier) == 0
}

// judgeKeptPlace objects to a full first page that lacks that chunk. It reports whether the last result may be there for no other reason.
func (k *ranking) judgeKeptPlace(fitting []*keyword.Scorer, visible []chunk) (isLastKept bool) {
	scorer, nearest := fitting[0], math.Inf(-1)
	for _, c := range visible {
		if cosine, hasWord := k.nearness(scorer, c.version, c.position); hasWord && k.indexed.sees(c.document, c.version, c.position) {
			nearest = max(nearest, cosine-2*scoreError)
		}
	}
	isShown := math.IsInf(nearest, -1) || k.bestHoldsItsPlace(scorer, nearest)
	for _, r := range k.results {
		v := k.versions.at(r.GetDocumentId(), k.event.Point.Versions).version
		cosine, hasWord := k.nearness(scorer, v, int(r.GetChunk()))
		isLastKept = hasWord && cosine >= nearest
		isShown = isShown || isLastKept
	}
	if !slices.ContainsFunc(fitting, func(s *keyword.Scorer) bool { return !s.BesideVector }) { // the last release keeps no place
		k.expect(BestMatches, k.event, isShown, "%q for %s lacks a chunk with a word whose cosine is over %f",
			k.req.GetText(), k.req.GetUser(), nearest)
	}
	return isLastKept
}

// bestHoldsItsPlace reports whether that chunk may be in the first result's document, which max_per_document allows no other.
// The visible chunks, of which nearest is the best, lack those of all such full documents.
func (k *ranking) bestHoldsItsPlace(scorer *keyword.Scorer, nearest float64) bool {
	if k.req.GetMaxPerDocument() != 1 {
		return false
	}
	inFirst := math.Inf(-1)
	for i, r := range k.results {
		d := k.versions.byID[r.GetDocumentId()]
		state := d.states.at(k.event.Point.Versions)
		for position := range state.version.Chunks {
			cosine, hasWord := k.nearness(scorer, state.version, position)
			switch {
			case !hasWord || state.withdrawn(position):
			case i == 0:
				inFirst = max(inFirst, cosine)
			case k.indexed.sees(d, state.version, position):
				nearest = max(nearest, cosine-2*scoreError)
			}
		}
	}
	return inFirst >= nearest
}

func (k *ranking) nearness(scorer *keyword.Scorer, v *version, position int) (cosine float64, hasWord bool) {
	k.reader.Read(v.GetTitle(), v.Chunks[position].GetText())
	_, matches := scorer.Score(k.reader)
	return v.cosine(position, k.req.GetVector(), length(k.req.GetVector())), matches && scorer.HasWordInTextOf(k.reader)
}
