package catalog

import (
	"math"
	"slices"
	"sort"

	"larkmoor.example/picket/internal/index/pace"
	"larkmoor.example/picket/internal/index/sets"
	"larkmoor.example/picket/internal/index/vector/nearest"
	"larkmoor.example/picket/internal/text/metadata"
)

// A dictionary numbers the distinct terms of a catalog in their order, so that an interval of one field's values is
// a span of numbers.
type dictionary struct {
	columns []Column
	Values  []metadata.Value // by number
}

// A Column is the terms of one field.
type Column struct {
	field   metadata.Field
	Numbers sets.Span
	// A column that is worth it has each slot's term, counted from 1 within the column, or 0 for none. It is in
	// narrow if that is enough, and otherwise in wide. See catalog.fillColumns.
	Narrow []uint8
	Wide   []uint32
}

// add appends a term that sorts after all the others.
func (d *dictionary) add(term metadata.Term) {
	number := uint32(len(d.Values))
	if last := len(d.columns) - 1; last < 0 || d.columns[last].field != term.Field {
		d.columns = append(d.columns, Column{field: term.Field, Numbers: sets.Span{Start: number, End: number}})
	}
	d.columns[len(d.columns)-1].Numbers.End++
	d.Values = append(d.Values, term.Value)
}

func (d *dictionary) columnOf(number uint32) *Column {
	return &d.columns[sort.Search(len(d.columns), func(i int) bool { return d.columns[i].Numbers.End > number })]
}

func (d *dictionary) Term(number uint32) metadata.Term {
	return metadata.Term{Field: d.columnOf(number).field, Value: d.Values[number]}
}

// Find returns the column of a field, or nil.
func (d *dictionary) Find(field metadata.Field) *Column {
	compare := func(c Column, f metadata.Field) int { return c.field.Compare(f) }
	i, found := slices.BinarySearchFunc(d.columns, field, compare)
	if !found {
		return nil
	}
	return &d.columns[i]
}

// AppendNumbers appends the spans of a column's numbers whose values lie in sorted intervals.
func (d *dictionary) AppendNumbers(spans []sets.Span, c *Column, intervals []metadata.Interval) []sets.Span {
	at := c.Numbers.Start
	for _, in := range intervals {
		skipped, _ := slices.BinarySearchFunc(d.Values[at:c.Numbers.End], in.First, metadata.Value.Compare)
		at += uint32(skipped)
		rest := d.Values[at:c.Numbers.End]
		if len(rest) > 1 && rest[1].Compare(in.Last) > 0 { // as for most choices
			rest = rest[:1]
		}
		inside, hasLast := slices.BinarySearchFunc(rest, in.Last, metadata.Value.Compare)
		if hasLast {
			inside++
		}
		if inside > 0 {
			spans = append(spans, sets.Span{Start: at, End: at + uint32(inside)})
		}
	}
	return spans
}

// A dictionaryBuilder numbers terms as they come.
type dictionaryBuilder struct {
	terms []metadata.Term
	cells []uint32 // a hash table of numbers plus one
}

// cell returns the cell that has a term, or the empty one where it belongs.
func (b *dictionaryBuilder) cell(term metadata.Term) *uint32 {
	for i := sets.Home(term.Hash(), len(b.cells)); ; i = (i + 1) & (len(b.cells) - 1) {
		if c := &b.cells[i]; *c == 0 || b.terms[*c-1] == term {
			return c
		}
	}
}

// add returns the number of a term, which may be new.
func (b *dictionaryBuilder) add(term metadata.Term) uint32 {
	if 2*len(b.terms) >= len(b.cells) {
		b.cells = make([]uint32, max(32, 2*len(b.cells)))
		var pace pace.Pacer
		for i, known := range b.terms {
			pace.Step(2)
			*b.cell(known) = uint32(i + 1)
		}
	}
	c := b.cell(term)
	if *c == 0 {
		b.terms = append(b.terms, term)
		*c = uint32(len(b.terms))
	}
	return *c - 1
}

// finish sorts the terms, and replaces numbers that add returned by those of the dictionary.
func (b *dictionaryBuilder) finish(numbers []uint32) dictionary {
	var pace pace.Pacer
	sorted := make([]uint32, len(b.terms))
	for i := range sorted {
		sorted[i] = uint32(i)
	}
	slices.SortFunc(sorted, func(x, y uint32) int {
		pace.Step(1)
		return b.terms[x].Compare(b.terms[y])
	})
	d, renumbered := dictionary{Values: make([]metadata.Value, 0, len(sorted))}, b.cells
	for i, old := range sorted {
		pace.Step(2)
		d.add(b.terms[old])
		renumbered[old] = uint32(i)
	}
	for i, old := range numbers {
		pace.Step(1)
		numbers[i] = renumbered[old]
	}
	return d
}

// columnSlots is the size of catalog from which columns are worth their making.
const columnSlots = 256

// fillColumns lists by slot the fields that many documents have, and none has twice. Scanning such a list reads one
// or four bytes a document, where the document's own terms take a cache line. Text with many values is left out: a
// condition names few of them, and their runs are quicker.
func (c *Catalog) fillColumns() {
	if c.Size() < columnSlots {
		return
	}
	for i := range c.Dictionary.columns {
		switch col := &c.Dictionary.columns[i]; {
		case nearest.CountRows(c.ByTerm.Of(col.Numbers)) < c.Rows()/8:
		case col.Numbers.End-col.Numbers.Start <= math.MaxUint8:
			col.Narrow = termsBySlot[uint8](c, col.Numbers)
		case c.Dictionary.Values[col.Numbers.End-1].Ordered():
			col.Wide = termsBySlot[uint32](c, col.Numbers)
		}
	}
}

// termsBySlot returns nil if some slot has two of the numbers.
func termsBySlot[T uint8 | uint32](c *Catalog, numbers sets.Span) []T {
	var pace pace.Pacer
	bySlot := make([]T, c.Size())
	for number := numbers.Start; number < numbers.End; number++ {
		for _, rows := range c.ByTerm.Of(sets.Span{Start: number, End: number + 1}) {
			slots := c.SlotsOf(rows)
			pace.Step(int(2 + slots.End - slots.Start))
			for slot := slots.Start; slot < slots.End; slot++ {
				if bySlot[slot] != 0 {
					return nil
				}
				bySlot[slot] = T(number - numbers.Start + 1)
			}
		}
	}
	return bySlot
}

// termRuns has the sorted, disjoint runs of rows that have each term of a dictionary.
type termRuns struct {
	starts []uint32 // by number, with one more for the end
	runs   []sets.Run
}

func newTermRuns(c *Catalog) termRuns {
	// each calls visit for every term of every document, and says whether it continues the term's last run.
	each := func(visit func(number uint32, rows sets.Run, continues bool)) {
		var pace pace.Pacer
		ends := make([]uint32, len(c.Dictionary.Values))
		for slot := range c.Size() {
			rows := c.RowsOf(slot)
			for _, number := range c.TermsOf(slot) {
				pace.Step(1)
				visit(number, rows, ends[number] > 0 && ends[number] >= rows.Start)
				ends[number] = rows.End
			}
		}
	}
	// next[n+1] counts the runs of term n-1, then is where term n's go, and ends up as the start of term n+1's.
	next := make([]uint32, len(c.Dictionary.Values)+2)
	each(func(number uint32, _ sets.Run, continues bool) {
		if !continues {
			next[number+2]++
		}
	})
	for i := 1; i < len(next); i++ {
		next[i] += next[i-1]
	}
	runs := make([]sets.Run, next[len(next)-1])
	each(func(number uint32, rows sets.Run, continues bool) {
		if at := &next[number+1]; continues {
			runs[*at-1].End = rows.End
		} else {
			runs[*at] = rows
			*at++
		}
	})
	return termRuns{starts: next[:len(next)-1], runs: runs}
}

// Of returns the runs of some terms, one term after another.
func (t *termRuns) Of(numbers sets.Span) []sets.Run {
	return t.runs[t.starts[numbers.Start]:t.starts[numbers.End]]
}
