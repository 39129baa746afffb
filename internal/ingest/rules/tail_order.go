package rules

import (
	"slices"
	"time"

	"larkmoor.example/picket/internal/ingest/age"
)

// An export whose order has changed keeps its old end elsewhere, so a cut takes other rows, and nothing shows it.
// A second file in the same new order may be cut in the same way, so it shows no more than the first. Only one in yet another
// order bears the first out. Otherwise the doubt lasts as that of a lost end does.

// An Omission is the restrictions that such an export would lift by lacking them.
type Omission struct {
	// Rows is their digest, and Files that of the files' rows and ends.
	Rows  string `json:"rows"`
	Files string `json:"files"`
	// Since is when the export took its present order. Release 0.2.0 didn't record it.
	Since time.Time `json:"since,omitzero"`
}

// omission is zero unless the wanted files would lift restrictions, and may have lost those rows to a cut that doesn't show.
func (d *Diff) omission(note Note, ends []Tail, now time.Time) Omission {
	var rows digest
	for _, s := range d.Steps {
		if s.Missing && d.lifts(s) {
			rows.add(s.Rule)
		}
	}
	files := d.wanted.digest
	for _, end := range d.wanted.ends {
		files.add(end.last)
	}
	last, next := note.Omitted, Omission{Rows: rows.String(), Files: files.String(), Since: now}
	isCutEarlier := last.Rows != "" && slices.ContainsFunc(ends, d.hasLost)
	switch {
	case rows == 0:
	case next.Files == last.Files || isCutEarlier || d.endsAsBefore(ends):
		if !last.Since.IsZero() {
			next.Since = last.Since
		}
		if last.Rows != "" && now.Sub(next.Since) < age.Memory {
			return next
		}
	case next.Rows != last.Rows:
		return next
	}
	return Omission{}
}

// endsAsBefore reports whether each file, but for new rows, ends in what is left of one of the earlier ends.
func (d *Diff) endsAsBefore(ends []Tail) bool {
	wasLast := map[slot]bool{}
	for _, t := range ends {
		for _, r := range slices.Backward(t.Rows) {
			if _, stays := d.wanted.Get(r); stays {
				wasLast[r.slot()] = true
				break
			}
		}
	}
	return !slices.ContainsFunc(d.wanted.ends, func(end fileEnd) bool {
		for _, r := range slices.Backward(end.tail) {
			now, stored := d.current.Get(r)
			if _, waiting := d.current.wish(r, d.source); waiting || stored && now.from(d.source) {
				return !wasLast[r.slot()]
			}
		}
		return false
	})
}
