package verify

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
)

const (
	// maxAcknowledgments bounds memory. Past it every other one is dropped, which only makes the check coarser.
	maxAcknowledgments = 2 << 20
	// An acknowledgment is anchored within anchorDelay. One that seems older than that, beside the anchors before
	// it, was held up or is from after all the clocks were set back, and is not used.
	anchorDelay = 3 * time.Second
)

// acknowledgments says by when, on the stores' clocks, the gateways had acknowledged which revisions.
type acknowledgments struct {
	tokens []token.Token
	newest int64
	// floors has, for each chain by its beginning, how far the anchors before its first had got. Only clocks that were
	// set back can date its acknowledgments earlier.
	floors map[int64]int64
}

// add takes in an anchor. They come in the order of their writing.
func (a *acknowledgments) add(anchor *wire.Anchor) {
	if a.floors == nil {
		a.floors = map[int64]int64{}
	}
	if _, known := a.floors[anchor.Began]; !known {
		a.floors[anchor.Began] = a.newest
	}
	for _, moment := range anchor.Acknowledged {
		if moment.Time >= max(a.newest-anchorDelay.Microseconds(), a.floors[anchor.Began]) {
			a.tokens = append(a.tokens, trail.Token(moment))
		}
		a.newest = max(a.newest, moment.Time)
	}
	a.newest = max(a.newest, anchor.Newest)
	if len(a.tokens) >= maxAcknowledgments {
		for i := range len(a.tokens) / 2 {
			a.tokens[i] = a.tokens[2*i+1]
		}
		a.tokens = a.tokens[:len(a.tokens)/2]
	}
}

// finish leaves each token with the highest revisions, in the stores' present histories, up to its time.
func (a *acknowledgments) finish(stores [2]*history) {
	slices.SortFunc(a.tokens, func(x, y token.Token) int { return cmp.Compare(x.Time, y.Time) })
	var highest token.Pair
	for i, t := range a.tokens {
		for _, of := range token.Stores {
			if at := t.Pair[of]; at.History == stores[of].log.History && at.Revision > highest[of].Revision {
				highest[of] = at
			}
		}
		a.tokens[i].Pair = highest
	}
}

// before returns the revisions that had been acknowledged before a time.
func (a *acknowledgments) before(micros int64) token.Pair {
	if n := sort.Search(len(a.tokens), func(i int) bool { return a.tokens[i].Time >= micros }); n > 0 {
		return a.tokens[n-1].Pair
	}
	return token.Pair{}
}
