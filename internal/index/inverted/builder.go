package inverted

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"larkmoor.example/picket/internal/keys"
	"larkmoor.example/picket/internal/keyword"
)

// pieceRecords bounds the postings that a builder holds before it encodes them, at 12 bytes each.
const pieceRecords = 4 << 20

// A Builder makes the index of new rows.
type Builder struct {
	pieces []*Index
	most   int // records in a piece

	// The rows since the last piece.
	columns
	wordings keyword.Wording
	rowEnds  []int // in records
	records  []record
	table    []termSlot // open addressing; its size is a power of two
	terms    []termCount
	sorted   []rowPosting
}

// A record is a posting of the term with a number.
type record struct {
	number uint32
	keyword.Tally
}

type termSlot struct {
	term   keyword.Term
	number uint32
	last   uint32 // one past the term's latest record, or 0 if the slot is empty
}

type termCount struct {
	term          keyword.Term
	number, count uint32
}

var builders = sync.Pool{New: func() any { return new(Builder) }}

// NewBuilder returns a builder without rows.
func NewBuilder() *Builder {
	b := builders.Get().(*Builder)
	b.most = pieceRecords
	b.reset()
	return b
}

func (b *Builder) reset() {
	b.columns, b.wordings = newColumns(0), b.wordings[:0]
	b.rowEnds, b.records, b.terms = b.rowEnds[:0], b.records[:0], b.terms[:0]
	b.table = make([]termSlot, 256)
}

// listed is the tally of a list that only says which rows it has.
const listed keyword.Tally = 1

// Add appends the reader's chunk as the next row. It stands at a position of a document.
func (b *Builder) Add(r *keyword.Reader, doc string, position uint32) {
	first, lot := len(b.records), keyword.LotOf(doc, position)
	for term, one := range r.Terms {
		b.record(term, one, first)
	}
	b.record(keyword.AnyChunk, listed, first)
	own := b.records[first:]
	for tier := 1; tier <= TierOf(lot); tier++ {
		for _, rec := range own {
			b.record(inTier(b.terms[rec.number].term, tier), listed, first)
		}
	}
	b.wordings = r.AppendWording(b.wordings)
	b.endRow(r.Length(), shorten(lot, keyword.SliceOf(keys.Partition(doc))))
}

// Skip appends a row that has no terms.
func (b *Builder) Skip() { b.endRow(0, 0) }

func (b *Builder) endRow(length keyword.Length, lot shortLot) {
	b.appendRow(length, lot, len(b.wordings)-b.wordingsSize())
	b.rowEnds = append(b.rowEnds, len(b.records))
	if len(b.records) >= b.most {
		b.endPiece()
	}
}

// record notes an occurrence in the row whose records start at first.
func (b *Builder) record(term keyword.Term, p keyword.Tally, first int) {
	slot := b.slotOf(term)
	if int(slot.last) > first {
		b.records[slot.last-1].Add(p)
		return
	}
	if slot.last == 0 {
		slot.term, slot.number = term, uint32(len(b.terms))
		b.terms = append(b.terms, termCount{term: term, number: slot.number})
	}
	b.records = append(b.records, record{slot.number, p})
	slot.last = uint32(len(b.records))
	if 2*len(b.terms) > len(b.table) {
		b.grow()
	}
}

func (b *Builder) slotOf(term keyword.Term) *termSlot {
	mask := uint64(len(b.table) - 1)
	for at := uint64(term); ; at++ {
		if slot := &b.table[at&mask]; slot.term == term || slot.last == 0 {
			return slot
		}
	}
}

func (b *Builder) grow() {
	old := b.table
	b.table = make([]termSlot, 4*len(old))
	for _, slot := range old {
		if slot.last != 0 {
			*b.slotOf(slot.term) = slot
		}
	}
}

// endPiece sorts the records by counting, and encodes them.
func (b *Builder) endPiece() {
	for _, rec := range b.records {
		b.terms[rec.number].count++
	}
	slices.SortFunc(b.terms, func(a, b termCount) int { return cmp.Compare(a.term, b.term) })
	next, total := make([]uint32, len(b.terms)), uint32(0)
	for _, t := range b.terms {
		next[t.number] = total
		total += t.count
	}
	b.sorted = slices.Grow(b.sorted[:0], len(b.records))[:len(b.records)]
	var pace pacer
	start := 0
	for row, end := range b.rowEnds {
		for _, rec := range b.records[start:end] {
			b.sorted[next[rec.number]] = pack(uint32(row), rec.Posting())
			next[rec.number]++
		}
		pace.step(end - start)
		start = end
	}

	w, left := newWriter(b.columns, len(b.terms)), b.sorted
	w.body = append(make([]byte, 0, len(b.wordings)+pairsSize(b.Rows())+12*len(b.terms)+2*len(b.records)), b.wordings...)
	w.addPairs(func(yield func(uint32, keyword.Wording) bool) {
		for row := uint32(0); int(row) < b.Rows() && yield(row, b.wordings[b.wordingEnds[row]:b.wordingEnds[row+1]]); {
			row++
		}
	})
	for _, t := range b.terms {
		w.addList(t.term, left[:t.count])
		left = left[t.count:]
		pace.step(int(t.count))
	}
	b.pieces = append(b.pieces, w.index())
	b.reset()
}

// Finish returns the index. The builder must not be used again.
func (b *Builder) Finish() *Index {
	if b.Rows() > 0 || len(b.pieces) == 0 {
		b.endPiece()
	}
	pieces := b.pieces
	b.pieces = nil
	builders.Put(b)
	if len(pieces) == 1 {
		return pieces[0]
	}
	m := NewMerge(pieces, 0)
	for i, piece := range pieces {
		m.Append(i, Run{End: uint32(piece.Rows())}, nil)
	}
	whole, _ := m.Run(context.Background(), "") // only a file, the context or 268 million rows can fail it
	return whole
}
