package spelling

import (
	"cmp"
	"math"
	"math/bits"
	"runtime"
	"slices"

	"larkmoor.example/picket/internal/text/keyword"
)

// mostWords bounds the memory of a census, at 56 MB. The words that come after so many are spelt in their rows.
const mostWords = 1 << 20

// A census numbers different words as they come, and counts them.
type census struct {
	entries []Entry
	cells   []uint32 // a hash table of numbers plus one; its size is a power of two
}

// reset makes room for about so many words.
func (c *census) reset(words int) {
	clear(c.entries) // so that an idle census keeps no text
	size := 1 << bits.Len(uint(4*min(max(words, 64), mostWords)-1))
	c.entries, c.cells = c.entries[:0], slices.Grow(c.cells[:0], size)[:size]
	clear(c.cells)
}

// A word is what tells one entry from another.
type word struct {
	low, high uint64 // the halves of its spelt
	term      keyword.Term
	code      keyword.Code
}

func (e *Entry) word() word {
	return word{le.Uint64(e.spelt[:]), le.Uint64(e.spelt[8:]), e.Term, e.code}
}

func (w *word) hash() uint32 {
	return uint32((uint64(w.term) ^ (w.low+w.high*31)*0x9e3779b97f4a7c15) >> 32)
}

// touch loads what add will read first for some words, in a loop so tight that the cache misses overlap.
func (c *census) touch(words []word) {
	if len(c.entries) == 0 {
		return
	}
	mask, touched := uint32(len(c.cells)-1), uint32(0)
	for i := range words {
		touched += c.entries[max(c.cells[words[i].hash()&mask], 1)-1].count
	}
	runtime.KeepAlive(touched)
}

// cell returns the cell that has a word, or the empty one where it belongs.
func (c *census) cell(w *word) *uint32 {
	mask := uint32(len(c.cells) - 1)
	for at := w.hash(); ; at++ {
		cell := &c.cells[at&mask]
		if *cell == 0 {
			return cell
		}
		e := &c.entries[*cell-1]
		if (le.Uint64(e.spelt[:])^w.low)|(le.Uint64(e.spelt[8:])^w.high)|uint64(e.Term^w.term)|uint64(e.code^w.code) == 0 {
			return cell
		}
	}
}

// add counts a word of a row so many times, and returns its number or literal.
func (c *census) add(w *word, row, times uint32) uint32 {
	cell := c.cell(w)
	if *cell != 0 {
		e := &c.entries[*cell-1]
		e.count = uint32(min(uint64(e.count)+uint64(times), math.MaxUint32))
		return *cell - 1
	}
	if len(c.entries) == mostWords {
		return literal
	}
	e := Entry{Term: w.term, Row: row, count: times, code: w.code}
	le.PutUint64(e.spelt[:], w.low)
	le.PutUint64(e.spelt[8:], w.high)
	c.entries = append(c.entries, e)
	*cell = uint32(len(c.entries))
	if 4*len(c.entries) > len(c.cells) {
		c.grow()
	}
	return uint32(len(c.entries) - 1)
}

func (c *census) grow() {
	c.cells = make([]uint32, min(4*len(c.cells), 4*mostWords))
	for i := range c.entries {
		w := c.entries[i].word()
		*c.cell(&w) = uint32(i + 1)
	}
}

// leastCount returns how often so many rows must have a word for it to get an entry. An entry takes the room of five
// literals. A small segment keeps rarer words too, since a merge never makes an entry of a literal.
func leastCount(rows int) uint32 { return uint32(1 + min(4, rows>>15)) }

// A place is where a word of a census went in a dictionary.
type place struct{ entry, rank uint32 }

// nowhere is the place of a word that is spelt in its rows.
var nowhere = place{literal, literal}

// dictionary returns that of so many rows, and the place of each word of the census.
func (c *census) dictionary(rows int) (*Dictionary, []place) {
	least, buckets := leastCount(rows), min(1<<bits.Len(uint(len(c.entries))), mostBuckets)
	d := &Dictionary{Starts: make([]uint32, buckets+1)}
	places := make([]place, len(c.entries))
	for i := range c.entries {
		if e := &c.entries[i]; e.count >= least {
			d.Starts[bucketOf(e.code, buckets)]++
		} else {
			places[i] = nowhere
		}
	}
	for i := range buckets {
		d.Starts[i+1] += d.Starts[i]
	}
	// Each of order has a count, reversed, above a number. Dealing them takes each bucket's start back from its end.
	order := make([]uint64, d.Starts[buckets])
	for i := range c.entries {
		if e := &c.entries[i]; e.count >= least {
			start := &d.Starts[bucketOf(e.code, buckets)]
			*start--
			order[*start] = uint64(^e.count)<<32 | uint64(i)
		}
	}
	d.Entries = make([]Entry, len(order))
	for i, start := range d.Starts[:buckets] {
		bucket := order[start:d.Starts[i+1]]
		if len(bucket) > 1 {
			slices.Sort(bucket)
		}
		for rank, word := range bucket {
			at := place{start + uint32(rank), uint32(rank)}
			d.Entries[at.entry], places[uint32(word)] = c.entries[uint32(word)], at
		}
	}
	d.chooseShorts()
	return d, places
}

// chooseShorts gives the short heads to the commonest codes, and any that are left to stop words.
func (d *Dictionary) chooseShorts() {
	const free = longHead - 2
	// Codes that are too rare to be among the commonest are not sorted.
	var bySize [33]int
	for i := range d.Entries {
		bySize[bits.Len32(d.Entries[i].count)]++
	}
	size := len(bySize) - 1
	for enough := bySize[size]; size > 2 && enough < 2*free; enough += bySize[size] {
		size--
	}
	var common []*Entry
	for i := range d.Entries {
		if bits.Len32(d.Entries[i].count) >= size {
			common = append(common, &d.Entries[i])
		}
	}
	slices.SortFunc(common, func(a, b *Entry) int { return cmp.Compare(b.count, a.count) })
	codes := append(make([]keyword.Code, 0, longHead), keyword.SectionCode, keyword.NameCode)
	choose := func(code keyword.Code) {
		if len(codes) < longHead && !slices.Contains(codes, code) {
			d.setShort(byte(len(codes)), code)
			codes = append(codes, code)
		}
	}
	d.setShort(1, keyword.NameCode)
	for _, e := range common {
		choose(e.code)
	}
	for stop := range keyword.StopCodes() {
		choose(keyword.Code(1 + stop))
	}
}
