package catalog

import (
	"hash/maphash"
	"iter"
	"slices"
	"strings"

	"larkmoor.example/picket/internal/index/pace"
	"larkmoor.example/picket/internal/index/sets"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/text/metadata"
)

// A Catalog says whose a segment's rows are. Each document has a slot, and its
// chunks are adjacent rows, at least one. It is immutable once sealed.
type Catalog struct {
	Entries    []Entry // by slot, after one of zeros
	Names      string
	Terms      []uint32 // numbers in the dictionary
	Dictionary dictionary

	starts sets.Ranking // the first row of each slot
	ByTerm termRuns
	byName []uint32 // a hash table of slots plus one
}

// An Entry holds a slot's content id, and where its rows, name and terms end.
// They start where those of the entry before it end.
type Entry struct {
	id                uint64
	Rows, name, Terms uint32
}

func (c *Catalog) Size() uint32 { return uint32(len(c.Entries) - 1) }
func (c *Catalog) Rows() int    { return int(c.Entries[c.Size()].Rows) }

func (c *Catalog) SlotOf(row uint32) uint32 { return c.starts.Below(row+1) - 1 }

func (c *Catalog) ID(slot uint32) uint64 { return c.Entries[slot+1].id }

func (c *Catalog) RowsOf(slot uint32) sets.Run {
	return sets.Run{Start: c.Entries[slot].Rows, End: c.Entries[slot+1].Rows}
}

// SlotsOf returns the slots that some rows, at least one, belong to.
func (c *Catalog) SlotsOf(rows sets.Run) sets.Span {
	return sets.Span{Start: c.SlotOf(rows.Start), End: c.SlotOf(rows.End-1) + 1}
}

// WholeDocuments returns the rows of the documents that some rows, at least one, belong to.
func (c *Catalog) WholeDocuments(rows sets.Run) sets.Run {
	slots := c.SlotsOf(rows)
	return sets.Run{Start: c.Entries[slots.Start].Rows, End: c.Entries[slots.End].Rows}
}

func (c *Catalog) Key(slot uint32) content.Key {
	return content.Key{Doc: c.Names[c.Entries[slot].name:c.Entries[slot+1].name], ID: c.ID(slot)}
}

func (c *Catalog) TermsOf(slot uint32) []uint32 {
	terms := c.Terms[c.Entries[slot].Terms:c.Entries[slot+1].Terms]
	if len(terms) > 0 && terms[0] == ErasedTerm {
		return nil
	}
	return terms
}

// AppendTerms appends the whole terms of a slot.
func (c *Catalog) AppendTerms(terms []metadata.Term, slot uint32) []metadata.Term {
	for _, number := range c.TermsOf(slot) {
		terms = append(terms, c.Dictionary.Term(number))
	}
	return terms
}

// ChunkAt names the chunk in a row.
func (c *Catalog) ChunkAt(row uint32) (content.Key, uint32) {
	slot := c.SlotOf(row)
	return c.Key(slot), row - c.RowsOf(slot).Start
}

// Seal derives what is not saved.
func (c *Catalog) Seal() *Catalog {
	c.starts = sets.NewRanking(c.Rows())
	for slot := range c.Size() {
		c.starts.Add(c.RowsOf(slot).Start)
	}
	c.starts.Seal()
	c.ByTerm = newTermRuns(c)
	c.fillColumns()
	c.indexNames()
	return c
}

// A Builder makes a catalog of documents that are added in the order of their rows.
type Builder struct {
	entries    []Entry
	names      strings.Builder
	terms      []uint32
	dictionary dictionaryBuilder
}

// NewBuilder makes room for so many documents.
func NewBuilder(slots int) *Builder {
	return &Builder{entries: make([]Entry, 1, slots+1)}
}

// Reserve makes room for the names and terms of other catalogs, since growing
// a large slice can't be interrupted.
func (b *Builder) Reserve(names, terms int) {
	b.names.Grow(names)
	b.terms = slices.Grow(b.terms, terms)
}

func (b *Builder) Add(key content.Key, chunks uint32, terms []metadata.Term) {
	b.names.WriteString(key.Doc)
	for _, term := range terms {
		b.terms = append(b.terms, b.dictionary.add(term))
	}
	rows := b.entries[len(b.entries)-1].Rows + chunks
	b.entries = append(b.entries, Entry{key.ID, rows, uint32(b.names.Len()), uint32(len(b.terms))})
}

func (b *Builder) Finish() *Catalog {
	c := &Catalog{Entries: b.entries, Names: b.names.String(), Terms: b.terms, Dictionary: b.dictionary.finish(b.terms)}
	return c.Seal()
}

var nameSeed = maphash.MakeSeed()

// indexNames makes the table that slotsNamed reads.
func (c *Catalog) indexNames() {
	var pace pace.Pacer
	c.byName = make([]uint32, sets.CellsFor(int(c.Size()+c.Size()/4)))
	for slot := range c.Size() {
		pace.Step(2)
		i := sets.Home(maphash.String(nameSeed, c.Key(slot).Doc), len(c.byName))
		for c.byName[i] != 0 {
			i = (i + 1) & (len(c.byName) - 1)
		}
		c.byName[i] = slot + 1
	}
}

// SlotsNamed yields the slots of a document, dead or live.
func (c *Catalog) SlotsNamed(doc string) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		first := sets.Home(maphash.String(nameSeed, doc), len(c.byName))
		for i := first; c.byName[i] != 0; i = (i + 1) & (len(c.byName) - 1) {
			if slot := c.byName[i] - 1; c.Key(slot).Doc == doc && !yield(slot) {
				return
			}
		}
	}
}
