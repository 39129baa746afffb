package inverted

import (
	"container/heap"
	"context"
	"fmt"
	"math/bits"
	"slices"

	"larkmoor.example/picket/internal/index/segment/segfile"
	"larkmoor.example/picket/internal/index/spelling"
	"larkmoor.example/picket/internal/text/keyword"
)

// A Merge makes one index of rows of others.
type Merge struct {
	// ReadOnce says that nobody else reads the inputs, so their files needn't stay in memory.
	ReadOnce bool

	inputs []input
	pieces []piece
	merged columns
	err    error // of an Append, for Run to return

	lender     *Index // has the lists, if the inputs have only rows
	inputsRead func()
}

// An input is an index to be merged, and where its rows go.
type input struct {
	*Index
	// moves has each row's new number plus one, or 0 if the row is left out.
	moves []uint32
}

// A piece is some rows of an input whose wordings are kept.
type piece struct {
	input int32
	rows  Run
}

// NewMerge begins a merge that will have so many rows.
func NewMerge(inputs []*Index, rows int) *Merge {
	m := &Merge{merged: newColumns(rows)}
	for _, x := range inputs {
		m.inputs = append(m.inputs, input{Index: x, moves: make([]uint32, x.Rows())})
	}
	return m
}

// Append makes some rows of an input the next rows. The unwanted ones keep their places, and nothing else.
func (m *Merge) Append(from int, rows Run, unwanted RowSet) {
	if m.err == nil {
		m.err = segfile.Guard(func() error {
			m.appendRows(from, rows, unwanted)
			return nil
		})
	}
}

func (m *Merge) appendRows(from int, rows Run, unwanted RowSet) {
	in := m.inputs[from]
	for row := rows.Start; row < rows.End; row++ {
		if unwanted.Has(row) {
			m.merged.appendRow(0, 0, 0)
			continue
		}
		m.merged.appendRow(in.lengths[row], in.lots[row], 0) // putRows gives it its size
		m.keep(from, row, uint32(m.merged.Rows()-1))
	}
}

// keep notes where a row of an input goes.
func (m *Merge) keep(from int, row, to uint32) {
	m.inputs[from].moves[row] = to + 1
	if last := len(m.pieces) - 1; last >= 0 && m.pieces[last].input == int32(from) && m.pieces[last].rows.End == row {
		m.pieces[last].rows.End++
	} else {
		m.pieces = append(m.pieces, piece{int32(from), Run{Start: row, End: row + 1}})
	}
}

// TakeListsOf has the merge take only the rows from its inputs, and all else from an index that has those rows in the same places.
// Once the rows are written it calls inputsRead, which may close the inputs.
func (m *Merge) TakeListsOf(x *Index, inputsRead func()) { m.lender, m.inputsRead = x, inputsRead }

// handOver checks the inputs, lets them go, and returns the merge that goes on with the lender.
func (m *Merge) handOver(ctx context.Context) (*Merge, error) {
	if err := m.checkInputs(ctx); err != nil {
		return nil, err
	}
	m.inputs = nil
	m.inputsRead()
	rest := NewMerge([]*Index{m.lender}, 0)
	for row := range uint32(m.merged.Rows()) {
		if m.merged.lots[row] != 0 { // it is not blank
			rest.keep(0, row, row)
		}
	}
	return rest, nil
}

// checkInputs must follow the reading, to cover all that was read.
func (m *Merge) checkInputs(ctx context.Context) error {
	for _, in := range m.inputs {
		if err := in.Check(ctx.Err); err != nil {
			return err
		}
	}
	return nil
}

// readAhead is for the time of a merge. The files are mapped for searches, which want none.
func (m *Merge) readAhead(on bool) {
	for _, in := range m.inputs {
		if in.file != nil {
			in.file.ReadAhead(on)
		}
	}
}

// wordings yields each merged row that is kept, with the codes of its wording.
func (m *Merge) wordings(yield func(uint32, []keyword.Code) bool) {
	var codes []keyword.Code
	for _, p := range m.pieces {
		in := m.inputs[p.input]
		for row := p.rows.Start; row < p.rows.End; row++ {
			codes = in.codesOf(in.stored(row), codes)
			if !yield(in.moves[row]-1, codes) {
				return
			}
		}
	}
}

// Run returns the merged index. Unless path is empty, it is written there as it is made, and mapped. The merge then
// needs about thirty bytes of memory a row, and two a term, however long the texts are. If an input's file is damaged, its
// error wraps segfile.ErrDamaged.
func (m *Merge) Run(ctx context.Context, path string) (x *Index, err error) {
	if m.err != nil {
		return nil, m.err
	}
	err = segfile.Guard(func() (err error) {
		x, err = m.run(ctx, path)
		return err
	})
	return x, err
}

func (m *Merge) run(ctx context.Context, path string) (*Index, error) {
	if m.merged.Rows() > MaxRows {
		return nil, fmt.Errorf("a segment of %d rows is too large for its postings: use more shards", m.merged.Rows())
	}
	terms, size := 0, 0
	for _, in := range m.inputs {
		terms, size = terms+in.terms, size+len(in.body)
	}
	if m.lender != nil {
		terms, size = m.lender.terms, len(m.lender.body)
	}
	m.readAhead(true)
	defer m.readAhead(false)
	w := merger{writer: newWriter(m.merged, terms)}
	w.format = Current
	for _, in := range m.inputs {
		w.format = min(w.format, in.format)
	}
	if path == "" {
		w.body = make([]byte, 0, size)
		if err := w.run(ctx, m); err != nil {
			return nil, err
		}
		return w.index(), nil
	}

	var err error
	if w.file, err = segfile.CreateGrowing(path, w.format.String()); err != nil {
		return nil, err
	}
	defer w.file.Discard()
	if err := w.run(ctx, m); err != nil {
		return nil, err
	}
	if err := w.file.Commit(); err != nil {
		return nil, err
	}
	return Open(ctx, path)
}

type merger struct {
	*writer
	pace pacer
	// A term's postings are gathered, and then put in their new order in one of two ways. Few are sorted, and many
	// are scattered.
	gathered, spare []rowPosting
	starts          [1 << maxDigitBits]uint32
	byRow           []keyword.Posting
	taken           []uint64 // a bitmap of byRow
}

// A source reads an input's entries in turn.
type source struct {
	input
	term          keyword.Term
	encoded, rest []byte
}

func (s *source) advance() bool {
	if len(s.rest) == 0 {
		return false
	}
	s.term, s.encoded, s.rest = cutEntry(s.rest)
	return true
}

// sources is a heap, with the least term first.
type sources []*source

func (h sources) Len() int           { return len(h) }
func (h sources) Less(i, j int) bool { return h[i].term < h[j].term }
func (h sources) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *sources) Push(s any)        { *h = append(*h, s.(*source)) }
func (h *sources) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// putRows writes the rows that are kept, and notes where each row ends.
func (m *merger) putRows(ctx context.Context, of *Merge) error {
	var texts *spelling.Merger
	if m.format == Current {
		texts = m.mergeDictionaries(of.inputs)
	}
	var stored, room []byte
	for _, p := range of.pieces {
		in := of.inputs[p.input]
		for row := p.rows.Start; row < p.rows.End; row++ {
			if texts != nil {
				stored = texts.AppendRow(stored[:0], int(p.input), in.stored(row))
			} else {
				stored, _ = in.unverifiedWording(row, &room)
			}
			m.put(stored)
			m.wordingEnds[in.moves[row]] = uint64(m.flushed + len(m.body))
			m.pace.step(len(stored) / 2)
			if err := m.failure(ctx); err != nil {
				return err
			}
		}
	}
	for row := range m.Rows() { // those that are left out end where they start
		m.wordingEnds[row+1] = max(m.wordingEnds[row+1], m.wordingEnds[row])
	}
	if texts != nil {
		m.dictionary = texts.Finish()
	}
	return nil
}

func (m *merger) run(ctx context.Context, of *Merge) (err error) {
	if err := m.putRows(ctx, of); err != nil {
		return err
	}
	if of.lender != nil {
		if of, err = of.handOver(ctx); err != nil {
			return err
		}
		of.readAhead(true)
		defer of.readAhead(false)
	}
	m.addPairs(of.wordings)
	var open sources
	for _, in := range of.inputs {
		if s := (&source{input: in, rest: in.entries()}); s.advance() {
			heap.Push(&open, s)
		}
	}
	for terms := 1; len(open) > 0; terms++ {
		if of.ReadOnce && terms%termsBetweenForgets == 0 {
			of.forgetInputs()
		}
		term := open[0].term
		for m.gathered = m.gathered[:0]; len(open) > 0 && open[0].term == term; {
			m.gather(open[0])
			if open[0].advance() {
				heap.Fix(&open, 0)
			} else {
				heap.Pop(&open)
			}
		}
		m.order()
		m.addList(term, m.gathered)
		m.pace.step(16 + len(m.gathered))
		if err := m.failure(ctx); err != nil {
			return err
		}
	}
	if m.file != nil {
		m.endBody()
	}
	m.mergeVocabularies(of.inputs)
	if m.file != nil {
		m.file.Add(m.dictionaryArrays()...)
	}
	return of.checkInputs(ctx)
}

const termsBetweenForgets = 1 << 20

func (m *Merge) forgetInputs() {
	for _, in := range m.inputs {
		if in.file != nil {
			in.file.Forget()
		}
	}
}

// failure says why the merge should end at once, if it should.
func (m *merger) failure(ctx context.Context) error {
	if m.file != nil && m.file.Err() != nil {
		return m.file.Err()
	}
	return ctx.Err()
}

// gather appends the postings of a source's list that are kept, with their new rows.
func (m *merger) gather(s *source) {
	const rowsAtOnce = 1 << 18
	l, step := openList(s.encoded, s.Rows()), uint32(rowsAtOnce)
	if l.form == plain {
		step = MaxRows
	}
	for start := uint32(0); start < uint32(s.Rows()); start += step {
		kept := len(m.gathered)
		all := l.appendRun(m.gathered, Run{Start: start, End: min(start+step, uint32(s.Rows()))})
		for _, p := range all[kept:] {
			move := s.moves[p.row()]
			all[kept] = pack(move-1, p.posting())
			if move != 0 {
				kept++
			}
		}
		m.pace.step(len(all) - len(m.gathered))
		m.gathered = all[:kept]
	}
}

// scatterShare says that a term's postings are scattered if more than one row in so many has it.
const scatterShare = 64

// order puts the gathered postings in the order of their rows.
func (m *merger) order() {
	switch count := len(m.gathered); {
	case slices.IsSorted(m.gathered):
	case count < 48:
		slices.Sort(m.gathered)
	case count > m.Rows()/scatterShare:
		m.scatter()
	default:
		m.radixSort()
	}
}

func (m *merger) scatter() {
	if m.byRow == nil {
		m.byRow, m.taken = make([]keyword.Posting, m.Rows()), make([]uint64, groupsOf(m.Rows()))
	}
	byRow, taken, ordered := m.byRow, m.taken, m.gathered[:0]
	for some := range slices.Chunk(m.gathered, 1<<16) {
		for _, p := range some {
			byRow[p.row()] = p.posting()
			taken[p.row()/64] |= 1 << (p.row() % 64)
		}
		m.pace.step(len(some))
	}
	for i, word := range taken {
		for ; word != 0; word &= word - 1 {
			row := uint32(64*i + bits.TrailingZeros64(word))
			ordered = append(ordered, pack(row, byRow[row]))
		}
	}
	clear(taken)
}

const maxDigitBits = 11

// radixSort uses digits that have about as many values as there are postings.
func (m *merger) radixSort() {
	rowBits := bits.Len(uint(m.Rows()))
	passes := 1 + (rowBits-1)/min(maxDigitBits, bits.Len(uint(len(m.gathered))))
	digitBits := 1 + (rowBits-1)/passes
	m.spare = slices.Grow(m.spare[:0], len(m.gathered))[:len(m.gathered)]
	for pass := range passes {
		from, to, starts := m.gathered, m.spare, m.starts[:1<<digitBits]
		shift, mask := uint(pass*digitBits)%32, uint32(len(starts)-1)
		clear(starts)
		for _, p := range from {
			starts[p.row()>>shift&mask]++
		}
		var total uint32
		for digit, count := range starts {
			starts[digit], total = total, total+count
		}
		for _, p := range from {
			start := &starts[p.row()>>shift&mask]
			to[*start] = p
			*start++
		}
		m.gathered, m.spare = to, from
		m.pace.step(len(from) / 4)
	}
}
