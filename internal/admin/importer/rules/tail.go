package rules

import (
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"larkmoor.example/picket/internal/admin/importer/age"
)

const (
	// These bound a note's size.
	mostFiles, mostLostTails = 8, 32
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

// MayBeCut reports whether the set lacks the end of an earlier file. Its missing rows still
// close access, but they don't show that the source agrees with a revocation.
func (n Note) MayBeCut(wanted *Set) bool {
	return slices.ContainsFunc(slices.Concat(n.Last, n.Lost), func(t Tail) bool { return wanted.lacks(t, 2) })
}

func (n Note) lastOf(end fileEnd) (Tail, bool) {
	for _, t := range n.Last {
		if t.File == filepath.Base(end.file) {
			return t, true
		}
	}
	return Tail{}, false
}

// WithTails returns the note with the ends of a sync's files. whole is the operator's word that no end is lost.
// An end that is lost is looked for as long as a replaced file is, in case the cut is repeated.
func (n Note) WithTails(wanted *Set, whole bool, now time.Time) Note {
	earlier := slices.Clone(n.Lost)
	for _, t := range n.Last {
		earlier = append(earlier, Tail{File: t.File, Written: now, Rows: lastRows(t.Rows, 2)})
	}
	n.Last, n.Lost = nil, nil
	for _, end := range wanted.ends[:min(len(wanted.ends), mostFiles)] {
		rows := lastRows(end.tail, mostLostAtTheEnd+1)
		n.Last = append(n.Last, Tail{File: filepath.Base(end.file), Rows: rows, Terminated: !end.unterminated})
	}
	for _, t := range earlier {
		if !whole && wanted.lacks(t, 2) && now.Sub(t.Written) < age.Memory && len(n.Lost) < mostLostTails {
			n.Lost = append(n.Lost, t)
		}
	}
	return n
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
		sameFile := func(end fileEnd) bool { return filepath.Base(end.file) == t.File }
		if len(names) >= leastCutNames && wanted.lacks(t, mostLostAtTheEnd+1) && slices.ContainsFunc(wanted.ends, sameFile) {
			return fmt.Errorf("%s seems to be cut short: it lacks all of the last %d rows that it had, through %q",
				t.File, len(t.Rows), t.Rows[len(t.Rows)-1])
		}
	}
	return nil
}
