package rules

import (
	"maps"
	"slices"

	"larkmoor.example/picket/internal/schema/keys"
)

// A revocation stores no rule, and an end may outlast its grant. An export has a row for each all the same, or the next
// sync of the cluster that imports it would let their subjects back in.

// revoked is the Value of a viewer, membership or parent that stands for its own revocation. It is never among a Set's rules.
const revoked = 2

// revokedSuffix ends the relation of such a row.
const revokedSuffix = "_revoked"

// higherLevelRevoked is the relation of a row for a clearance that a person has lowered.
const higherLevelRevoked = "higher_level" + revokedSuffix

func (r Rule) isRevocation() bool {
	return r.AtMost || (r.Relation == Viewer || r.Relation == Member || r.Relation == Parent) && r.Value == revoked
}

// Revocations returns the sorted rows for the standing revocations. With a source, it has those that hold back a row of that one.
func (s *State) Revocations(source string) (rows []Rule) {
	for _, r := range s.revoked.Sorted() {
		if _, isHeldBack := s.wish(r, source); s.isRevoked(r) && (source == "" || isHeldBack) {
			r.Value = revoked
			rows = append(rows, r)
		}
	}
	for _, user := range slices.Sorted(maps.Keys(s.lowered)) {
		r := Rule{Object: user, Relation: Level, AtMost: true}
		if _, isHeldBack := s.wish(r, source); source == "" || isHeldBack {
			left, _ := s.Get(r)
			r.Value = left.Value
			rows = append(rows, r)
		}
	}
	return append(rows, s.unfilings(source)...)
}

func (s *State) isRevoked(grant Rule) bool {
	if now, _ := s.Get(grant); grant.AtMost { // to pin a lower one first would hold back the file's own row
		return now.Value <= grant.Value
	}
	_, isPinned := s.revoked.Get(grant)
	return isPinned && !s.Has(grant) && !grant.IsHold()
}

// revocationOf returns the step that revokes a grant as a person does, so that it stands against every feed.
func revocationOf(grant Rule) Step { return Step{Rule: grant.withSource(keys.ByHand), Remove: true} }

// wantRevocations makes those of the files that the store lacks. They come first, and so hold back a row that contradicts them.
func (d *Diff) wantRevocations() {
	d.revoked = map[slot]bool{}
	d.Steps = slices.DeleteFunc(append(d.wanted.revocationSteps(), d.wanted.loweringSteps()...), func(s Step) bool {
		return d.current.isRevoked(s.Rule) && (s.AtMost || !d.endsAgreement(s.Rule))
	})
	for _, r := range d.wanted.revocations {
		if d.revoked[r.slot()] = true; r.Relation == Parent {
			d.wantUnfiled(r)
		}
	}
}

// onlyPins reports whether a step revokes a viewer that neither the store nor the files have. It closes nothing, so it
// can follow the parents. Ahead of them, it would make a first parent pass for a move from under a revocation.
func (d *Diff) onlyPins(s Step) bool {
	if s.Relation != Viewer || !s.Remove || !d.revoked[s.slot()] {
		return false
	}
	_, isWanted := d.wanted.Get(s.Rule)
	return !isWanted && !d.current.Has(s.Rule)
}

func (s *Set) revocationSteps() (steps []Step) {
	for _, r := range s.revocations {
		if !r.AtMost && r.Relation != Parent {
			r.Value = 0
			steps = append(steps, revocationOf(r))
		}
	}
	return steps
}

// loweringSteps must also come last, since the file's row for what is left of a clearance would pass for its source's agreement.
func (s *Set) loweringSteps() (steps []Step) {
	for _, r := range s.revocations {
		if r.AtMost {
			steps = append(steps, Step{Rule: r.withSource(keys.ByHand), pin: s.pinOf(r)})
		}
	}
	return steps
}

// lastLowerings leaves out those of clearances that are pinned lower still. They would take the file's row off the list of what is held back.
func (d *Diff) lastLowerings() []Step {
	return slices.DeleteFunc(d.wanted.loweringSteps(), func(s Step) bool {
		now, _ := d.current.Get(s.Rule)
		return d.current.lowered[s.Object] && now.Value < s.Value
	})
}

// Rows counts the rules and the revocations.
func (s *Set) Rows() int { return s.Len() + len(s.revocations) }
