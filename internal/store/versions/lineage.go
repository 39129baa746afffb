package versions

import "math"

// A Stretch is some versions of one id. Last is the highest number if it has the id's present version.
type Stretch struct {
	ID          string
	First, Last uint64
}

// Lineage returns all of an id's versions, and then those of other ids that its documents had before and after.
// It takes the links that a purge does, for each document that has had the id.
func (t *Tracer) Lineage(id string) []Stretch {
	all := []Stretch{{id, 0, math.MaxUint64}}
	forward, backward := t.w.newWalk(), t.w.newWalk()
	own := forward.of(id)
	forward.addFeedMoves(id, true)
	for _, l := range forward.waysFrom(id) {
		forward.follow(l, true)
	}
	backward.addGivers(place{id: id, first: 1, last: own.Number})
	for _, p := range append(backward.backward(), forward.onward()...) {
		if p.isPresent() {
			p.last = math.MaxUint64
		}
		if p.id != id && !p.isPending() {
			all = append(all, Stretch{p.id, p.first, p.last})
		}
	}
	return all
}
