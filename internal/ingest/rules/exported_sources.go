package rules

import (
	"slices"
	"strings"
	"unique"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/validate"
)

// An export says which sources have each row. The store gives it to them, and notes the load that spoke for them: see keys.Relays.

// sourcesColumn has those, joined by spaces. Exports of format 1 lack it, and all their rows are their load's.
const sourcesColumn = "exported_from"

// ExportedSources returns a stored rule's cell in that column. It is empty for a row that says itself whose it is.
func (s *State) ExportedSources(row Rule) string {
	stored, ok := s.Get(row)
	switch {
	case !ok || row.isRevocation() || row.Relation.isEnd() || row.Source != "" || row.IsHold():
		return ""
	case row.Relation == Parent && row.Value == 0 && (stored.from(keys.ByHand) || stored.from(keys.ExportedHand)):
		return ""
	}
	sources := stored.sources()
	for i := range sources {
		if sources[i] == keys.Kept || validate.RowSources(sources[i:i+1]) != nil { // no feed may lift what the store itself has made
			sources[i] = keys.ByHand
		}
	}
	if row.Relation == Level && row.Restricts() { // nor a level, beneath which lower ones may lie that no listing has
		sources = append(sources, keys.ByHand)
	}
	slices.Sort(sources)
	return strings.Join(slices.Compact(sources), " ")
}

// sourcesIn returns a row's cell in sourcesColumn.
func (t *table) sourcesIn(cells []string) string {
	if t.sources < 0 || t.sources >= len(cells) {
		return ""
	}
	return cells[t.sources]
}

func (s *Set) addSources(r Rule, cell string) {
	if cell == "" {
		return
	}
	s.beginExported()
	s.exported.sources[r.slot()] = unique.Make(cell).Value()
}

func (s *Set) namesSources() bool { return s.exported != nil && len(s.exported.sources) > 0 }

// sourcesOf gives an end those of its grant. One that has others has a row of its own too: see AsRows.
func (s *Set) sourcesOf(r Rule) string {
	if !s.namesSources() {
		return ""
	}
	if r.Relation.isEnd() {
		r = r.grant()
	}
	return s.exported.sources[r.slot()]
}

func (s *State) setSources(place int, stated string) {
	sources, relays := keys.SplitRelays(stated)
	if s.rules[place].Source = unique.Make(sources).Value(); relays == nil {
		return
	}
	if s.relayed == nil {
		s.relayed = map[int]string{}
	}
	s.relayed[place] = unique.Make(stated).Value()
}

// showTo gives each relayed rule the sources that the store will find when a source loads some files.
func (s *State) showTo(source string, files *Set) {
	for place, stated := range s.relayed {
		r := &s.rules[place]
		sources, relays := keys.SplitRelays(stated)
		if _, isWanted := files.Get(*r); files.isExport() || !isWanted && !r.Restricts() {
			sources = strings.Join(relays.ReclaimedBy(source, strings.Split(sources, ",")), ",")
		}
		r.Source = unique.Make(sources).Value()
	}
}

// isClaimed reports whether a stored rule already has the sources that a step would give it.
func (s *State) isClaimed(step Step, source string) bool {
	place, _, _ := s.find(step.slot())
	now, relays := s.rules[place], keys.Relays(nil)
	if stated, ok := s.relayed[place]; ok {
		now.Source, relays = keys.SplitRelays(stated)
	}
	wanted := strings.Fields(step.ExportedFrom)
	if len(wanted) == 0 {
		return now.from(source) && relays[source] == ""
	}
	isStale := func(other string) bool {
		return (other == source || relays[other] == source) && !slices.Contains(wanted, other)
	}
	return !slices.ContainsFunc(wanted, func(other string) bool { return !now.from(other) }) && !slices.ContainsFunc(now.sources(), isStale)
}
