package rules

import (
	"slices"
	"strings"
)

// restricting returns the groups whose members are under some wall, and the
// folders whose contents are under some wall, level, required group or "inherit false", by the rules of any of the sets.
func restricting(sets ...*Set) map[string]bool {
	var start []string
	for _, set := range sets {
		for r := range set.All() {
			if r.Relation == Blocked && !r.IsHold() {
				start = append(start, r.Subject, r.Object)
			} else if r.Relation == Level && r.Restricts() && !r.isDefault() || r.Relation == Requires || r.Relation == Inherit {
				start = append(start, r.Object)
			}
		}
	}
	if len(start) == 0 {
		return map[string]bool{}
	}
	inside := map[string][]string{}
	for _, set := range sets {
		for r := range set.All() {
			if r.Relation == Member && strings.HasPrefix(r.Subject, "group:") {
				inside[r.Object] = append(inside[r.Object], r.Subject)
			} else if r.Relation == Parent && strings.HasPrefix(r.Object, "folder:") {
				inside[r.Subject] = append(inside[r.Subject], r.Object)
			}
		}
	}
	return reach(start, inside)
}

// Restrictions returns the steps that can only take access away, for a load that must grant nothing.
//
// The store keeps the walls and level of what leaves a group or folder, so leaving only closes. So does
// joining and leaving again in one write, which gives the walls and not the grants. Those pairs come
// last, after the walls that they are to bring, and from an even place, so that no write parts them.
// Of any other move that takes readers away, only the leaving is done.
func (d *Diff) Restrictions() []Step { return d.restrictions(true) }

// Closings is Restrictions for stale files. It puts nothing into a group or folder, not even into one that
// has no grants yet: that would open access once the place got one.
func (d *Diff) Closings() []Step { return d.restrictions(false) }

// StatedClosings is Closings without the steps that rest on a row's absence or, if the files are cut, on a row that has no line end.
func (d *Diff) StatedClosings(areCut bool) []Step {
	stated := *d
	_, stated.Steps = split(d.Steps, func(s Step) bool { return s.Missing || areCut && d.wanted.endsMidRowIn(s.Rule) })
	stated.claims = nil
	return stated.Closings()
}

// Early returns the closing steps that can go ahead of the others without changing what they all end in.
// Moves can't: what leaves a place keeps its walls, even those that its new place is about to have.
func (d *Diff) Early() []Step {
	restricts, early := restricting(&d.current.Set, d.wanted), *d
	// Joining a walled group changes which walls are kept on leaving a folder, and if groups move, on leaving a group too.
	var anyJoins, groupsMove bool
	for _, s := range d.Steps {
		if s.Relation == Member && restricts[s.Object] {
			anyJoins, groupsMove = anyJoins || !s.Remove, groupsMove || strings.HasPrefix(s.Subject, "group:")
		}
	}
	_, early.Steps = split(d.Steps, func(s Step) bool {
		_, place := s.entering()
		return anyJoins && restricts[place] && (s.Relation == Parent || groupsMove) || d.onlyPins(s)
	})
	_, early.claims = split(d.claims, Step.Restricts) // those stand already
	return early.Closings()
}

func (d *Diff) restrictions(mayEnter bool) []Step {
	var granted []string
	for r := range d.current.All() {
		if r.Relation == Viewer {
			granted = append(granted, r.Object, r.Subject)
		}
		if r.Relation == Requires { // so joining the group opens access
			granted = append(granted, r.Subject)
		}
	}
	memberGrants := reach(granted, d.both(Member, func(r Rule) (string, string) { return r.Object, r.Subject }))
	folderGrants := reach(granted, d.both(Parent, func(r Rule) (string, string) { return r.Subject, r.Object }))
	restricts := restricting(&d.current.Set, d.wanted)

	viewers, parents := d.lasting()

	var pairs, steps []Step
	moves, rest := splitMoves(d.Steps)
	for _, s := range slices.Concat(rest, slices.Concat(d.byDepth(moves)...)) {
		name, place := s.entering()
		now, placed := d.current.Get(s.Rule)
		switch {
		case name == "":
			if d.closes(s) {
				steps = push(steps, s)
			}
		case s.Remove, s.isWallsOnly() && now.Subject == s.Subject:
			steps = push(steps, s)
		case !mayEnter && s.Relation == Parent, now.isWallsOnly() && now.Subject == s.Subject:
		case mayEnter && s.Relation == Member && restricts[place] && !memberGrants[place],
			s.Relation == Parent && placed && !folderGrants[place] && strings.HasPrefix(name, "doc:"):
			steps = push(steps, s)
		case restricts[place]:
			steps = append(steps, d.makeWay(name, place)...)
			pairs = append(pairs, visit(s)...)
		case d.losesViewers(now, s, viewers, parents):
			steps = push(steps, Step{Rule: now.withSource(s.Source), Remove: true, Missing: true})
		}
	}
	steps = append(steps, d.closingClaims()...)
	if len(steps)%2 == 1 && len(pairs) > 0 {
		steps = append(steps, steps[len(steps)-1])
	}
	return append(steps, pairs...)
}

// FolderVisits returns the pairs among Restrictions that enter a folder and leave it, a list for each depth from the top.
// A folder that visits may get its walls only as the write ends, so the others have to come again. With no such folder, it is empty.
func (d *Diff) FolderVisits() (visits [][]Step) {
	var entries []Step
	for pair := range slices.Chunk(d.Restrictions(), 2) {
		if len(pair) == 2 && pair[0].Relation == Parent && pair[0].Rule == pair[1].Rule && !pair[0].Remove && pair[1].Remove {
			entries = append(entries, pair[0])
		}
	}
	folders, documents := split(entries, func(s Step) bool { return strings.HasPrefix(s.Object, "folder:") })
	if len(folders) == 0 || len(entries) == 1 {
		return nil
	}
	for _, sameDepth := range append(d.byDepth(folders), documents) {
		var pairs []Step
		for _, s := range sameDepth {
			pairs = append(pairs, visit(s)...)
		}
		visits = append(visits, pairs)
	}
	return visits
}

func visit(entry Step) []Step { return []Step{entry, {Rule: entry.Rule, Remove: true, Missing: true}} }

// Units groups closing steps so that each group can be written without the others: a visit's two steps stay together.
func Units(steps []Step) (units [][]Step) {
	for len(steps) > 0 {
		size := 1
		if len(steps) > 1 && slices.Equal(steps[:2], visit(steps[0])) && !steps[0].Remove {
			size = 2
		}
		units, steps = append(units, steps[:size]), steps[size:]
	}
	return units
}

// Leaving returns the half of a move that takes the object out of its present folder. It reports false for any other step.
func (d *Diff) Leaving(move Step) (Step, bool) {
	now, placed := d.current.Get(move.Rule)
	return Step{Rule: now.withSource(move.Source), Remove: true, Missing: true}, placed && move.Relation == Parent && !move.Remove
}

// lasting returns the stored rules of folders that grant, and that no step ends. A row that is yet to be stored
// counts for nothing, since only the store knows whether it would be held back. Each viewer has the time up to which it reads.
func (d *Diff) lasting() (viewers map[string]map[string]int64, parents map[string]string) {
	ending := map[slot]bool{}
	for _, s := range d.Steps {
		if strings.HasPrefix(s.Object, "folder:") {
			ending[s.slot()] = s.isWallsOnly() || !d.HoldsBack(s)
		}
	}
	viewers, parents = map[string]map[string]int64{}, map[string]string{}
	for r := range d.current.All() {
		switch {
		case !strings.HasPrefix(r.Object, "folder:") || ending[r.slot()]:
		case r.Relation == Viewer:
			if viewers[r.Object] == nil {
				viewers[r.Object] = map[string]int64{}
			}
			viewers[r.Object][r.Subject] = min(d.current.until(r), d.wanted.until(r))
		case r.Relation == Parent && !r.isWallsOnly():
			parents[r.Object] = r.Subject
		}
	}
	return viewers, parents
}

// losesViewers reports whether a step is a move, and the stored parent gives a viewer that the wanted one may not, or for longer.
func (d *Diff) losesViewers(now Rule, wanted Step, viewers map[string]map[string]int64, parents map[string]string) bool {
	if now.Relation != Parent || d.HoldsBack(wanted) {
		return false
	}
	var chain []string
	for folder := wanted.Subject; folder != "" && !wanted.isWallsOnly(); folder = parents[folder] {
		chain = append(chain, folder)
	}
	for now.Subject != "" && !now.isWallsOnly() && !slices.Contains(chain, now.Subject) {
		for viewer, until := range viewers[now.Subject] {
			if !slices.ContainsFunc(chain, func(folder string) bool { return viewers[folder][viewer] >= until }) {
				return true
			}
		}
		now, _ = d.current.Get(Rule{Object: now.Subject, Relation: Parent})
	}
	return false
}

// makeWay is for a folder that is to enter one below it. The folders between them that move too leave first.
func (d *Diff) makeWay(folder, place string) (steps []Step) {
	if !d.current.isInside(place, folder) {
		return nil
	}
	for ; place != folder; place = d.current.parentOf(place) {
		now, _ := d.current.Get(Rule{Object: place, Relation: Parent})
		if row, wanted := d.wanted.Get(now); wanted && row.Subject != now.Subject {
			steps = append(steps, Step{Rule: now.withSource(row.Source), Remove: true, Missing: true})
		}
	}
	return steps
}

// closingClaims joins the source in others' restrictions, and takes it out of their grants, which then end at their word.
func (d *Diff) closingClaims() []Step {
	return slices.DeleteFunc(slices.Clone(d.claims), func(s Step) bool {
		if s.Restricts() {
			return s.Removes()
		}
		now, _ := d.current.Get(s.Rule)
		return !s.Missing || !now.from(d.source)
	})
}

// isInside reports whether a folder is the other one, or lies below it.
func (s *Set) isInside(folder, other string) bool {
	for ; folder != ""; folder = s.parentOf(folder) {
		if folder == other {
			return true
		}
	}
	return false
}
