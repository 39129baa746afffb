package inverted

import (
	"context"
	"math/bits"
	"slices"
	"time"
	"unsafe"

	"larkmoor.example/picket/internal/index/nearest"
	"larkmoor.example/picket/internal/index/segfile"
	"larkmoor.example/picket/internal/keyword"
)

// A row's wording is erased at once. Its postings lie all over the file, so finding them takes a pass over the entries.
// Until that is worth its cost, the file notes which rows are unwanted, and a restart doesn't forget them.

// A RowSet is a bitmap of rows. The nil set is empty.
type RowSet []byte

// Has reports whether the set holds a row.
func (s RowSet) Has(row uint32) bool { return s != nil && s[row/8]>>(row%8)&1 != 0 }

// Count returns how many rows the set holds.
func (s RowSet) Count() (rows int) {
	for _, eight := range s {
		rows += bits.OnesCount8(eight)
	}
	return rows
}

// Runs lists the set.
func (s RowSet) Runs() (runs []Run) {
	for i, eight := range s {
		for row := uint32(8 * i); eight != 0; row, eight = row+1, eight>>1 {
			switch last := len(runs) - 1; {
			case eight&1 == 0:
			case last >= 0 && runs[last].End == row:
				runs[last].End++
			default:
				runs = append(runs, Run{Start: row, End: row + 1})
			}
		}
	}
	return runs
}

// Unwanted is the rows whose postings are yet to be erased, and since when the first of them has waited.
type Unwanted struct {
	Rows  RowSet
	Since time.Time
}

// With adds runs of an index's rows.
func (u Unwanted) With(x *Index, runs []Run) Unwanted {
	if u.Rows == nil {
		u = Unwanted{Rows: make(RowSet, (x.Rows()+7)/8), Since: time.Now()}
	}
	for _, r := range runs {
		for row := r.Start; row < r.End; row++ {
			u.Rows[row/8] |= 1 << (row % 8)
		}
	}
	return u
}

func (u Unwanted) encode(rows int) []byte {
	encoded := make([]byte, 8+(rows+7)/8)
	if u.Rows != nil {
		le.PutUint64(encoded, uint64(u.Since.UnixMicro()))
		copy(encoded[8:], u.Rows)
	}
	return encoded
}

// Unwanted returns a copy of what is noted in the index's file.
func (x *Index) Unwanted() Unwanted {
	encoded := x.file.Array(unwantedArray)
	if le.Uint64(encoded) == 0 {
		return Unwanted{}
	}
	return Unwanted{Rows: slices.Clone(encoded[8:]), Since: time.UnixMicro(int64(le.Uint64(encoded)))}
}

// EraseWordings durably blanks some rows' wordings and lots in the index's file, which is at path, and notes there
// what is unwanted.
func (x *Index) EraseWordings(path string, runs []Run, unwanted Unwanted) error {
	changes := []segfile.Change{{Array: unwantedArray, Bytes: unwanted.encode(x.Rows())}}
	blank := func(array, start, end int) {
		changes = append(changes, segfile.Change{Array: array, Offset: start, Bytes: make([]byte, end-start)})
	}
	for _, r := range runs {
		blank(bodyArray, int(x.wordingEnds[r.Start]), int(x.wordingEnds[r.End]))
		blank(lotsArray, 4*int(r.Start), 4*int(r.End))
	}
	return segfile.Patch(path, changes)
}

// mostChanges bounds the memory that erasing needs.
const mostChanges = 1 << 16

// ErasePostings durably blanks some rows' postings in the index's file, which is at path, and the terms that only
// they had. It notes there that nothing is unwanted. It calls rest after every millisecond or so of work.
func (x *Index) ErasePostings(ctx context.Context, path string, rows RowSet, rest func()) error {
	x.file.ReadAhead(true)
	defer x.file.ReadAhead(false)
	e := eraser{body: x.body, rows: rows, runs: rows.Runs()}
	var before keyword.Term
	for entries, work := x.entries(), 0; len(entries) > 0; {
		term, encoded, after := cutEntry(entries)
		l := openList(encoded, x.Rows())
		// An entry that repeats the term before it is never found, and keeps the order.
		if e.eraseFrom(&l) && term != before {
			e.change(entries[:termSize], le.AppendUint64(nil, uint64(before)))
		} else {
			before = term
		}
		entries, work = after, work+8+min(l.count, 8*len(e.runs))
		if work >= 200_000 {
			work = 0
			rest()
		}
		if len(e.changes) >= mostChanges || len(entries) == 0 {
			if err := segfile.Patch(path, e.changes); err != nil {
				return err
			}
			e.changes = e.changes[:0]
		}
		if err := ctx.Err(); err != nil {
			return err
		}
	}
	return x.EraseWordings(path, nil, Unwanted{})
}

// An eraser works out the changes to a body.
type eraser struct {
	body    []byte
	rows    RowSet
	runs    []Run
	changes []segfile.Change
}

// change replaces some bytes of the body.
func (e *eraser) change(old, with []byte) {
	offset := int(uintptr(unsafe.Pointer(unsafe.SliceData(old))) - uintptr(unsafe.Pointer(unsafe.SliceData(e.body))))
	if last := len(e.changes) - 1; last >= 0 && e.changes[last].Offset+len(e.changes[last].Bytes) == offset {
		e.changes[last].Bytes = append(e.changes[last].Bytes, with...)
		return
	}
	e.changes = append(e.changes, segfile.Change{Array: bodyArray, Offset: offset, Bytes: with})
}

// eraseFrom blanks the rows in a list, and reports whether that leaves it empty.
func (e *eraser) eraseFrom(l *list) (empty bool) {
	switch l.form {
	case dense:
		return e.eraseNibbles(l)
	case plain:
		return blankAmong(e, l.plain, 0)
	}
	for runs := e.runs; len(runs) > 0; {
		for window := runs[0].Start / windowRows; ; window++ {
			blankAmong(e, l.short[l.starts[window]:l.starts[window+1]], window*windowRows)
			if runs = nearest.SkipTo(runs, (window+1)*windowRows); len(runs) == 0 || runs[0].Start >= (window+1)*windowRows {
				break
			}
		}
	}
	for window := range uint32(len(l.starts) - 1) {
		for _, short := range l.short[l.starts[window]:l.starts[window+1]] {
			if p := rowPosting(short); p.posting() != 0 && !e.rows.Has(window*windowRows+p.row()) {
				return false
			}
		}
	}
	return true
}

// blankAmong blanks the erased rows among postings whose rows count from first, and reports whether all are then blank.
func blankAmong[P uint16 | rowPosting](e *eraser, postings []P, first uint32) (empty bool) {
	var blank P
	empty = true
	for i, p := range postings {
		if p != 0 && e.rows.Has(first+rowPosting(p).row()) {
			e.change(segfile.Bytes(postings[i:i+1]), segfile.Bytes([]P{blank}))
		} else {
			blank, empty = p&^postingMask, empty && p&postingMask == 0
		}
	}
	return empty
}

func (e *eraser) eraseNibbles(l *list) (empty bool) {
	// without returns a group's postings, less those that are erased.
	without := func(group uint32) []byte {
		kept := slices.Clone(l.nibbles[group][:])
		for row := group * groupRows; row < min((group+1)*groupRows, uint32(8*len(e.rows))); row++ {
			if at, shift := nibbleOf(row % groupRows); e.rows.Has(row) {
				kept[at] &^= postingMask << shift
			}
		}
		return kept
	}
	next := uint32(0)
	for _, r := range e.runs {
		for group := max(next, r.Start/groupRows); group*groupRows < r.End; group++ {
			if kept := without(group); !slices.Equal(kept, l.nibbles[group][:]) {
				e.change(l.nibbles[group][:], kept)
			}
			next = group + 1
		}
	}
	for group := range uint32(len(l.nibbles)) {
		if slices.Max(without(group)) != 0 {
			return false
		}
	}
	return true
}
