package mirror

import (
	"slices"

	"github.com/bits-and-blooms/bitset"

	"larkmoor.example/picket/internal/consistency/access"
	"larkmoor.example/picket/internal/schema/keys"
)

// keptOutBy returns those of an audience whom some departures keep out.
func (a *audience) keptOutBy(names []string) *bitset.BitSet {
	all := bitset.New(a.size)
	for _, name := range names {
		if a.keptOut[name] == nil {
			if len(a.keptOut) >= mostCachedFolders {
				clear(a.keptOut)
			}
			a.keptOut[name] = a.judgeDeparture(name)
		}
		all.InPlaceUnion(a.keptOut[name])
	}
	return all
}

// judgeDeparture judges one by one only those whom the departure may name.
func (a *audience) judgeDeparture(name string) *bitset.BitSet {
	departure, epoch, isWhole := a.departures.resolve(name)
	keptOut := bitset.New(a.size)
	if !isWhole {
		return keptOut.Complement()
	}
	for position := range a.namedBy(departure).EachSet() {
		if a.judges[position] == nil {
			user, _ := a.user(a.names[position], a.time)
			a.judges[position] = a.newDepartureJudge(&user, a.time)
		}
		if j := a.judges[position]; a.walls.spend(len(j.principals)) {
			keptOut.SetTo(position, departure.KeepsOut(j.namedSince(epoch), j.grantees, a.time))
		}
	}
	return keptOut
}

// namedBy returns those who are, or ever were, among the principals that a departure excludes.
func (a *audience) namedBy(departure access.Departure) *bitset.BitSet {
	named := bitset.New(a.size)
	var principals []access.Principal
	for _, exclusions := range departure.Exclusions {
		for rule := range exclusions.All() {
			if rule.Principal == keys.Everyone {
				return named.Complement()
			}
			principals = append(principals, access.Principal(a.principals.find([]byte(rule.Principal))))
			principals = append(principals, a.leaversOf(rule.Principal)...)
		}
	}
	a.walls.addTo(named, slices.DeleteFunc(principals, func(p access.Principal) bool { return p == 0 })...)
	return named
}

func (a *audience) leaversOf(group string) []access.Principal {
	if a.leavers == nil {
		a.leavers = map[string][]access.Principal{}
		for i := range a.departures {
			for owner, groups := range a.departures[i].Left {
				fact, _ := keys.ParseFact(append([]byte(owner), byte(keys.Leaver)), nil) // it came from such a key
				for _, left := range groups {
					a.leavers[left.Name] = append(a.leavers[left.Name], access.Principal(a.principals.find(fact.Owner)))
				}
			}
		}
	}
	return a.leavers[group]
}
