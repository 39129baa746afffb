package inverted

import (
	"slices"
	"sort"
	"unsafe"

	"larkmoor.example/picket/internal/index/segment/segfile"
	"larkmoor.example/picket/internal/text/keyword"
)

// A vocabulary has each different word of an index's rows, in the order of Word.Compare, so that a prefix leads to its
// terms. Each word names one row that has it. When that row goes, the word gets another or goes too, so no other is looked at.
// A word that has been erased keeps only its group, which keeps the groups in order.
type vocabulary []keyword.Word

func (v vocabulary) group(group uint8) vocabulary {
	v = v[sort.Search(len(v), func(i int) bool { return v[i].Group >= group }):]
	return v[:sort.Search(len(v), func(i int) bool { return v[i].Group > group })]
}

// sorted sorts some words in place, and leaves out repeats.
func (v vocabulary) sorted() vocabulary {
	slices.SortFunc(v, func(a, b keyword.Word) int { return a.Compare(&b) })
	return slices.CompactFunc(v, func(a, b keyword.Word) bool { return a.Compare(&b) == 0 })
}

// has may miss a word of a group in which others have been erased.
func (v vocabulary) has(w *keyword.Word) bool {
	at := sort.Search(len(v), func(i int) bool { return v[i].Compare(w) >= 0 })
	return at < len(v) && v[at].Compare(w) == 0
}

// withPrefix returns the words that may begin with a condition's prefix, with those of one term side by side.
func (x *Index) withPrefix(c *keyword.Condition) vocabulary {
	return x.wordsOfGroup(keyword.GroupOf(c.Prefix), c.MayBegin)
}

// wordsOfGroup returns those that are wanted, and verifies them.
func (x *Index) wordsOfGroup(number uint8, wanted func(*keyword.Word) bool) (found vocabulary) {
	group := x.words.group(number)
	for i := range group {
		if wanted(&group[i]) {
			found = append(found, group[i])
		}
	}
	// If its neighbours are sound too, no damage has misled the search for the group.
	start := cap(x.words) - cap(group)
	x.file.Verify(segfile.Bytes(x.words[max(0, start-1):min(len(x.words), start+len(group)+1)]))
	return found
}

// findRowWith looks for a row that is wanted and that may have a word.
func (x *Index) findRowWith(w *keyword.Word, wanted func(row uint32) bool) (row uint32, found bool) {
	return x.findRow(w.Term, func(row uint32) bool {
		return wanted(row) && readWording(x, row, w.MayBeIn) && (x.RowMayHave == nil || x.RowMayHave(row, w))
	})
}

// findRow returns the first row with a term that suits.
func (x *Index) findRow(term keyword.Term, suits func(row uint32) bool) (row uint32, found bool) {
	l, step := x.list(term), uint32(windowRows)
	defer x.verifyPlain(l.plain)
	if l.form == plain {
		step = MaxRows
	}
	var postings []rowPosting
	verifier := x.newListVerifier(&l)
	for start := uint32(0); start < uint32(x.Rows()); start += step {
		r := Run{Start: start, End: min(start+step, uint32(x.Rows()))}
		postings = l.appendRun(postings[:0], r)
		verifier.verifyRun(r)
		for _, p := range postings {
			if suits(p.row()) {
				return p.row(), true
			}
		}
	}
	return 0, false
}

// vocabularyErasures returns the changes that leave no word which only unwanted rows have.
func (x *Index) vocabularyErasures(unwanted RowSet) (changes []segfile.Change) {
	if unwanted == nil {
		return nil
	}
	var pace pacer
	for i, w := range x.words {
		blank := keyword.Word{Group: w.Group}
		if pace.step(1); w == blank || !unwanted.Has(w.Row) {
			continue
		}
		var found bool
		if w.Row, found = x.findRowWith(&x.words[i], func(row uint32) bool { return !unwanted.Has(row) }); !found {
			w = blank
		}
		changes = append(changes, segfile.Change{Array: vocabularyArray, Offset: i * int(unsafe.Sizeof(w)), Bytes: segfile.Bytes(vocabulary{w})})
		pace.step(64)
	}
	x.file.Verify(segfile.Bytes(x.words))
	return changes
}

// mergeVocabularies takes one group at a time, so a merge into a file needs little memory however many words there are.
func (m *merger) mergeVocabularies(inputs []input) {
	if m.file != nil {
		m.file.Grow()
		defer m.file.EndGrown()
	}
	var merged, kept, spare vocabulary
	orphans := make([]vocabulary, len(inputs))
	unite := func() {
		merged, spare, kept = appendUnion(spare[:0], merged, kept), merged, kept[:0]
		m.pace.step(4 * len(merged))
	}
	for group := range 256 {
		merged = merged[:0]
		for i, in := range inputs {
			orphans[i] = orphans[i][:0]
			for _, w := range in.words.group(uint8(group)) {
				if to := in.moves[w.Row]; to == 0 {
					orphans[i] = append(orphans[i], w)
				} else {
					w.Row = to - 1
					kept = append(kept, w)
				}
			}
			unite()
		}
		// To find another row is to read its text. Most words need none: a document's new version has brought them.
		for i, in := range inputs {
			for j := range orphans[i] {
				if w := &orphans[i][j]; !merged.has(w) {
					if row, found := in.findRowWith(w, func(row uint32) bool { return in.moves[row] != 0 }); found {
						w.Row = in.moves[row] - 1
						kept = append(kept, *w)
					}
				}
			}
			if len(kept) > 0 {
				unite()
			}
		}
		if m.file != nil {
			m.file.Append(segfile.Bytes(merged))
		} else {
			m.words = append(m.words, merged...)
		}
	}
}

func appendUnion(to, a, b vocabulary) vocabulary {
	for len(a) > 0 && len(b) > 0 {
		switch order := a[0].Compare(&b[0]); {
		case order < 0:
			to, a = append(to, a[0]), a[1:]
		case order > 0:
			to, b = append(to, b[0]), b[1:]
		default:
			b = b[1:]
		}
	}
	return append(append(to, a...), b...)
}

// A wordSet has the hashes of the words that a builder has met. It is asked about every word of every chunk, for which a map is too slow.
type wordSet struct {
	cells []uint64 // open addressing; its size is a power of two
	count int
}

func (s *wordSet) add(hash uint64) (isNew bool) {
	for at := hash; len(s.cells) > 2*s.count; at++ {
		switch cell := &s.cells[at&uint64(len(s.cells)-1)]; *cell {
		case hash:
			return false
		case 0:
			*cell, s.count = hash, s.count+1
			return true
		}
	}
	old := s.cells
	*s = wordSet{cells: make([]uint64, max(1024, 4*len(old)))}
	for _, known := range old {
		s.add(known)
	}
	return s.add(hash)
}
