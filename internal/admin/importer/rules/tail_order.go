package rules

import "slices"

// An export whose order has changed keeps its old end elsewhere, so a cut takes other rows, and nothing shows it.
// It agrees to a revocation only with the second file that lacks the row.

// An Omission is the pinned rows that such an export was the first to lack.
type Omission struct {
	// Rows is their digest, and Files that of the files' rows and ends.
	Rows  string `json:"rows"`
	Files string `json:"files"`
}

// omission is zero unless the wanted files lack pinned rows, and need another sync to bear them out.
func (d *Diff) omission(note Note, ends []Tail) Omission {
	var rows digest
	for _, wish := range d.current.Wishes {
		if _, wanted := d.wanted.Get(wish.Rule); wish.Source == d.source && !wanted && d.isRevoked(wish) {
			rows.add(wish.Rule)
		}
	}
	files := d.wanted.digest
	for _, end := range d.wanted.ends {
		files.add(end.last)
	}
	now := Omission{Rows: rows.String(), Files: files.String()}
	if rows == 0 || now.Files != note.Omitted.Files && (now.Rows == note.Omitted.Rows || d.endsAsBefore(ends)) {
		return Omission{}
	}
	return now
}

// isRevoked leaves out a parent that is only reserved, since each sync in doubt reserves those that it lacks.
func (d *Diff) isRevoked(wish Wish) bool {
	return !wish.Restricts() && (wish.Relation != Parent || wish.Reason != 0 || d.current.parentOf(wish.Object) != "")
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
