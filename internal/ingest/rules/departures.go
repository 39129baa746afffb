package rules

import (
	"slices"

	"larkmoor.example/picket/internal/schema/keys"
)

// announce returns the steps by which a load of several writes says what it is about to move. The store takes the
// departures then, while the old places are whole, so the result is that of a single write. The steps for what has no
// folder yet go before the load's ends, which are no cause for those, and the others after them.
func (d *Diff) announce(moves []Step) (firstPlaces, others []Step) {
	holders := d.holdersOfExclusions()
	if len(holders) == 0 && !slices.ContainsFunc(d.current.Wishes, func(w Wish) bool { return w.Relation == Departure }) {
		return nil, nil
	}
	parents := map[string][]string{}
	for r := range d.current.All() {
		if r.Relation == Parent {
			parents[r.Object] = []string{r.Subject}
		}
	}
	for _, s := range moves { // what leaves such a folder must not be taken to have lain below its new parent
		holders = append(holders, parents[s.Object]...)
	}
	aboveHolders := reach(holders, parents)
	for _, s := range moves {
		wall := Step{Rule: Rule{Object: s.Object, Relation: Blocked, Subject: d.holdName + keys.LeavingSuffix}}
		switch from := parents[s.Object]; {
		case from == nil && aboveHolders[s.Object] && !s.Remove:
			firstPlaces = push(firstPlaces, wall)
		case from != nil && (from[0] == s.Subject) == s.Remove && !d.HoldsBack(s):
			others = push(others, wall)
		}
	}
	return firstPlaces, others
}

// holdersOfExclusions lists, with repeats, the documents and folders that have or get a revocation or an end.
func (d *Diff) holdersOfExclusions() (holders []string) {
	for _, set := range []*Set{&d.current.Set, &d.current.revoked, &d.current.unfiled} {
		for r := range set.All() {
			if r.Relation == ViewerEnd || set != &d.current.Set && r.Relation != Member {
				holders = push(holders, r.Object)
			}
		}
	}
	for _, s := range d.Steps {
		if s.Relation == ViewerEnd || s.Relation == Viewer && s.Remove && !s.Missing {
			holders = push(holders, s.Object)
		}
	}
	return holders
}
