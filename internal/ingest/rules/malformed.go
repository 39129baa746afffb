package rules

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"

	"larkmoor.example/picket/internal/ingest/age"
	"larkmoor.example/picket/internal/ingest/textfile"
)

// One bad row must not keep a leaver's access alive. So a load reads on past it, and applies what the other rows close.
// It grants nothing, since the bad row may be the wall that a grant needs.

// mostLostToDamage is how many rules a sync may remove while as many of its rows can't be read.
const mostLostToDamage = 10

// A badRow is one that can't be read, or that contradicts another.
type badRow struct {
	err error
	// cells has what stands in the columns object, relation and subject.
	cells [3]string
	// hasEnded says that the row could be read, and may no longer be in force.
	hasEnded bool
}

// ReadExport is ReadCSV, but leaves out the bad rows, which Malformed then names.
func (s *Set) ReadExport(file string, r io.Reader, ignored []string) error {
	return s.read(file, r, ignored, func(bad badRow) error {
		s.malformed = push(s.malformed, bad)
		return nil
	})
}

// Malformed says what is wrong with each row that ReadExport has left out.
func (s *Set) Malformed() (problems []string) {
	for _, bad := range s.malformed {
		problems = push(problems, bad.err.Error())
	}
	return problems
}

// IsEmpty reports whether the files have no row, not even a bad one.
func (s *Set) IsEmpty() bool { return s.Rows()+len(s.malformed) == 0 }

func (t *table) badRow(err error, cells []string) badRow {
	bad := badRow{err: err, hasEnded: errors.As(err, new(endedError))}
	if bad.hasEnded {
		return bad
	}
	for i, column := range t.columns {
		if column < len(cells) {
			bad.cells[i] = strings.TrimSpace(cells[column])
		}
	}
	return bad
}

// WithMended returns the set with what its bad rows may safely be taken for: a suspension that their three columns
// state, and the source's stored rules of which they are damaged copies. Those would otherwise count as missing.
func (s *Set) WithMended(current *State, source string) *Set {
	if len(s.malformed) == 0 {
		return s
	}
	mended := s.without(func(int) bool { return false })
	for _, bad := range s.malformed {
		object, relation, last := bad.cells[0], bad.cells[1], bad.cells[2]
		if r, err := parseRule(object, relation, last); err == nil {
			if now, _ := current.Get(r); r.Relation == Suspended && !r.isDefault() || now.same(r) && now.from(source) {
				mended.mend(r)
			}
			continue
		}
		for _, meant := range relationNames[:known] {
			r, err := parseRule(object, meant, last)
			mayBeWall := r.Relation == Viewer && strings.HasPrefix(r.Subject, "user:")
			if now, _ := current.Get(r); err == nil && now.same(r) && now.from(source) && !mayBeWall {
				mended.mend(r)
			}
		}
	}
	return mended
}

// mend adds a rule that stands in no file. Where its slot is taken, the stricter of the two stays.
func (s *Set) mend(r Rule) {
	place := s.Put(r)
	if place == len(s.from) {
		s.from = push(s.from, textfile.Position{})
	}
	s.keepStricter(place, r)
}

func (s *Set) keepStricter(place int, r Rule) {
	earlier, isClearance := s.rules[place], r.Relation == Level && !r.Restricts()
	endsSooner := r.Until != 0 && (earlier.Until == 0 || r.Until < earlier.Until)
	if r.Subject == earlier.Subject && r.Value != earlier.Value && (r.Value < earlier.Value) == isClearance || endsSooner {
		s.rules[place] = r
	}
}

// IsGarbledCopy reports whether the set has the rows of the source's last sync, except that a bad row stands for each
// one that it lacks. Then it is no news, and that sync's files aren't stale when they come again.
func (s *Set) IsGarbledCopy(own []Rule, note Note) bool {
	if len(s.malformed) == 0 {
		return false
	}
	unmatched := map[[3]string]int{}
	for _, bad := range s.malformed {
		unmatched[likeness(bad.cells)]++
	}
	mended, ends := s.digest, &Set{}
	for _, r := range own {
		if r.Relation.isEnd() {
			ends.Put(r)
		}
	}
	for _, r := range own {
		if _, has := s.Get(r); has || r.Relation.isEnd() {
			continue
		}
		like := likeness([3]string{r.Object, r.middleColumn(), r.lastColumn()})
		if unmatched[like] > 0 && !slices.Contains(like[:], "") {
			unmatched[like]--
			mended.add(r)
			if end, ok := ends.EndOf(r); ok {
				mended.add(end)
			}
		}
	}
	return slices.Contains(note.WithStored(own).Whole, age.Digest(mended.String()))
}

// likeness is what is left of a row after common damage: a name's lost type, a wrong encoding or a misspelt relation.
// A row that has lost a name is like none, since it could be a newcomer's while a leaver's is missing.
func likeness(cells [3]string) [3]string {
	for i, cell := range cells {
		if _, id, typed := strings.Cut(cell, ":"); typed {
			cell = id
		}
		cells[i] = strings.Map(func(r rune) rune {
			if r > unicode.MaxASCII || !unicode.IsLetter(r) && !unicode.IsDigit(r) {
				return -1
			}
			return unicode.ToLower(r)
		}, cell)
		if cells[i] == "" { // a name in another script
			cells[i] = cell
		}
	}
	cells[1] = cells[1][:min(1, len(cells[1]))]
	return cells
}

// WithoutFolderMoves is for rows that would put a folder inside itself. Any of the cycle's may be the bad one.
func (s *Set) WithoutFolderMoves(current *State, source string) *Set {
	isMove := func(r Rule) bool {
		return r.Relation == Parent && strings.HasPrefix(r.Object, "folder:") && !current.Has(r)
	}
	rest := s.without(func(place int) bool { return isMove(s.rules[place]) })
	for _, r := range s.rules {
		if now, stored := current.Get(r); isMove(r) && stored && now.from(source) {
			rest.mend(now.withSource(""))
		}
	}
	return rest
}

// Damaged returns an error if so many of the wanted rows can't be read that they may be the ones that seem to have left.
func (d *Diff) Damaged() error {
	bad, removals := 0, len(d.Removals())
	for _, row := range d.wanted.malformed {
		if !row.hasEnded {
			bad++
		}
	}
	if min(bad, removals) > min(mostLostToDamage, d.wanted.Len()) {
		return fmt.Errorf("the export seems to be damaged: %d rows can't be read, and %d are missing", bad, removals)
	}
	return nil
}
