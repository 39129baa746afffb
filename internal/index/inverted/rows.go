package inverted

import (
	"slices"
	"sync"
	"unsafe"

	"larkmoor.example/picket/internal/index/kernel"
	"larkmoor.example/picket/internal/index/segment/segfile"
	"larkmoor.example/picket/internal/index/spelling"
	"larkmoor.example/picket/internal/text/keyword"
)

// In the current format a row is a spelling.Row, which has its wording and its text. In earlier ones it is only the wording.

// stored returns a row's bytes, which are yet to be verified.
func (x *Index) stored(row uint32) []byte { return x.body[x.wordingEnds[row]:x.wordingEnds[row+1]] }

// IsOnDisk reports whether a read of a row would wait for the disk, since memory is short.
func (x *Index) IsOnDisk(row uint32) bool { return x.file.IsShort() && x.file.IsAbsent(x.stored(row)) }

// await returns once some stored rows are in memory. The search gives up its core until then.
func (x *Index) await(effort *Effort, stored ...[]byte) {
	var absent [][]byte
	for _, row := range stored {
		if x.file.IsAbsent(row) {
			absent = append(absent, row)
		}
	}
	if len(absent) > 0 && effort.Wait != nil {
		effort.Wait(func() { x.file.Load(absent) })
	}
}

// spendOnWording comes before a search reads one row's wording.
func (x *Index) spendOnWording(effort *Effort, row uint32) {
	effort.Spend(wordingEffort)
	if x.file.IsShort() {
		x.await(effort, x.stored(row))
	}
}

// verifyRow covers where a row lies, and what was read of it.
func (x *Index) verifyRow(row uint32, read []byte) {
	x.verifyWordingEnds(Run{Start: row, End: row + 1})
	x.file.Verify(read)
}

// unverifiedWording returns a row's wording, which may be in the room, and what must be verified once that has been read.
func (x *Index) unverifiedWording(row uint32, room *[]byte) (w keyword.Wording, read []byte) {
	if x.dictionary == nil {
		return x.stored(row), x.stored(row)
	}
	return x.dictionary.Wording(x.stored(row), room)
}

// codesOf returns those of a stored row's wording, in some room that it may replace.
func (l *lexicon) codesOf(stored []byte, room []keyword.Code) []keyword.Code {
	if l.dictionary == nil {
		return keyword.Wording(stored).AppendCodes(room[:0])
	}
	codes, _ := l.dictionary.Codes(room, stored)
	return codes
}

var wordingRooms = sync.Pool{New: func() any { return new([]byte) }}

// readWording verifies what it has lent to read.
func readWording[T any](x *Index, row uint32, read func(keyword.Wording) T) T {
	room := wordingRooms.Get().(*[]byte)
	wording, stored := x.unverifiedWording(row, room)
	result := read(wording)
	x.verifyRow(row, stored)
	wordingRooms.Put(room)
	return result
}

// HasWordInText reports whether a row's text has one of a query's words as it was typed. It only chooses among rows that
// match, so it verifies no posting.
func (x *Index) HasWordInText(scorer *keyword.Scorer, row uint32) bool {
	return readWording(x, row, func(w keyword.Wording) bool {
		return scorer.HasWordInText(w, func(term keyword.Term) keyword.Posting {
			l := x.list(term)
			return l.at(row)
		})
	})
}

// AnyInText returns a test of whether a row may have any of some terms in its own text, and not only in its label. It is for
// rows that a search has just found by those terms, so it verifies no posting.
func (x *Index) AnyInText(terms ...keyword.Term) func(row uint32) bool {
	lists := make([]list, len(terms))
	for i, term := range terms {
		lists[i] = x.list(term)
	}
	return func(row uint32) bool {
		for i := range lists {
			if lists[i].at(row).InText() {
				return true
			}
		}
		return false
	}
}

// HasText reports whether the index is of the format that keeps its rows' texts.
func (x *Index) HasText() bool { return x.dictionary != nil }

// TextSize returns how many bytes the rows take, at the start of the index.
func (x *Index) TextSize() int { return x.pairsStart }

// TextStretches returns all that AppendFrame and AppendText read of the index's file. The index must have text.
func (x *Index) TextStretches() [][]byte {
	f := x.file
	return [][]byte{f.Array(bodyArray)[:x.TextSize()], f.Array(wordingEndsArray), f.Array(shortsArray), f.Array(startsArray), f.Array(entriesArray)}
}

// AppendFrame appends the frame that a row was added with, unless the row has no text.
func (x *Index) AppendFrame(to []byte, row uint32) []byte {
	if x.dictionary == nil {
		return to
	}
	stored := x.stored(row)
	to = append(to, spelling.Row(stored).Frame()...)
	x.verifyRow(row, stored)
	return to
}

// AppendText appends a row's text, and reports whether the row has one.
func (x *Index) AppendText(to []byte, row uint32, r *spelling.Reader) (_ []byte, ok bool) {
	d := x.dictionary
	if d == nil {
		return to, false
	}
	stored := x.stored(row)
	if r.Read(d, stored) {
		to, ok = r.AppendText(to, d)
	}
	x.verifyRow(row, stored)
	if ok && x.file != nil && !x.file.IsCopied(segfile.Bytes(d.Entries)) {
		for entry := range r.Entries {
			x.file.Verify(segfile.Bytes(d.Entries[entry : entry+1]))
		}
	}
	return to, ok
}

// dictionaryIn copies what every search reads, so that it needs no verifying.
func dictionaryIn(file *segfile.File) *spelling.Dictionary {
	d := &spelling.Dictionary{
		Shorts:  segfile.Values[kernel.Shorts](file.Array(shortsArray))[0],
		Starts:  slices.Clone(segfile.Values[uint32](file.Array(startsArray))),
		Entries: segfile.Values[spelling.Entry](file.Array(entriesArray)),
	}
	file.Verify(file.Array(shortsArray))
	file.Verify(file.Array(startsArray))
	return d
}

// dictionaryArrays returns the last arrays of a file.
func (l *lexicon) dictionaryArrays() [][]byte {
	d := l.dictionary
	if d == nil {
		return nil
	}
	return [][]byte{segfile.Bytes([]kernel.Shorts{d.Shorts}), segfile.Bytes(d.Starts), segfile.Bytes(d.Entries)}
}

// dictionaryErasures returns the changes that leave the dictionary no word which only unwanted rows have.
func (x *Index) dictionaryErasures(unwanted RowSet) (changes []segfile.Change) {
	if unwanted == nil || x.dictionary == nil {
		return nil
	}
	var pace pacer
	var r spelling.Reader
	for i, e := range x.dictionary.Entries {
		if pace.step(1); e.IsBlank() || !unwanted.Has(e.Row) {
			continue
		}
		var found bool
		e.Row, found = x.findRowWithEntry(&r, uint32(i), func(row uint32) bool { return !unwanted.Has(row) })
		pace.step(64)
		if !found {
			e = spelling.Entry{}
		}
		changes = append(changes, segfile.Change{Array: entriesArray, Offset: i * int(unsafe.Sizeof(e)), Bytes: segfile.Bytes([]spelling.Entry{e})})
	}
	x.file.Verify(segfile.Bytes(x.dictionary.Entries))
	return changes
}

// RowSize returns about how many bytes a row takes.
func (x *Index) RowSize(row uint32) int { return len(x.stored(row)) }

// findRowWithEntry looks for a row that is wanted, and whose text has a word of the dictionary.
func (x *Index) findRowWithEntry(r *spelling.Reader, entry uint32, wanted func(row uint32) bool) (row uint32, found bool) {
	var pace pacer
	return x.findRow(x.dictionary.Entries[entry].Term, func(row uint32) bool {
		pace.step(8)
		if !wanted(row) {
			return false
		}
		has := r.Has(x.dictionary, x.stored(row), entry)
		x.verifyRow(row, x.stored(row))
		return has
	})
}

// mergeDictionaries begins the merge of the inputs' texts.
func (m *merger) mergeDictionaries(inputs []input) *spelling.Merger {
	dictionaries := make([]*spelling.Dictionary, len(inputs))
	for i, in := range inputs {
		dictionaries[i] = in.dictionary
	}
	var r spelling.Reader
	return spelling.NewMerger(dictionaries, m.Rows(), func(input int, entry uint32) (uint32, bool) {
		m.pace.step(4)
		in := inputs[input]
		row := in.dictionary.Entries[entry].Row
		found := in.moves[row] != 0
		if !found {
			row, found = in.findRowWithEntry(&r, entry, func(row uint32) bool { return in.moves[row] != 0 })
		}
		return in.moves[row] - 1, found
	})
}
