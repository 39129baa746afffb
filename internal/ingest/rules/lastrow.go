package rules

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"larkmoor.example/picket/internal/schema/validate"
)

// A file that is cut inside its last name still parses, and "user:anabel" becomes "user:ana". Nothing
// shows whether it was, so a new row grants nothing if the file ends in its name.

// openName returns the name that a file ends in, if its last row can open access.
func openName(last Rule, lastCell string, text []byte) string {
	name, err := parseName(lastCell)
	mayOpen := (!last.Restricts() || last.isDefault()) && !last.isWallsOnly() && (name == last.Object || name == last.Subject)
	if err != nil || !mayOpen || !bytes.HasSuffix(text, []byte(lastCell)) {
		return ""
	}
	return name
}

// EndsInName reports whether one of the set's files ends in a name or an until, with no quote or line end to close it.
func (s *Set) EndsInName() bool {
	return slices.ContainsFunc(s.ends, func(end fileEnd) bool { return end.openName != "" || end.openUntil })
}

// WithoutCutRows leaves out the new last rows that end in a name, with a warning for each.
// One that brings walls or a level, or takes something out of its folder, still does that, as a walls-only row.
func (s *Set) WithoutCutRows(current *State) (rest *Set, warnings []string) {
	var doubted, postponed []Rule
	for _, end := range s.ends {
		if until, ok := s.postponedEnd(end.last, current); ok && end.openUntil {
			postponed = append(postponed, until)
			warnings = append(warnings, fmt.Sprintf("%s may be cut short: it has no final line end, so an until may be incomplete. "+
				"Its last row, %q, postpones nothing; end the line to load it", end.file, end.last))
		}
		now, _ := current.Get(end.last)
		lowersClearance := end.last.Relation == Level && end.last.Value < now.Value
		if end.openName == "" && !end.openUntil || current.Has(end.last) || lowersClearance {
			continue
		}
		doubted = append(doubted, end.last)
		doubt := fmt.Sprintf("%q may be the start of another name", end.openName)
		if end.openName == "" {
			doubt = "an until may be missing or incomplete"
		}
		warnings = append(warnings, fmt.Sprintf("%s may be cut short: it has no final line end, so %s. "+
			"Its last row, %q, grants nothing; end the line to load it", end.file, doubt, end.last))
	}
	if len(doubted)+len(postponed) == 0 {
		return s, nil
	}
	restricts := restricting(&current.Set, s)
	rest = s.without(func(place int) bool {
		r := s.rules[place]
		if !slices.Contains(doubted, r) {
			return slices.Contains(postponed, r)
		}
		_, entered := r.entering()
		return !restricts[entered] && (r.Relation != Parent || current.parentOf(r.Object) == "")
	})
	for _, r := range doubted {
		if place, _, stays := rest.find(r.slot()); stays {
			rest.rules[place].Value = wallsOnly
		}
	}
	rest.weakened = append(rest.weakened, doubted...)
	return rest, warnings
}

// postponedEnd returns the set's end of a grant, if that is later than the stored one.
func (s *Set) postponedEnd(grant Rule, current *State) (Rule, bool) {
	until, hasEnd := s.EndOf(grant)
	stored, _ := current.EndOf(grant)
	return until, hasEnd && stored.Until != 0 && until.Until > stored.Until
}

// isOpenLevel reports whether a file ends in a level that restricts, and that another digit would raise.
func isOpenLevel(last Rule, lastCell string, text []byte) bool {
	level, err := strconv.Atoi(strings.TrimSpace(lastCell))
	return err == nil && last.Relation == Level && last.Restricts() && level > 0 && level*10 <= validate.MaxLevel &&
		bytes.HasSuffix(text, []byte(strings.TrimSpace(lastCell)))
}

// EndsInLevel reports whether one of the set's files ends in a level that may have lost a digit.
func (s *Set) EndsInLevel() bool {
	return slices.ContainsFunc(s.ends, func(end fileEnd) bool { return end.openLevel })
}

// WithoutGrantsUnderCutLevels lets no new row grant what lies under such a level, with a warning for each file.
func (s *Set) WithoutGrantsUnderCutLevels(current *State) (rest *Set, warnings []string) {
	inside := map[string][]string{}
	for _, r := range slices.Concat(current.rules, s.rules) {
		if r.Relation == Parent {
			inside[r.Subject] = append(inside[r.Subject], r.Object)
		}
	}
	rest = s
	for _, end := range s.ends {
		if !end.openLevel {
			continue
		}
		under := reach([]string{end.last.Object}, inside)
		opens := func(r Rule) bool {
			return under[r.Object] && (r.Relation == Viewer || r.Relation == Parent) && !r.isWallsOnly() && !current.Has(r)
		}
		if current.Has(end.last) && !slices.ContainsFunc(rest.rules, opens) {
			continue
		}
		warnings = append(warnings, fmt.Sprintf("%s may be cut short: it has no final line end, so the level in its last row, %q, "+
			"may be the start of a higher one. No new row grants %s; end the line to load them", end.file, end.last, end.last.Object))
		whole := rest
		rest = whole.without(func(place int) bool { return whole.rules[place].Relation == Viewer && opens(whole.rules[place]) })
		for _, r := range whole.rules {
			if !opens(r) {
				continue
			}
			if place, _, stays := rest.find(r.slot()); stays {
				rest.rules[place].Value = wallsOnly
			}
			rest.weakened = append(rest.weakened, r)
		}
	}
	return rest, warnings
}
