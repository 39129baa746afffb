package rules

import (
	"slices"
	"strings"

	"larkmoor.example/picket/internal/schema/keys"
)

// A Plan is a Diff in an order that may be cut into writes, or cut off, anywhere.
//
// During Close, nobody sees a stored document that the current rules forbid.
// From the end of Close on, nobody sees one that the wanted rules forbid. So
// between the two lists, and only there, both sides allow all that can be seen:
// that is where a stored document may be replaced. New documents come after Open.
type Plan struct{ Close, Open []Step }

// Steps returns both lists in order, for a load that has nothing to do between them.
func (p Plan) Steps() []Step { return slices.Concat(p.Close, p.Open) }

// Most steps can only close access, or only open it. Two kinds can do both, and
// for the time that they take they are covered by holds: temporary walls.
//
//   - A membership brings walls as well as grants. The member is held, by a wall
//     beside each wall that the group leads to. Leaving then only closes, and
//     joining only opens.
//   - A move changes a whole chain. What moves is walled off from everyone who
//     has a grant above or below it.
//
// Holds are ordinary rules under a name that depends only on the wanted set or its Series, so
// a run that was cut off leaves them shut, and its repeat or the next edition finds and lifts them.
const holdPrefix = keys.HoldPrefix

func holdNameFor(wanted *Set) string { return holdPrefix + digestOf(wanted.rules).String() }

// holdOf returns the hold that a rule is part of, or "".
func holdOf(r Rule) string {
	switch {
	case r.Relation == Member && strings.HasPrefix(r.Object, holdPrefix):
		return r.Object
	case r.Relation == Blocked && strings.HasPrefix(r.Subject, holdPrefix) && !r.from(keys.Kept):
		return r.Subject
	}
	return ""
}

// Plan orders the steps. stored lists the documents that have content, as "doc:id".
func (d *Diff) Plan(stored []string) Plan {
	var closing, leaving, moves, pins, joining, opening []Step
	for _, s := range d.Steps {
		switch {
		case s.Relation == Parent:
			moves = push(moves, s)
		case s.Relation == Member && (s.Remove || s.isWallsOnly()):
			leaving = push(leaving, s)
		case s.Relation == Member:
			joining = push(joining, s)
		case d.onlyPins(s):
			pins = push(pins, s)
		case d.closes(s):
			closing = push(closing, s)
		default:
			opening = push(opening, s)
		}
	}
	for _, s := range d.claims { // a claim adds its rule, if somebody has removed that meanwhile
		if s.Restricts() || s.Remove || s.isWallsOnly() {
			closing = push(closing, s)
		} else {
			opening = push(opening, s)
		}
	}
	holds := &Set{}
	occupied := reach(stored, d.both(Parent, func(r Rule) (string, string) { return r.Object, r.Subject }))
	d.holdMembers(holds, slices.Concat(leaving, joining), occupied)
	d.holdMoves(holds, moves, occupied)
	var hold, lift []Step
	for r := range holds.All() {
		hold, lift = append(hold, Step{Rule: r}), append(lift, Step{Rule: r, Remove: true})
	}
	var phases phaser
	firstPlaces, departures := d.announce(moves)
	for _, s := range slices.Concat(firstPlaces, departures) {
		lift = append(lift, Step{Rule: s.Rule, Remove: true})
	}
	// A departure has the load's ends and revocations, and the viewers and members that the load only lacks.
	lacking, closing := split(closing, func(s Step) bool { return s.Missing && len(departures) > 0 })
	closeSteps := [][]Step{phases.of(firstPlaces), phases.of(closing), phases.of(departures), phases.of(lacking), hold, leaving}
	for _, sameDepth := range d.byDepth(moves) {
		closeSteps = append(closeSteps, phases.of(sameDepth))
	}
	closeSteps = append(closeSteps, phases.of(append(pins, d.wanted.endClaims(&d.current.Set)...)))
	resumptions, opening := splitResumptions(opening)
	return Plan{
		Close: slices.Concat(closeSteps...),
		Open:  slices.Concat(phases.of(joining), phases.of(opening), d.unfiledRows, d.lastLowerings(), phases.of(resumptions), lift, d.stale),
	}
}

// A phaser numbers the lists whose steps are safe in any order.
type phaser uint16

func (p *phaser) of(steps []Step) []Step {
	*p++
	for i := range steps {
		steps[i].phase = uint16(*p)
	}
	return steps
}

// Unordered returns how many of the first steps may be written in any order.
func Unordered(steps []Step) int {
	n := 0
	for n < len(steps) && steps[n].phase != 0 && steps[n].phase == steps[0].phase {
		n++
	}
	return n
}

// closes tells the direction of a step that is neither a membership nor a move.
func (d *Diff) closes(s Step) bool {
	rises := !s.Remove
	if now, _ := d.current.Get(s.Rule); s.Relation == Level && s.Value < now.Value || now.Until != 0 && s.Until > now.Until {
		rises = false
	}
	grants := s.Relation == Viewer || s.Relation == Level && strings.HasPrefix(s.Object, "user:")
	return rises != grants
}

// holdMembers leaves out walls with no stored document beneath them.
func (d *Diff) holdMembers(holds *Set, memberships []Step, occupied map[string]bool) {
	walls := d.both(Blocked, func(r Rule) (string, string) { return r.Subject, r.Object })
	var walled []string
	for subject, objects := range walls {
		if walls[subject] = slices.DeleteFunc(objects, func(o string) bool { return !occupied[o] }); len(walls[subject]) > 0 {
			walled = append(walled, subject)
		}
	}
	if len(walled) == 0 {
		return
	}
	leadsToWall := reach(walled, d.both(Member, func(r Rule) (string, string) { return r.Object, r.Subject }))
	group := d.holdName + "-members"
	var changed []string
	for _, s := range memberships {
		if leadsToWall[s.Object] {
			holds.Put(Rule{Object: group, Relation: Member, Subject: s.Subject})
			changed = append(changed, s.Object)
		}
	}
	reached := reach(changed, d.both(Member, func(r Rule) (string, string) { return r.Subject, r.Object }))
	slices.Sort(walled)
	for _, subject := range walled {
		if reached[subject] {
			for _, object := range walls[subject] {
				holds.Put(Rule{Object: object, Relation: Blocked, Subject: group})
			}
		}
	}
}

// holdMoves leaves out what moves with no stored document beneath it.
func (d *Diff) holdMoves(holds *Set, moves []Step, occupied map[string]bool) {
	var moving []string
	for _, s := range moves {
		if occupied[s.Object] {
			moving = append(moving, s.Object)
		}
	}
	grantees, group := d.grantees(moving), d.holdName+"-moves"
	// The store judges a move again when its wall comes down, so one without members still serves a revocation.
	if len(grantees) == 0 && d.current.revoked.Len() == 0 {
		return
	}
	for _, object := range moving {
		holds.Put(Rule{Object: object, Relation: Blocked, Subject: group})
	}
	for _, subject := range grantees {
		holds.Put(Rule{Object: group, Relation: Member, Subject: subject})
	}
}

// grantees lists, with repeats, the subjects of the current grants that lie above or
// below what moves, before or after. No grant is added until the moves are over.
func (d *Diff) grantees(moving []string) (subjects []string) {
	if len(moving) == 0 {
		return nil
	}
	above := reach(moving, d.both(Parent, func(r Rule) (string, string) { return r.Object, r.Subject }))
	below := reach(moving, d.both(Parent, func(r Rule) (string, string) { return r.Subject, r.Object }))
	for r := range d.current.All() {
		if r.Relation == Viewer && (above[r.Object] || below[r.Object]) {
			subjects = append(subjects, r.Subject)
		}
	}
	return append(subjects, d.UnlistedViewers...)
}

// FiledIn lists the documents and folders whose present parents pass a test.
func (d *Diff) FiledIn(isParent func(folder string) bool) (objects []string) {
	for r := range d.current.All() {
		if r.Relation == Parent && isParent(r.Subject) {
			objects = append(objects, r.Object)
		}
	}
	return objects
}

// both returns the graph of one relation in the current and wanted rules together.
func (d *Diff) both(relation Relation, edge func(Rule) (from, to string)) map[string][]string {
	graph := map[string][]string{}
	add := func(r Rule) {
		if r.Relation == relation {
			from, to := edge(r)
			graph[from] = append(graph[from], to)
		}
	}
	for r := range d.current.All() {
		add(r)
	}
	for _, s := range d.Steps {
		if !s.Remove {
			add(s.Rule)
		}
	}
	return graph
}

// reach returns the starting points and all that the graph leads to from them.
func reach(start []string, graph map[string][]string) map[string]bool {
	reached := make(map[string]bool, len(start))
	for queue := slices.Clone(start); len(queue) > 0; {
		name := queue[len(queue)-1]
		queue = queue[:len(queue)-1]
		if !reached[name] {
			reached[name] = true
			queue = append(queue, graph[name]...)
		}
	}
	return reached
}
