package spelling

import (
	"slices"

	"larkmoor.example/picket/internal/text/keyword"
)

// A Builder makes the rows of new chunks. It must be Reset first.
type Builder struct {
	census census
	// These have the rows' parts one after another, and ends says where each row's stop.
	numbers  []uint32 // in the census, for each word of a text
	literals []string // for the numbers that are literal
	rests    []byte
	ends     []partEnds

	// These are room for one row.
	words  []word
	styles []style
	unseen []int32
	marks  markWriter
}

type partEnds struct{ numbers, literals, rests int }

// Reset forgets the rows.
func (b *Builder) Reset() {
	b.census.reset(512)
	clear(b.literals)
	clear(b.rests)
	clear(b.words)
	b.marks.reset()
	b.numbers, b.literals, b.rests, b.ends = b.numbers[:0], b.literals[:0], b.rests[:0], b.ends[:0]
}

// Skip adds a row without a text.
func (b *Builder) Skip() {
	b.ends = append(b.ends, partEnds{len(b.numbers), len(b.literals), len(b.rests)})
}

// Add adds a row with a text, given its words, and a frame. It returns the positions of the words that no row may have had
// yet. They are valid until the next call, and never nil.
func (b *Builder) Add(text string, written []keyword.WrittenWord, frame []byte) (unseen []int32) {
	b.words, b.styles = slices.Grow(b.words[:0], len(written))[:len(written)], slices.Grow(b.styles[:0], len(written))[:len(written)]
	for i := range written {
		b.styles[i] = b.words[i].read(text, &written[i])
	}
	b.census.touch(b.words)
	if cap(b.numbers)-len(b.numbers) < len(written) { // append would grow it by a quarter, and so copy it many times
		b.numbers = slices.Grow(b.numbers, len(written)+len(b.numbers))
	}

	at, gap, row, known := 0, 0, uint32(len(b.ends)), uint32(len(b.census.entries))
	b.marks.reset()
	b.unseen = slices.Grow(b.unseen[:0], 1)
	for i := range written {
		start, end, number, s := int(written[i].Start), int(written[i].End), literal, b.styles[i]
		if end-start <= longestSpelt {
			number = b.census.add(&b.words[i], row, 1)
		}
		b.numbers = append(b.numbers, number)
		if number >= known {
			b.unseen = append(b.unseen, int32(i))
		}
		if number == literal {
			b.literals, s = append(b.literals, text[start:end]), asSpelt
		}
		if s == asSpelt && start == at+1 && text[at] == ' ' {
			gap++
		} else {
			b.marks.add(mark{gap, text[at:start], s})
			gap = 0
		}
		at = end
	}
	b.marks.add(mark{gap: gap, separator: text[at:]})
	b.marks.flush()
	b.rests = append(appendSized(b.rests, b.marks.marks), frame...)
	b.Skip()
	return b.unseen
}

// read makes w a word of a text, or its beginning if it is too long, and returns its style.
func (w *word) read(text string, written *keyword.WrittenWord) (s style) {
	var bytes spelt
	if text = text[written.Start:]; len(text) >= len(bytes) {
		copy(bytes[:], text[:len(bytes)]) // a constant size takes no call
	} else {
		copy(bytes[:], text)
	}
	size := min(int(written.End-written.Start), longestSpelt)
	keep := &keptBytes[size]
	w.low, w.high = le.Uint64(bytes[:])&keep[0], le.Uint64(bytes[8:])&keep[1]
	// Small letters and digits have this bit, and capitals don't.
	const small = 0x2020202020202020
	if (^w.low&keep[0]|^w.high&keep[1])&small != 0 {
		s = unstyle(bytes[:size])
		w.low, w.high = le.Uint64(bytes[:])&keep[0], le.Uint64(bytes[8:])&keep[1]
	}
	w.high, w.term, w.code = w.high|uint64(size)<<56, written.Term, written.Code
	return s
}

// keptBytes has the masks for the halves of a spelt of each size.
var keptBytes = func() (masks [longestSpelt + 1][2]uint64) {
	for size := range masks {
		masks[size] = [2]uint64{1<<(8*size) - 1, 1<<(8*max(size-8, 0)) - 1}
	}
	return masks
}()

// Finish appends each row, given its wording, and tells ended of the size that follows. It returns the rows' dictionary.
func (b *Builder) Finish(to []byte, wording func(row uint32) keyword.Wording, ended func(size int)) ([]byte, *Dictionary) {
	d, places := b.census.dictionary(len(b.ends))
	packings := d.packings()
	defer packings.release(d)
	var start partEnds
	var codes []keyword.Code
	var picker picker
	for row, end := range b.ends {
		if codes = wording(uint32(row)).AppendCodes(codes[:0]); len(codes) > 0 {
			to = packings.appendPacked(to, codes)
		}
		picker.reset()
		literals := b.literals[start.literals:]
		for i, number := range b.numbers[start.numbers:end.numbers] {
			if number == literal {
				picker.literal(i, []byte(literals[0]))
				literals = literals[1:]
			} else if at := places[number]; at.rank > 0 {
				picker.place(i, at, &b.census.entries[number])
			}
		}
		if end.rests > start.rests {
			to = append(appendSized(to, picker.picks), b.rests[start.rests:end.rests]...)
		}
		ended(len(to))
		start = end
	}
	return to, d
}
