package rules

import (
	"cmp"
	"fmt"
	"slices"

	"larkmoor.example/picket/internal/ingest/textfile"
	"larkmoor.example/picket/internal/schema/keys"
)

// restricted returns the names that must be spelt right for the rule to protect anything.
func (r Rule) restricted() []string {
	switch {
	case r.AtMost:
		return []string{r.Object}
	case r.Relation == Blocked, r.Relation == Requires, r.isRevocation(), r.Until != 0, r.isWallsOnly() && !r.mirrorsUnserved():
		return []string{r.Object, r.Subject}
	case r.Relation == Level && !r.Restricts(), r.Restricts() && !r.isDefault():
		return []string{r.Object}
	}
	return nil
}

// entering returns the name that a rule puts into a group or folder, and that group or folder.
func (r Rule) entering() (name, place string) {
	switch r.Relation {
	case Member:
		return r.Subject, r.Object
	case Parent:
		return r.Object, r.Subject
	default:
		return "", ""
	}
}

// Doubts holds the names in a set's restrictions that the files themselves don't show to be right.
type Doubts struct {
	set       *Set
	current   *State
	documents []string
	// restricts has the groups and folders that bring a restriction. Nil stands for any.
	restricts map[string]bool
	// folded has their names, folded.
	folded map[string]bool
	// mentioned has each such name, and says whether a grant, membership or parent mentions it too.
	mentioned map[string]bool
}

// Doubts looks at the restrictions that aren't stored yet, among them the rows that put something
// into a group or folder with a wall or level. If current is nil, any group or folder may have one.
// The documents, given by their ids, are beyond doubt.
//
// A full export may give a clearance to a joiner who is in no group yet. Should that be a
// misspelling, the real user's row is missing, and so their clearance ends all the same.
func (s *Set) Doubts(current *State, documents []string, mode Mode) *Doubts {
	d := &Doubts{set: s, current: cmp.Or(current, &State{}), documents: documents, mentioned: map[string]bool{}}
	if current != nil {
		d.restricts, d.folded = restricting(&current.Set, s), map[string]bool{}
		for place := range d.restricts {
			d.folded[keys.Folded(place)] = true
		}
	}
	for _, rows := range [][]Rule{s.rules, s.revocations} {
		for _, r := range rows {
			for _, name := range d.atStake(r) {
				d.mentioned[name] = false
			}
		}
	}
	if len(d.mentioned) == 0 {
		return d
	}
	for _, rows := range [][]Rule{s.rules, s.weakened} {
		for _, r := range rows {
			if !r.introduces() && (r.Relation != Level || mode != Drop || r.Restricts() || r.isDefault()) {
				continue
			}
			for _, name := range [...]string{r.Object, r.Subject} {
				if _, doubted := d.mentioned[name]; doubted {
					d.mentioned[name] = true
				}
			}
		}
	}
	for _, id := range documents {
		delete(d.mentioned, "doc:"+id)
	}
	for name := range s.vouched {
		delete(d.mentioned, name)
	}
	return d
}

func (r Rule) introduces() bool {
	return r.Relation == Viewer || (r.Relation == Member || r.Relation == Parent) && !r.isWallsOnly() || r.mirrorsUnserved()
}

// atStake returns the names that must be spelt right for a new row to protect anything.
func (d *Doubts) atStake(r Rule) []string {
	if r.isRevocation() {
		return r.restricted()
	}
	if d.current.Has(r) {
		return nil
	}
	name, place := r.entering()
	switch {
	case name == "" || !r.introduces():
		return r.restricted()
	case d.restricts == nil:
		return []string{name, place}
	case d.restricts[place]:
		return []string{name}
	case r.Source != FolderSource && d.folded[keys.Folded(place)]:
		return []string{place}
	}
	return nil
}

// Names returns the names to ask the cluster about.
func (d *Doubts) Names() []string {
	names := make([]string, 0, len(d.mentioned))
	for name := range d.mentioned {
		names = append(names, name)
	}
	slices.Sort(names)
	return names
}

// Resolve takes the names that the cluster doesn't know, each with a similar one that it does know, or "".
// It returns a problem for each row that would protect nothing, and the other rows. A name that a grant
// mentions passes, unless there is a similar one: permissions may be loaded before their documents.
func (d *Doubts) Resolve(unknown map[string]string) (problems []string, rest *Set) {
	wrongNames := d.wrongNames(unknown)
	if len(wrongNames) == 0 {
		return nil, d.set
	}
	isWrong := func(r Rule, at textfile.Position) bool {
		names := r.restricted()
		if names == nil {
			names = d.atStake(r)
		}
		wrong := slices.IndexFunc(names, func(name string) bool { return wrongNames[name] })
		if wrong >= 0 {
			problem := fmt.Sprintf("%s: %q would protect nothing, since %q is unknown", at, r, names[wrong])
			if similar := unknown[names[wrong]]; similar != "" {
				problem += "; " + keys.Suggestion(names[wrong], similar)
			}
			problems = append(problems, problem)
		}
		return wrong >= 0
	}
	wrongRows := map[int]bool{}
	for i, r := range d.set.rules {
		if isWrong(r, d.set.from[i]) {
			wrongRows[i] = true
		}
	}
	revocations := slices.DeleteFunc(slices.Clone(d.set.revocations), func(r Rule) bool { return isWrong(r, d.set.revokedAt[r.slot()]) })
	if len(problems) == 0 {
		return nil, d.set
	}
	rest = d.set.without(func(place int) bool { return wrongRows[place] })
	rest.revocations = revocations
	return problems, rest
}

// wrongNames returns those that are probably misspelt, and adds to unknown what was probably meant.
func (d *Doubts) wrongNames(unknown map[string]string) map[string]bool {
	idle := d.idleNames()
	for name := range idle {
		if _, listed := unknown[name]; !listed {
			unknown[name] = ""
		}
	}
	if len(unknown) == 0 {
		return nil
	}
	d.findSimilar(unknown)
	wrong := map[string]bool{}
	for name, similar := range unknown {
		mentioned, doubted := d.mentioned[name]
		if !d.set.vouched[name] && (similar != "" || doubted && !mentioned && !idle[name]) {
			wrong[name] = true
		}
	}
	return wrong
}

func (s *Set) vouch(r Rule) {
	if s.vouched == nil {
		s.vouched = map[string]bool{}
	}
	if r.Value != 0 {
		s.vouched[r.Object] = true
	}
}

// KnownRows returns a row for each name in some of the set's rules, or in some revocations, that an empty cluster would take
// for misspelt, such as a leaver of whom only a wall is left. With those, an export can be loaded anywhere.
func (s *Set) KnownRows(rules, revocations []Rule) (rows []Rule) {
	exported := *s
	exported.revocations = revocations
	d, unknown := exported.Doubts(&State{}, nil, Keep), map[string]string{}
	for name := range d.mentioned {
		unknown[name] = ""
	}
	wrong := d.wrongNames(unknown)
	for _, r := range slices.Concat(rules, revocations) {
		for _, name := range [...]string{r.Object, r.Subject} {
			if wrong[name] {
				delete(wrong, name)
				rows = append(rows, Rule{Object: name, Relation: known, Value: 1})
			}
		}
	}
	return rows
}

// idleNames returns the names in stored restrictions that nothing else mentions. The cluster
// knows them by those restrictions alone, which an earlier release took without a check.
func (d *Doubts) idleNames() map[string]bool {
	idle := map[string]bool{}
	for _, r := range d.set.rules {
		if names := r.restricted(); names != nil && r.Restricts() && d.current.Has(r) {
			for _, name := range names {
				idle[name] = true
			}
		}
	}
	for _, set := range []*Set{&d.current.Set, d.set} {
		for i := 0; i < len(set.rules) && len(idle) > 0; i++ {
			if r := set.rules[i]; r.introduces() {
				delete(idle, r.Object)
				delete(idle, r.Subject)
			}
		}
	}
	return idle
}

// findSimilar looks in the files for the names that the cluster had no similar one for.
func (d *Doubts) findSimilar(unknown map[string]string) {
	byFolded := map[string][]string{}
	for name, similar := range unknown {
		if similar == "" {
			byFolded[keys.Folded(name)] = append(byFolded[keys.Folded(name)], name)
		}
	}
	var folded []byte
	offer := func(known string) {
		folded = keys.AppendFolded(folded[:0], []byte(known))
		for _, name := range byFolded[string(folded)] {
			if name != known {
				unknown[name] = known
			}
		}
	}
	for _, r := range d.set.rules {
		if r.introduces() {
			offer(r.Object)
			offer(r.Subject)
		}
	}
	for _, id := range d.documents {
		offer("doc:" + id)
	}
}
