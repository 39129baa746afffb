package rules

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"
	"unicode"

	"larkmoor.example/picket/internal/admin/importer/age"
)

const (
	// These bound a note's size. While it lacks an end for want of room, every sync may be cut.
	mostTailBytes, mostLostTails = 96 << 10, 32
	fewLongTails                 = 8
	// leastCutNames is how many different people or things a lost end must be about, to be no honest leaver's.
	leastCutNames = 6
)

// A Tail is the last rows of a file.
type Tail struct {
	File string `json:"file"`
	// Written is when the end was lost, if it has been.
	Written time.Time `json:"written,omitzero"`
	Rows    []Rule    `json:"rows"`
	// Terminated says that the last line had a line end.
	Terminated bool `json:"terminated,omitempty"`
}

// lacks reports whether the set has none of a tail's last n rows.
func (s *Set) lacks(t Tail, n int) bool {
	return len(t.Rows) >= n && !slices.ContainsFunc(lastRows(t.Rows, n), func(r Rule) bool {
		_, has := s.Get(r)
		return has
	})
}

// hasLost reports whether the wanted files lack a tail's end. One last row may be an honest
// leaver's, so it counts only where the source would give up a claim by lacking it.
func (d *Diff) hasLost(t Tail) bool {
	if !d.wanted.lacks(t, 1) {
		return false
	}
	last := t.Rows[len(t.Rows)-1]
	now, stored := d.current.Get(last)
	wish, waiting := d.current.wish(last, d.source)
	return d.wanted.lacks(t, 2) || waiting && !wish.Restricts() ||
		stored && now.from(d.source) && (now.Relation == Parent || now.Restricts() && now.shared())
}

// MayBeCut reports whether the wanted files lack the end of an earlier one. Their missing rows
// still close access, but they don't show that the source agrees with a revocation.
func (d *Diff) MayBeCut(note Note, now time.Time) bool {
	return now.Before(note.BlindUntil) || slices.ContainsFunc(slices.Concat(note.Last, note.Lost), d.hasLost)
}

// WithTails returns the note with the ends of a sync's files. whole is the operator's word that no end is lost.
// An end that is lost is looked for as long as a replaced file is, in case the cut is repeated.
func (n Note) WithTails(d *Diff, whole bool, now time.Time) Note {
	earlier := slices.Clone(n.Lost)
	for _, t := range n.Last {
		earlier = append(earlier, Tail{File: t.File, Written: now, Rows: lastRows(t.Rows, 2)})
	}
	n.Lost = slices.DeleteFunc(earlier, func(t Tail) bool { return whole || !d.hasLost(t) || now.Sub(t.Written) >= age.Memory })
	if whole {
		n.BlindUntil = time.Time{}
	}
	var allFit bool
	if n.Last, allFit = d.wanted.tails(len(d.wanted.ends)); !allFit {
		n.Last, allFit = d.wanted.tails(fewLongTails)
	}
	if !allFit || len(n.Lost) > mostLostTails {
		n.Lost, n.BlindUntil = n.Lost[:min(len(n.Lost), mostLostTails)], now.Add(age.Memory)
	}
	return n
}

// tails returns the last rows of as many files as a note has room for. Some first ones get enough for LostEnd, and the rest two.
func (s *Set) tails(long int) (tails []Tail, allFit bool) {
	size, rows := 0, mostLostAtTheEnd+1
	for i, end := range s.ends {
		if i == long {
			rows = 2
		}
		t := Tail{File: filepath.Base(end.file), Rows: lastRows(end.tail, rows), Terminated: !end.unterminated}
		encoded, _ := json.Marshal(t) // it has only strings and numbers
		if size += len(encoded); size > mostTailBytes {
			return tails, false
		}
		tails = append(tails, t)
	}
	return tails, true
}

// hasFileOf reports whether a tail's file may be among the set's, and wasn't left out of the command. Names may have dates.
func (s *Set) hasFileOf(t Tail, filesBefore int) bool {
	undated := func(name string) string { return strings.Join(strings.FieldsFunc(name, unicode.IsDigit), "") }
	return len(s.ends) >= filesBefore ||
		slices.ContainsFunc(s.ends, func(end fileEnd) bool { return undated(filepath.Base(end.file)) == undated(t.File) })
}

// LostEnd returns an error if a wanted file lacks more of the last rows that it had than one night explains.
func (n Note) LostEnd(wanted *Set) error {
	for _, t := range n.Last {
		names := map[string]bool{}
		for _, r := range t.Rows {
			if r.Subject != "" {
				names[r.Subject] = true
			} else {
				names[r.Object] = true
			}
		}
		if len(names) >= leastCutNames && wanted.lacks(t, mostLostAtTheEnd+1) && wanted.hasFileOf(t, len(n.Last)) {
			return fmt.Errorf("%s seems to be cut short: it lacks all of the last %d rows that it had, through %q",
				t.File, len(t.Rows), t.Rows[len(t.Rows)-1])
		}
	}
	return nil
}
