package rules

import (
	"cmp"
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"
	"unicode"

	"larkmoor.example/picket/internal/ingest/age"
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
	// Own has the last two rows that no other file had, if those aren't the last of Rows.
	Own []Rule `json:"own,omitempty"`
	// Terminated says that the last line had a line end.
	Terminated bool `json:"terminated,omitempty"`
}

// witnesses returns the pairs of last rows whose absence shows a cut. Another file may make up for all but a file's own.
func witnesses(tails []Tail) (pairs []Tail) {
	for _, t := range tails {
		pairs = append(pairs, Tail{File: t.File, Rows: lastRows(t.Rows, 2)})
		if len(t.Own) > 0 {
			pairs = append(pairs, Tail{File: t.File, Rows: t.Own})
		}
	}
	return pairs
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
	return d.wanted.lacks(t, 2) || stored && now.from(d.source) && (now.Relation == Parent || now.Restricts() && (now.shared() || d.mayLift(now)))
}

// MayBeCut reports whether the wanted files lack the end of an earlier one. Their missing rows
// still close access, but they don't show that the source agrees with a revocation.
func (d *Diff) MayBeCut(note Note, now time.Time) bool {
	ends := note.latestEnds(d, now)
	return d.mayLiftByCut() || now.Before(note.BlindUntil) || slices.ContainsFunc(slices.Concat(ends, note.Lost), d.hasLost) ||
		d.omission(note, ends, now).Rows != "" || d.endsPinsAtOnce()
}

// WithTails returns the note with the ends of a sync's files. whole is the operator's word that no end is lost.
// An end that is lost is looked for as long as a replaced file is, in case the cut is repeated.
func (n Note) WithTails(d *Diff, whole bool, now time.Time) Note {
	n.Dropped = n.recentlyDropped(now)
	earlier, ends := slices.Clone(n.Lost), n.latestEnds(d, now)
	for _, t := range ends {
		t.Written = now
		earlier = append(earlier, t)
	}
	n.Imported, n.Omitted = nil, d.omission(n, ends, now)
	n.Lost = slices.DeleteFunc(earlier, func(t Tail) bool { return whole || !d.hasLost(t) || now.Sub(t.Written) >= age.Memory })
	if whole {
		n.BlindUntil, n.Omitted, n.Dropped = time.Time{}, Omission{}, nil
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
	size, rows, own := 0, mostLostAtTheEnd+1, s.ownEnds()
	for i, end := range s.ends {
		if i == long {
			rows = 2
		}
		t := Tail{File: filepath.Base(end.file), Rows: lastRows(end.tail, rows), Terminated: !end.unterminated}
		if !slices.Equal(own[end.file], lastRows(t.Rows, 2)) {
			t.Own = own[end.file]
		}
		encoded, _ := json.Marshal(t) // it has only strings and numbers
		if size += len(encoded); size > mostTailBytes {
			return tails, false
		}
		tails = append(tails, t)
	}
	return tails, true
}

// ownEnds returns, by file, the last two rows that no other has. It is empty if no files share a row.
func (s *Set) ownEnds() map[string][]Rule {
	if len(s.shared) == 0 {
		return nil
	}
	own := map[string][]Rule{}
	for place, at := range slices.Backward(s.from) {
		if r := s.rules[place]; len(own[at.File]) < 2 && !s.shared[r.slot()] && !r.Relation.isEnd() {
			own[at.File] = slices.Insert(own[at.File], 0, r)
		}
	}
	return own
}

// hasFileOf reports whether a tail's file may be among the set's, and wasn't left out of the command. Names may have dates.
func (s *Set) hasFileOf(t Tail, filesBefore int) bool {
	return len(s.ends) >= filesBefore || slices.ContainsFunc(s.ends, t.isNamedLike)
}

func (t Tail) isNamedLike(end fileEnd) bool {
	undated := func(name string) string { return strings.Join(strings.FieldsFunc(name, unicode.IsDigit), "") }
	return undated(filepath.Base(end.file)) == undated(t.File)
}

// LostEnd returns an error if a wanted file lacks more of the last rows that it had than one night explains.
func (n Note) LostEnd(wanted *Set) error {
	for _, t := range n.Last {
		if n.isLost(t, wanted) {
			return fmt.Errorf("%s seems to be cut short: it lacks all of the last %d rows that it had, through %q",
				t.File, len(t.Rows), t.Rows[len(t.Rows)-1])
		}
	}
	return nil
}

// AcceptingEnds returns a note whose LostEnd passes the wanted files. The ends that they lack still put a sync in doubt.
func (n Note) AcceptingEnds(wanted *Set) Note {
	n.Last = slices.Clone(n.Last)
	for i, t := range n.Last {
		if n.isLost(t, wanted) {
			n.Last[i].Rows = lastRows(t.Rows, 2)
		}
	}
	return n
}

func (n Note) isLost(t Tail, wanted *Set) bool {
	names := map[string]bool{}
	for _, r := range t.Rows {
		names[cmp.Or(r.Subject, r.Object)] = true
	}
	return len(names) >= leastCutNames && wanted.lacks(t, mostLostAtTheEnd+1) && wanted.hasFileOf(t, len(n.Last))
}
