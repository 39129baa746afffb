package rules

import (
	"slices"
	"time"

	"larkmoor.example/picket/internal/ingest/age"
)

// A cut can leave the very bytes of an honest file, whose sync then ends the pins of the rows that it lacks. It shows
// only afterwards, when rows that it lacked come back together. Those pins are then put back before anything is granted.

const (
	// mostDropped and droppedSample bound a note's size.
	mostDropped, droppedSample = 32, 8
)

// dropped returns a sample of the rows that the files lack, if one of them is pinned and it is not the only one.
// One row that goes and comes back is a new grant.
func (d *Diff) dropped() []Rule {
	rows := d.lackedPins()
	if len(rows) == 0 {
		return nil
	}
	rows = lastRows(rows, droppedSample/2)
	for _, s := range d.Steps {
		if s.Missing && !s.Restricts() && len(rows) < droppedSample {
			rows = append(rows, s.Rule)
		}
	}
	if len(rows) < 2 {
		return nil
	}
	return rows
}

// lackedPins returns the source's pinned rows that the files lack.
func (d *Diff) lackedPins() (rows []Rule) {
	for _, wish := range d.current.Wishes {
		if _, wanted := d.wanted.Get(wish.Rule); wish.Source == d.source && !wanted && d.isRevoked(wish) {
			rows = append(rows, wish.Rule)
		}
	}
	return rows
}

// bringsBack asks for only two of the rows, since the others may be those of that night's honest leavers.
func (d *Diff) bringsBack(dropped Tail) bool {
	back, _ := split(dropped.Rows, func(r Rule) bool {
		_, wanted := d.wanted.Get(r)
		return wanted
	})
	return len(back) >= 2
}

// withDropped is WithTails for the note's Dropped.
func (n Note) withDropped(d *Diff, whole bool, now time.Time) []Tail {
	if whole {
		return nil
	}
	areRestored := len(d.regranted()) == 0 // this sync may yet be cut off
	all := slices.DeleteFunc(slices.Clone(n.Dropped), func(t Tail) bool { return areRestored && d.bringsBack(t) || now.Sub(t.Written) >= age.Memory })
	if rows := d.dropped(); rows != nil && !d.MayBeCut(n, now) {
		all = append(all, Tail{Written: now, Rows: rows})
	}
	return all[max(0, len(all)-mostDropped):]
}

// RestorePins makes the diff begin by repeating revocations, if its files show that an earlier sync's were cut short.
func (d *Diff) RestorePins(note Note) {
	if slices.ContainsFunc(note.Dropped, d.bringsBack) {
		d.Steps = append(d.regranted(), d.Steps...)
	}
}

// regranted returns the revocations of the revoked rows that the source asks for anew.
func (d *Diff) regranted() (steps []Step) {
	for _, s := range d.Steps {
		if _, isHeldBack := d.current.wish(s.Rule, d.source); !s.Remove && !isHeldBack && d.current.isRevoked(s.Rule) {
			steps = append(steps, revocationOf(s.Rule))
		}
	}
	return steps
}
