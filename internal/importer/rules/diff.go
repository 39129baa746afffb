package rules

import (
	"slices"
	"strings"
)

// A Mode says what becomes of rules that the wanted set doesn't mention.
type Mode bool

// The modes of import and of sync.
const (
	Keep Mode = false
	Drop Mode = true
)

// A Diff is the way from the current rules to the wanted ones.
type Diff struct {
	// Steps, applied as one write, give the wanted state. Only Plan orders them safely.
	Steps []Step

	current *Set
	// stale takes away the holds that interrupted runs left behind.
	stale []Step
	// foreignHolds counts those that stay, because their import is still to be finished.
	foreignHolds int
	holdName     string
}

// Compare works out what must change. It fails if the result would have a folder cycle.
func Compare(current, wanted *Set, mode Mode) (*Diff, error) {
	base := current
	if mode == Drop {
		base = &Set{}
	}
	if err := wanted.CheckFolders(base); err != nil {
		return nil, err
	}
	d := &Diff{current: current, holdName: holdNameFor(wanted)}
	for r := range wanted.All() {
		switch now, ok := current.Get(r); {
		case ok && r.isDefault():
			d.Steps = push(d.Steps, Step{Rule: now, Remove: true})
		case !r.isDefault() && now != r:
			d.Steps = push(d.Steps, Step{Rule: r})
		}
	}
	for r := range current.All() {
		if _, ok := wanted.Get(r); ok {
			continue
		}
		switch hold := holdOf(r); {
		case hold != "" && (mode == Drop || strings.HasPrefix(hold, d.holdName)):
			d.stale = append(d.stale, Step{Rule: r, Remove: true})
		case hold != "":
			d.foreignHolds++
		case mode == Drop:
			d.Steps = push(d.Steps, Step{Rule: r, Remove: true})
		}
	}
	return d, nil
}

// Removals counts the steps that take a rule away.
func (d *Diff) Removals() (n int) {
	for _, s := range d.Steps {
		if s.Remove {
			n++
		}
	}
	return n
}

// Unfinished reports whether the holds of another, interrupted run will stay.
func (d *Diff) Unfinished() bool { return d.foreignHolds > 0 }

// AtOnce returns all the steps for a single write, in which no order can be seen.
func (d *Diff) AtOnce() []Step {
	var moves, rest []Step
	for _, s := range d.Steps {
		if s.Relation == Parent {
			moves = append(moves, s)
		} else {
			rest = append(rest, s)
		}
	}
	return slices.Concat(d.withoutCycles(moves), rest, d.stale)
}

// withoutCycles takes every moving folder out of its parent first. From then on
// the tree is always a part of the wanted one, which has no cycle.
func (d *Diff) withoutCycles(moves []Step) []Step {
	var detach []Step
	for _, s := range moves {
		if now, ok := d.current.Get(s.Rule); ok && strings.HasPrefix(s.Object, "folder:") {
			detach = append(detach, Step{Rule: now, Remove: true})
		}
	}
	return append(detach, slices.DeleteFunc(slices.Clone(moves), func(s Step) bool {
		return s.Remove && strings.HasPrefix(s.Object, "folder:")
	})...)
}
