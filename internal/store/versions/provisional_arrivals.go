package versions

import (
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/provisional"
)

// joinArrivals makes one of all that differ only in their paths. A document would otherwise pass on an arrival for
// each way that leads to it, and those multiply with every document on the way.
func joinArrivals(all []arrival) (joined []arrival) {
	type identity struct {
		kind             wire.Restriction_Kind
		number           int64
		value            string
		passes, overPart bool
	}
	places := map[identity]int{}
	for _, a := range all {
		id := identity{a.Kind, a.Number, string(a.Value), a.passes, a.overPart}
		if i, seen := places[id]; seen {
			joined[i].Restriction = provisional.With(a.Restriction, provisional.Paths(joined[i].Paths).Or(a.Paths))
		} else {
			places[id], joined = len(joined), append(joined, a)
		}
	}
	return joined
}
