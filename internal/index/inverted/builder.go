package inverted

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"

	"larkmoor.example/picket/internal/index/spelling"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/text/keyword"
)

// pieceRecords bounds the postings that a builder holds before it encodes them, at 12 bytes each.
const pieceRecords = 4 << 20

// pieceTerms does the same for distinct terms, which take about a hundred bytes each.
const pieceTerms = 1 << 20

// pieceWordings does the same for the bytes of wordings, since a word that is repeated adds no posting.
const pieceWordings = 16 << 20

// A Builder makes the index of new rows.
type Builder struct {
	// Park, if set, gets each piece that is full, and returns it or a copy in a file.
	Park func(*Index) *Index
	// Format is that of its index. An older node can open only an older one.
	Format Format
	// RowsOnly leaves out the lists and the vocabulary, for a merge that has those from elsewhere (Merge.TakeListsOf).
	RowsOnly bool

	pieces []*Index
	most   int // records in a piece

	// The rows since the last piece.
	columns
	wordings keyword.Wording
	texts    spelling.Builder
	rowEnds  []int // in records
	records  []record
	table    []termSlot // open addressing; its size is a power of two
	terms    []termCount
	dealt    []termCount
	sorted   []rowPosting
	words    vocabulary
	met      wordSet
	written  []keyword.WrittenWord // of the row in hand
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
	b.most, b.table, b.Format, b.RowsOnly = pieceRecords, make([]termSlot, 256), Current, false
	b.reset()
	return b
}

func (b *Builder) reset() {
	b.columns, b.wordings = newColumns(0), b.wordings[:0]
	b.rowEnds, b.records, b.terms = b.rowEnds[:0], b.records[:0], b.terms[:0]
	b.words, b.met = b.words[:0], wordSet{}
	b.texts.Reset()
	clear(b.table)
}

// Add appends the reader's chunk as the next row. It stands at a position of a document. The row keeps its text, with
// a frame, unless that is empty.
func (b *Builder) Add(r *keyword.Reader, doc string, position uint32, frame []byte) {
	b.written = r.AppendWritten(b.written[:0])
	var unseen []int32
	if b.Format == Current && len(frame) > 0 {
		unseen = b.texts.Add(r.Text(), b.written, frame)
	} else {
		b.texts.Skip()
	}
	lot := keyword.LotOf(doc, position)
	if !b.RowsOnly {
		b.addTerms(r, lot, unseen)
	}
	b.wordings = r.AppendWording(b.wordings)
	b.endRow(r.Length(), shorten(lot, keyword.SliceOf(keys.Partition(doc))))
}

// addTerms records the terms and the new words of the row in hand.
func (b *Builder) addTerms(r *keyword.Reader, lot keyword.Lot, unseen []int32) {
	b.touchSlots()
	b.records = doubled(b.records, 2*len(b.written))
	first := len(b.records)
	for term, one := range r.Terms {
		b.record(term, one, first)
	}
	b.record(keyword.AnyChunk, keyword.Listed, first)
	own := b.records[first:]
	for tier := 1; tier <= TierOf(lot); tier++ {
		for _, rec := range own {
			b.record(inTier(b.terms[rec.number].term, tier), keyword.Listed, first)
		}
	}
	for _, term := range r.DocumentTerms() { // these are never sampled, so they need no tiers
		b.record(term, keyword.Listed, first)
	}
	known := len(b.words)
	b.words = r.AppendWords(b.words, unseen, b.met.add)
	for i := range b.words[known:] {
		b.words[known+i].Row = uint32(b.Rows())
	}
}

// Skip appends a row that has no terms.
func (b *Builder) Skip() {
	b.texts.Skip()
	b.endRow(0, 0)
}

func (b *Builder) endRow(length keyword.Length, lot shortLot) {
	b.appendRow(length, lot, len(b.wordings)-b.wordingsSize())
	b.rowEnds = append(b.rowEnds, len(b.records))
	if len(b.records) >= b.most || len(b.terms) >= pieceTerms || len(b.wordings) >= pieceWordings {
		if b.endPiece(); b.Park != nil {
			last := &b.pieces[len(b.pieces)-1]
			*last = b.Park(*last)
		}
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

// doubled makes room for more records. A long slice that is appended to grows by a quarter, and so is copied many times.
func doubled(records []record, more int) []record {
	if cap(records)-len(records) >= more {
		return records
	}
	return slices.Grow(records, max(more, min(len(records), pieceRecords-len(records))))
}

// touchSlots loads those of the written words, in a loop so tight that the cache misses overlap.
func (b *Builder) touchSlots() {
	mask, touched := uint64(len(b.table)-1), uint32(0)
	for i := range b.written {
		touched += b.table[uint64(b.written[i].Term)&mask].last
	}
	runtime.KeepAlive(touched)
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
	b.table = make([]termSlot, min(4*len(old), max(pieceTerms, 2*len(old))))
	for _, slot := range old {
		if slot.last != 0 {
			*b.slotOf(slot.term) = slot
		}
	}
}

// sortTerms first deals the terms into buckets. They are hashes, so each gets a few.
func (b *Builder) sortTerms() {
	buckets := 1 + len(b.terms)/termsPerBucket
	ends := make([]uint32, buckets+1)
	for _, t := range b.terms {
		ends[bucketOf(t.term, buckets)+1]++
	}
	for i := range buckets {
		ends[i+1] += ends[i]
	}
	dealt := slices.Grow(b.dealt[:0], len(b.terms))[:len(b.terms)]
	for _, t := range b.terms {
		end := &ends[bucketOf(t.term, buckets)]
		dealt[*end] = t
		*end++
	}
	start := uint32(0)
	for _, end := range ends[:buckets] {
		slices.SortFunc(dealt[start:end], func(a, b termCount) int { return cmp.Compare(a.term, b.term) })
		start = end
	}
	b.terms, b.dealt = dealt, b.terms
}

// endPiece sorts the records by counting, and encodes them.
func (b *Builder) endPiece() {
	for _, rec := range b.records {
		b.terms[rec.number].count++
	}
	b.sortTerms()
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
	w.lexicon = lexicon{words: slices.Clone(b.words.sorted()), format: b.Format}
	w.body = make([]byte, 0, len(b.wordings)+len(b.wordings)/4+pairsSize(b.Rows())+12*len(b.terms)+2*len(b.records))
	if b.Format == Current {
		w.wordingEnds = make([]uint64, 1, len(b.wordingEnds))
		w.body, w.dictionary = b.texts.Finish(w.body, b.wording, func(size int) {
			w.wordingEnds = append(w.wordingEnds, uint64(size))
			pace.step(128)
		})
		w.body = slices.Grow(w.body, pairsSize(b.Rows())) // a row must have room after it
	} else {
		w.body = append(w.body, b.wordings...)
	}
	w.addPairs(func(yield func(uint32, []keyword.Code) bool) {
		var codes []keyword.Code
		for row := range uint32(b.Rows()) {
			codes = w.codesOf(w.body[w.wordingEnds[row]:w.wordingEnds[row+1]], codes)
			if !yield(row, codes) {
				return
			}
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

func (b *Builder) wording(row uint32) keyword.Wording {
	return b.wordings[b.wordingEnds[row]:b.wordingEnds[row+1]]
}

// Finish returns the index, in the heap. The builder must not be used again.
func (b *Builder) Finish() *Index {
	pieces := b.Pieces()
	if len(pieces) == 1 {
		return pieces[0]
	}
	whole, _ := Join(pieces).Run(context.Background(), "") // only a file, the context or 268 million rows can fail it
	return whole
}

// Pieces is Finish for a caller who will Join them.
func (b *Builder) Pieces() []*Index {
	if b.Rows() > 0 || len(b.pieces) == 0 {
		b.endPiece()
	}
	pieces := b.pieces
	if b.pieces, b.Park, b.table = nil, nil, nil; cap(b.terms) < pieceTerms && cap(b.dealt) < pieceTerms {
		builders.Put(b)
	}
	return pieces
}

// Join begins the merge of all the rows of some pieces, which nobody searches.
func Join(pieces []*Index) *Merge {
	m := NewMerge(pieces, 0)
	m.ReadOnce = true
	for i, piece := range pieces {
		m.Append(i, Run{End: uint32(piece.Rows())}, nil)
	}
	return m
}
