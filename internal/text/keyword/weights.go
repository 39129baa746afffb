package keyword

import (
	"math"
	"slices"
)

// Weights is all that a score takes from other chunks than its own: their mean Length, and then a byte for the rarity
// of each of the query's terms. A term that has been cut from a long query weighs 0.
type Weights []byte

const (
	// weightScale is the steps of a weight in one unit of inverse document frequency.
	weightScale = 12
	// usualWords stands in for the mean length where no samples are drawn.
	usualWords = 100
	// KeptTerms is how many of its loose words a long query keeps.
	KeptTerms = 16
)

// Weigh returns the weights that follow from the samples of the terms that Sampled gave. Without samples, all the
// terms but stop words weigh the same.
//
// Unless it has operators, it cuts a long query to its weightiest words. It keeps phrases and identifiers besides, and the words that the
// samples lack: those cost little to search for, and if they were counted, misspellings would crowd out the rest.
func (q *Query) Weigh(samples []Sample) Weights {
	weights := Weights{byte(lengthOf(usualWords))}
	var all Sample
	if len(samples) > 0 {
		all, samples = samples[0], samples[1:]
		weights[0] = byte(lengthOf(max(1, all.words/max(1, all.Size))))
	}
	var heaviestTyped byte
	var mayGo []int // places in weights
	for _, t := range q.Terms {
		rarity, sampled := 4.0, true
		switch {
		case t.stop:
			rarity = 0
		case len(samples) > 0:
			rarity, sampled = inverseFrequency(samples[0].count(), all.count()), samples[0].Size > 0
			samples = samples[1:]
		}
		if sampled && t.loose && !t.Required && !t.identifier && !t.isSynonym() && q.Condition == nil {
			mayGo = append(mayGo, len(weights))
		}
		weights = append(weights, byte(min(max(1, math.Round(weightScale*rarity)), 255)))
		if sampled && !t.standIn && !t.stop {
			heaviestTyped = max(heaviestTyped, weights[len(weights)-1])
		}
	}
	for i := range q.Terms {
		// A correction is a guess, and often a rare word. It must not outweigh what was typed and does match.
		if q.Terms[i].standIn && heaviestTyped > 0 {
			weights[1+i] = min(weights[1+i], max(1, heaviestTyped/2))
		}
	}
	for c := range q.Condition.All() {
		// No sample has a prefix's term, so it would pass for rarer than any word.
		if i := q.find(c.Term); i >= 0 && c.Test == HasPrefix && heaviestTyped > 0 {
			weights[1+i] = heaviestTyped
		}
	}
	slices.SortStableFunc(mayGo, func(a, b int) int { return int(weights[b]) - int(weights[a]) })
	for _, at := range mayGo[min(len(mayGo), KeptTerms):] {
		weights[at] = 0
	}
	q.weighSynonyms(weights, heaviestTyped)
	return weights
}

// inverseFrequency is BM25's, in the form that is never negative.
func inverseFrequency(with, all float64) float64 {
	return math.Log((max(all, with) + 1) / (with + 0.5))
}
