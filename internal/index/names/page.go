package names

import (
	"encoding/binary"
	"iter"
	"sync/atomic"

	"larkmoor.example/picket/internal/schema/keys"
)

// A page is a hash table of fixed size, with linear probing. Readers take no lock, since a record is written before
// the cell that leads to it, and neither changes afterwards. A nil page is empty and has no room.
type page struct {
	// A cell is 0, or a name's tag above the offset of its record in the text.
	cells []atomic.Uint64
	text  []byte

	// These belong to the writer: the number of records, and where the next one goes.
	count, end int
}

// tagOf returns the half of a hash that places a name in the table.
func tagOf(hash uint64) uint64 { return hash >> 32 }

// A record is stored as its steps and its name's length, both as varints, and then its name.
type record struct {
	name  []byte
	steps uint64
}

func (r record) key() uint64 { return step(keys.HashBytes(r.name), r.steps) }

func (r record) appendHeader(b []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(b, r.steps), uint64(len(r.name)))
}

func (r record) size() int {
	var header [2 * binary.MaxVarintLen64]byte
	return len(r.appendHeader(header[:0])) + len(r.name)
}

func (p *page) record(cell uint64) record {
	text := p.text[uint32(cell):]
	steps, n := binary.Uvarint(text)
	length, m := binary.Uvarint(text[n:])
	return record{text[n+m:][:length], steps}
}

func (p *page) home(tag uint64) int { return int(tag * uint64(len(p.cells)) >> 32) }

// probe yields the indexes of cells, without end, from where a tag belongs.
func (p *page) probe(tag uint64) iter.Seq[int] {
	return func(yield func(int) bool) {
		for i := p.home(tag); yield(i); {
			if i++; i == len(p.cells) {
				i = 0
			}
		}
	}
}

// firstWithTag returns the first cell that has a hash's tag, or 0.
func (p *page) firstWithTag(hash uint64) (cell uint64) {
	if p == nil {
		return 0
	}
	for i := range p.probe(tagOf(hash)) {
		if cell = p.cells[i].Load(); cell == 0 || tagOf(cell) == tagOf(hash) {
			break
		}
	}
	return cell
}

// withTag yields the records that have a hash's tag. No other record can have a key that is steps from that hash.
func (p *page) withTag(hash uint64) iter.Seq[record] {
	return func(yield func(record) bool) {
		if p == nil {
			return
		}
		for i := range p.probe(tagOf(hash)) {
			if cell := p.cells[i].Load(); cell == 0 || tagOf(cell) == tagOf(hash) && !yield(p.record(cell)) {
				return
			}
		}
	}
}

func (p *page) hasRoomFor(r record) bool {
	return p != nil && 4*(p.count+1) <= 3*len(p.cells) && p.end+r.size() <= len(p.text)
}

func (p *page) add(tag uint64, r record) {
	cell := tag<<32 | uint64(p.end)
	p.end = len(append(r.appendHeader(p.text[:p.end]), r.name...))
	p.count++
	for i := range p.probe(tag) {
		if p.cells[i].Load() == 0 {
			p.cells[i].Store(cell)
			return
		}
	}
}

// copyOf returns a page of the records to keep, with room for half as many again and for extra bytes besides.
func (p *page) copyOf(keep func(record) bool, extra int) *page {
	var kept []uint64
	size := 0
	for i := 0; p != nil && i < len(p.cells); i++ {
		if cell := p.cells[i].Load(); cell != 0 && keep(p.record(cell)) {
			kept = append(kept, cell)
			size += p.record(cell).size()
		}
	}
	// Offsets start at 1, so that no used cell is 0.
	next := &page{cells: make([]atomic.Uint64, 2*len(kept)+8), text: make([]byte, size+size/2+extra+64), end: 1}
	for _, cell := range kept {
		next.add(tagOf(cell), p.record(cell))
	}
	return next
}
