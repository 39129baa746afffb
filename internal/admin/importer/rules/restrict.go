package rules

import (
	"slices"
	"strings"
)

// restricting returns the groups whose members are under some wall, and the
// folders whose contents are under some wall or level, by the rules of any of the sets.
func restricting(sets ...*Set) map[string]bool {
	var start []string
	for _, set := range sets {
		for r := range set.All() {
			if r.Relation == Blocked && !r.IsHold() {
				start = append(start, r.Subject, r.Object)
			} else if r.Relation == Level && r.Restricts() && !r.isDefault() {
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

func (d *Diff) restrictions(mayEnter bool) []Step {
	var granted []string
	for r := range d.current.All() {
		if r.Relation == Viewer {
			granted = append(granted, r.Object, r.Subject)
		}
	}
	memberGrants := reach(granted, d.both(Member, func(r Rule) (string, string) { return r.Object, r.Subject }))
	folderGrants := reach(granted, d.both(Parent, func(r Rule) (string, string) { return r.Subject, r.Object }))
	restricts := restricting(&d.current.Set, d.wanted)

	viewers := d.lastingViewers()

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
		case restricts[place] && (s.Relation == Member || !d.current.isInside(place, name)):
			pairs = append(pairs, s, Step{Rule: s.Rule, Remove: true, Missing: true})
		case d.losesViewers(now, s, viewers):
			steps = push(steps, Step{Rule: now.withSource(s.Source), Remove: true, Missing: true})
		}
	}
	steps = append(steps, d.closingClaims()...)
	if len(steps)%2 == 1 && len(pairs) > 0 {
		steps = append(steps, steps[len(steps)-1])
	}
	return append(steps, pairs...)
}

// lastingViewers returns each folder's viewers once all the steps are taken.
func (d *Diff) lastingViewers() map[string][]string {
	removed := map[slot]bool{}
	for _, s := range d.Steps {
		if s.Relation == Viewer && s.Remove {
			removed[s.slot()] = true
		}
	}
	return d.both(Viewer, func(r Rule) (string, string) {
		if removed[r.slot()] || !strings.HasPrefix(r.Object, "folder:") {
			return "", ""
		}
		return r.Object, r.Subject
	})
}

// losesViewers reports whether a step is a move, and the stored parent gives a viewer that the wanted one doesn't.
func (d *Diff) losesViewers(now Rule, wanted Step, viewers map[string][]string) bool {
	if now.Relation != Parent || now.isWallsOnly() || d.HoldsBack(wanted) {
		return false
	}
	var chain []string
	for folder := wanted.Subject; folder != "" && !wanted.isWallsOnly(); folder = d.wanted.grantingParentOver(d.final, folder) {
		chain = append(chain, folder)
	}
	for left := now.Subject; left != "" && !slices.Contains(chain, left); left = d.current.grantingParentOver(&d.current.Set, left) {
		for _, viewer := range viewers[left] {
			if !slices.ContainsFunc(chain, func(folder string) bool { return slices.Contains(viewers[folder], viewer) }) {
				return true
			}
		}
	}
	return false
}

// grantingParentOver is parentOver, or "" if that parent passes on only its walls.
func (s *Set) grantingParentOver(base *Set, object string) string {
	link := Rule{Object: object, Relation: Parent}
	r, _ := s.Get(link)
	if r.Subject == "" {
		r, _ = base.Get(link)
	}
	if r.isWallsOnly() {
		return ""
	}
	return r.Subject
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
