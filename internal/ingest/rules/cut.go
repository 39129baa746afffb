package rules

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"larkmoor.example/picket/internal/schema/keys"
)

// mostLostAtTheEnd is how many rows may honestly vanish from the end of a file in one night.
const mostLostAtTheEnd = 10

// A fileEnd is what shows whether a file was cut short, or is stale.
type fileEnd struct {
	file    string
	written time.Time
	// digest is that of the file's rows, each counted once.
	digest digest
	// prefixes has part of what that was after each row.
	prefixes []uint32
	last     Rule
	// tail has the last rows that are no repeats, and sometimes a few more.
	tail []Rule
	// unterminated says that the last line has no line end.
	unterminated bool
	// unended is the row on that line, if it has one. Unlike last, it may be a revocation or an end.
	unended Rule
	// unreadable says that the last line is a bad row, which comes after last.
	unreadable bool
	// damaged says that any row is bad.
	damaged bool
	// openName is the name that the file ends in, if its last row can open access.
	openName string
	// hasUntil says that the file has that column.
	hasUntil bool
	// openUntil says that the file ends in a grant whose until may have been cut off.
	openUntil bool
	// openLevel says that the file ends in a document's or folder's level, which may be the start of a higher one.
	openLevel bool
	// unsorted says that some row's object sorts before that of the row above it.
	unsorted bool
}

func (e *fileEnd) add(r Rule) {
	e.unsorted = e.unsorted || r.Object < e.last.Object
	e.last = r
}

// count is for a row that the file has for the first time. A cut before a repeat of it wouldn't show.
func (e *fileEnd) count(r Rule) {
	if len(e.tail) == 8*mostLostAtTheEnd {
		e.tail = append(e.tail[:0], lastRows(e.tail, mostLostAtTheEnd)...)
	}
	e.tail = append(e.tail, r)
	e.digest.add(r)
	e.prefixes = push(e.prefixes, uint32(e.digest))
}

func lastRows(rows []Rule, n int) []Rule { return rows[max(0, len(rows)-n):] }

// endsMidRowIn reports whether a rule comes from a file's last row, and that has no line end.
func (s *Set) endsMidRowIn(r Rule) bool {
	return slices.ContainsFunc(s.ends, func(end fileEnd) bool {
		return r.slot() == end.unended.slot() || r.Relation.isEnd() && r.grant().slot() == end.unended.slot()
	})
}

// CutShort returns an error if one of the wanted files seems to have lost its end. That takes
// rows to be missing, since people and some programs end a whole file without a line end too.
func (d *Diff) CutShort(note Note) error {
	var missing []Rule
	for _, s := range d.Steps {
		if now, _ := d.current.Get(s.Rule); s.Missing && !now.from(keys.ByHand) {
			missing = append(missing, s.Rule)
		}
	}
	// A new last row is a joiner's, if the rows that came last before are still there.
	suspect := len(note.Last) == 0 || slices.ContainsFunc(note.Last, func(t Tail) bool { return d.wanted.lacks(t, 1) })
	var highest fileEnd
	for _, end := range d.wanted.ends {
		isNew, start := !d.current.Has(end.last) && !end.last.isDefault(), end.last.String()
		mayGoOn := func(r Rule) bool { return (isNew || end.unreadable) && suspect || strings.HasPrefix(r.String(), start) }
		if end.unterminated && slices.ContainsFunc(missing, mayGoOn) {
			return fmt.Errorf("%s seems to be cut short: its last line has no line end, and %d rows are missing",
				end.file, len(missing))
		}
		if end.last.Object > highest.last.Object {
			highest = end
		}
	}
	lost := 0
	for _, r := range missing {
		if r.Restricts() && !r.Relation.isEnd() && CompareRules(r, highest.last) > 0 {
			lost++
		}
	}
	if lost > mostLostAtTheEnd && highest.file != "" && !highest.unsorted {
		return fmt.Errorf("%s seems to be cut short: it is sorted, and lacks %d walls, levels or suspensions after %q",
			highest.file, lost, highest.last)
	}
	return nil
}
