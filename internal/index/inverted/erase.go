package inverted

import (
	"cmp"
	"context"
	"fmt"
	"math/bits"
	"slices"
	"time"
	"unsafe"

	"larkmoor.example/picket/internal/index/kernel"
	"larkmoor.example/picket/internal/index/pace"
	"larkmoor.example/picket/internal/index/segment/segfile"
	"larkmoor.example/picket/internal/index/vector/nearest"
	"larkmoor.example/picket/internal/text/keyword"
)

// A row's wording is erased at once. Its postings lie all over the file, so finding them takes a pass over the entries.
// Until that is worth its cost, the file notes which rows are unwanted, and a restart doesn't forget them.

// A RowSet is a bitmap of rows. The nil set is empty.
type RowSet []byte

// Has reports whether the set holds a row.
func (s RowSet) Has(row uint32) bool { return s != nil && s[row/8]>>(row%8)&1 != 0 }

// group returns a bit for each row of a group.
func (s RowSet) group(group uint32) uint64 {
	var eight [8]byte
	copy(eight[:], s[8*group:])
	return le.Uint64(eight[:])
}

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

// Unwanted returns a copy of what is noted in the index's file. It needs a segfile.Guard.
func (x *Index) Unwanted() Unwanted {
	encoded := slices.Clone(x.file.Array(unwantedArray))
	x.file.Verify(x.file.Array(unwantedArray))
	if le.Uint64(encoded) == 0 {
		return Unwanted{}
	}
	return Unwanted{Rows: encoded[8:], Since: time.UnixMicro(int64(le.Uint64(encoded)))}
}

// IsBlank reports whether a row was skipped, or has had its wording erased. It needs a segfile.Guard.
func (x *Index) IsBlank(row uint32) bool { return x.lots[row] == 0 }

// EraseWordings durably blanks some rows' wordings, texts and lots in the index's file, which is at path, and the words that only
// they had. It notes there what is unwanted.
func (x *Index) EraseWordings(path string, runs []Run, unwanted Unwanted) error {
	return segfile.Guard(func() error { return x.eraseWordings(path, runs, unwanted) })
}

func (x *Index) eraseWordings(path string, runs []Run, unwanted Unwanted) error {
	changes := []segfile.Change{{Array: unwantedArray, Bytes: unwanted.encode(x.Rows())}}
	changes = slices.Concat(changes, x.vocabularyErasures(unwanted.Rows), x.dictionaryErasures(unwanted.Rows))
	blank := func(array, start, end int) {
		changes = append(changes, segfile.Change{Array: array, Offset: start, Bytes: make([]byte, end-start)})
	}
	for _, r := range runs {
		start, end := x.wordingEnds[r.Start], x.wordingEnds[r.End]
		x.verifyWordingEnds(r)
		if start > end || end > uint64(len(x.body)) {
			return fmt.Errorf("%s: %w: a wording lies outside it", path, segfile.ErrDamaged)
		}
		blank(bodyArray, int(start), int(end))
		blank(lotsArray, 4*int(r.Start), 4*int(r.End))
	}
	return segfile.Patch(path, x.file, changes)
}

// mostChanges bounds the memory that erasing needs.
const mostChanges = 1 << 16

// ErasePostings durably blanks some rows' pairs and postings in the index's file, which is at path, and the terms that only
// they had. It notes there that nothing is unwanted. It drops the bounds, which must be made again. It calls rest after
// every millisecond or so of work.
func (x *Index) ErasePostings(ctx context.Context, path string, rows RowSet, rest func()) error {
	x.deriving.Lock()
	defer x.deriving.Unlock()
	defer x.replaceBounds(nil)
	return segfile.Guard(func() error { return x.erasePostings(ctx, path, rows, rest) })
}

func (x *Index) erasePostings(ctx context.Context, path string, rows RowSet, rest func()) error {
	x.file.ReadAhead(true)
	defer x.file.ReadAhead(false)
	e := eraser{path: path, file: x.file, body: x.body, rows: rows, runs: rows.Runs()}
	// A crash may have kept the note of what is unwanted, and not the rest of its patch.
	if err := segfile.Patch(path, x.file, append(x.vocabularyErasures(rows), x.dictionaryErasures(rows)...)); err != nil {
		return err
	}
	if err := e.erasePairs(x); err != nil {
		return err
	}
	var before keyword.Term
	e.read = len(x.body) - len(x.entries())
	e.verified = e.read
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
		e.read = len(x.body) - len(entries)
		if work >= 200_000 {
			work = 0
			rest()
		}
		if err := cmp.Or(e.patchFrom(mostChanges), ctx.Err()); err != nil {
			return err
		}
	}
	if err := e.patchFrom(0); err != nil {
		return err
	}
	return x.EraseWordings(path, nil, Unwanted{})
}

// An eraser works out the changes to a body.
type eraser struct {
	path    string
	body    []byte
	rows    RowSet
	runs    []Run
	changes []segfile.Change

	file *segfile.File
	// The entries have been verified up to one offset in the body, and read up to another.
	verified, read int
}

// patchFrom makes the changes so far, if there are at least so many.
func (e *eraser) patchFrom(least int) error {
	if len(e.changes) < least {
		return nil
	}
	// A change that follows from a damaged entry may land in a sound piece, whose new checksum would vouch for it.
	for part := range slices.Chunk(e.body[e.verified:e.read], 1<<20) {
		e.file.Verify(part)
		pace.Yield() // lets waiting searches run
	}
	e.verified = e.read
	changes := e.changes
	e.changes = e.changes[:0]
	return segfile.Patch(e.path, e.file, changes)
}

// groups yields each group that has erased rows, with a bit for each of them.
func (e *eraser) groups(yield func(group uint32, rows uint64) bool) {
	next := uint32(0)
	for _, r := range e.runs {
		for group := max(next, r.Start/groupRows); group*groupRows < r.End; group++ {
			if !yield(group, e.rows.group(group)) {
				return
			}
			next = group + 1
		}
	}
}

func (e *eraser) erasePairs(x *Index) error {
	pairs, groups := x.pairs(), uint32(groupsOf(x.Rows()))
	for group, rows := range e.groups {
		for hash := range keyword.PairHash(keyword.PairHashes) {
			if old := pairs[pairsAt(group, hash, groups):][:1]; old[0]&rows != 0 {
				e.change(segfile.Bytes(old), segfile.Bytes([]uint64{old[0] &^ rows}))
			}
		}
		if err := e.patchFrom(mostChanges); err != nil {
			return err
		}
	}
	return nil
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
			blankAmong(e, l.Postings[l.Starts[window]:l.Starts[window+1]], window*windowRows)
			if runs = nearest.SkipTo(runs, (window+1)*windowRows); len(runs) == 0 || runs[0].Start >= (window+1)*windowRows {
				break
			}
		}
	}
	for window := range uint32(len(l.Starts) - 1) {
		for _, short := range l.Postings[l.Starts[window]:l.Starts[window+1]] {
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
	for group, rows := range e.groups {
		if kept := without(l.nibbles[group], rows); kept != l.nibbles[group] {
			e.change(l.nibbles[group][:], kept[:])
		}
	}
	for group, nibbles := range l.nibbles {
		if without(nibbles, e.rows.group(uint32(group))) != (kernel.Nibbles{}) {
			return false
		}
	}
	return true
}

// without returns a group's postings, less those of some of its rows.
func without(nibbles kernel.Nibbles, rows uint64) kernel.Nibbles {
	for ; rows != 0; rows &= rows - 1 {
		at, shift := nibbleOf(uint32(bits.TrailingZeros64(rows)))
		nibbles[at] &^= postingMask << shift
	}
	return nibbles
}
