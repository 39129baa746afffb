package permissions

import (
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
)

// closesOthers reports whether a line stands for a departure of something that a confined caller may not name. The line
// names only the place that was left, and its lift opens all that has left that place.
func (s *frozenStore) closesOthers(line *picketv1.Relationship) bool {
	if s.ofOthers == nil {
		s.ofOthers = s.exclusionsOfOthers()
	}
	return slices.ContainsFunc(s.ofOthers[line.Object], func(exclusions string) bool {
		return s.layers(exclusions).Find(line.Subject) != nil
	})
}

// exclusionsOfOthers returns, by holder, the exclusions in the departures of what a confined caller may not name.
func (s *frozenStore) exclusionsOfOthers() map[string][]string {
	isOthers := func(object string) bool { return !keys.IsNamedAsOwn(s.w.own, object) }
	found := map[string][]string{}
	for _, name := range s.all() {
		departure := s.record(name).GetDeparture()
		if departure == nil || !slices.ContainsFunc(s.w.suffixes(indexKey(bearerPrefix, name, "")), isOthers) {
			continue
		}
		for _, exclusions := range departure.Exclusions {
			holder := s.rules(exclusions).GetHolder()
			found[holder] = append(found[holder], exclusions)
		}
	}
	return found
}
