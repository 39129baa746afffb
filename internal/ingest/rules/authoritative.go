package rules

import "slices"

// Authoritative returns the diff of a source that owns its rules, and so lifts the restrictions that it alone has.
func (d *Diff) Authoritative() *Diff {
	owned := *d
	owned.authoritative = true
	lifted, _ := split(d.settled, func(s Step) bool {
		// A source that drops a timed row doesn't mean that another's grant should now last for good.
		grant, stored := d.current.Get(s.grant())
		return !owned.HoldsBack(s) && (!d.outlastsGrant(s.Rule) || !stored || grant.Source == d.source)
	})
	owned.Steps = slices.Concat(d.Steps, lifted)
	return &owned
}

// mayLift reports whether a stored restriction follows the files both ways. A suspension never does: an export may well
// leave out a leaver whose grants are another source's.
func (d *Diff) mayLift(stored Rule) bool {
	return d.authoritative && stored.Restricts() && stored.Relation != Suspended && stored.Source == d.source
}

// lifts reports whether a step opens access only because the load is authoritative.
func (d *Diff) lifts(s Step) bool {
	if !d.authoritative || !s.Missing && s.Relation != Level {
		return false
	}
	now, _ := d.current.Get(s.Rule)
	return d.mayLift(now) && !d.closes(s) && !d.outlastsGrant(now)
}

// outlastsGrant reports whether a rule is the end of a grant that the files lack too.
func (d *Diff) outlastsGrant(r Rule) bool {
	if !r.Relation.isEnd() {
		return false
	}
	_, wanted := d.wanted.Get(r.grant())
	return !wanted
}

// SilentAboutEnds returns a file that has no column until, though it has a grant whose end would be lifted, or else "".
// An export that has lost the column hasn't said that its contractors stay for good.
func (d *Diff) SilentAboutEnds() string {
	for _, s := range d.Steps {
		if !s.Relation.isEnd() || !d.lifts(s) {
			continue
		}
		place, _, _ := d.wanted.find(s.grant().slot())
		file := d.wanted.from[place].File
		if !slices.ContainsFunc(d.wanted.ends, func(end fileEnd) bool { return end.file == file && end.hasUntil }) {
			return file
		}
	}
	return ""
}

// mayLiftByCut reports whether a file may end in the middle of a row, while something would be lifted.
func (d *Diff) mayLiftByCut() bool {
	return slices.ContainsFunc(d.wanted.ends, func(end fileEnd) bool { return end.unterminated }) && slices.ContainsFunc(d.Steps, d.lifts)
}
