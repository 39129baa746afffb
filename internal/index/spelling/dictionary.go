package spelling

import (
	"bytes"
	"encoding/binary"
	"slices"

	"larkmoor.example/picket/internal/index/kernel"
	"larkmoor.example/picket/internal/text/keyword"
)

var le = binary.LittleEndian

// A Dictionary has the words of one segment's texts. Each code leads to a bucket, which has its commonest word first.
type Dictionary struct {
	Shorts kernel.Shorts
	// Starts has the first entry of each bucket, and then the end. The number of buckets is a power of two.
	Starts  []uint32
	Entries []Entry
}

// A spelt has a word's bytes, zeros, and last the word's size. A longer word is in no dictionary.
type spelt [16]byte

const longestSpelt = len(spelt{}) - 1

func (s *spelt) bytes() []byte { return s[:s[longestSpelt]%16] }

// An Entry is one word. It is stored format, and all zeros once no row has the word.
type Entry struct {
	spelt spelt
	// Term leads to the rows that may have the word, and Row is one that does.
	Term keyword.Term
	Row  uint32
	// count is about how often the texts have the word.
	count uint32
	code  keyword.Code
	_     [6]byte
}

// IsBlank reports whether the entry has no word.
func (e *Entry) IsBlank() bool { return e.count == 0 }

// mostBuckets gives every code a bucket of its own.
const mostBuckets = 1 << 15

func bucketOf(code keyword.Code, buckets int) uint32 {
	const values = 160 // of a code's bytes
	return (uint32(code>>8)*values + uint32(code&255)) & uint32(buckets-1)
}

// firstOf returns the first entry of a code's bucket.
func (d *Dictionary) firstOf(code keyword.Code) uint32 {
	return d.Starts[bucketOf(code, len(d.Starts)-1)]
}

// literal is the number of a word that is spelt in its row.
const literal = ^uint32(0)

// A Reader reads rows' texts. Its zero value is ready, and one goroutine uses it at a time.
type Reader struct {
	codes []keyword.Code
	// numbers has the entry of each word of the text, and literals the bytes of those that have none.
	numbers  []uint32
	literals [][]byte
	// rest is the marks and the frame.
	rest []byte
	room []byte
}

// cut reads a row's codes and its rest, and returns the codes of its text and their picks.
func (r *Reader) cut(d *Dictionary, row Row) (codes []keyword.Code, picks []byte, hasText bool) {
	var rest []byte
	r.codes, rest = d.Codes(r.codes, row)
	picks, r.rest = cutSized(rest)
	if marks, _ := cutSized(r.rest); len(marks) == 0 {
		return nil, nil, false
	}
	return textCodes(r.codes, row.Heads()), picks, true
}

// Read makes a row the current one, and reports whether it has a text.
func (r *Reader) Read(d *Dictionary, row Row) bool {
	r.numbers, r.literals = r.numbers[:0], r.literals[:0]
	codes, picks, hasText := r.cut(d, row)
	if !hasText {
		return false
	}
	r.numbers = slices.Grow(r.numbers, len(codes))[:len(codes)]
	for i, code := range codes {
		r.numbers[i] = d.firstOf(code)
	}
	for p, picks := cutPick(picks, -1); p.word >= 0 && p.word < len(codes); p, picks = cutPick(picks, p.word) {
		r.numbers[p.word] += p.rank
		if p.isLiteral {
			r.numbers[p.word], r.literals = literal, append(r.literals, p.literal)
		}
	}
	return true
}

// Entries yields the number of each entry that the current row's text has.
func (r *Reader) Entries(yield func(uint32) bool) {
	for _, number := range r.numbers {
		if number != literal && !yield(number) {
			return
		}
	}
}

// Has reports whether a row's text has the word of an entry.
func (r *Reader) Has(d *Dictionary, row Row, entry uint32) bool {
	wording, _ := d.Wording(row, &r.room) // which takes a tenth of the time, and rules out other forms of a stem
	code := bytes.TrimRight(le.AppendUint16(make([]byte, 0, 2), uint16(d.Entries[entry].code)), "\x00")
	return bytes.Contains(wording, code) && r.Read(d, row) && slices.Contains(r.numbers, entry)
}

// Frame returns the frame of a row, which is empty if it has no text.
func (r Row) Frame() []byte {
	heads, rest := r.cut()
	tails := 0
	for _, head := range heads {
		tails += int(head / longHead)
	}
	_, rest = cutSized(rest[min(tails, len(rest)):])
	marks, frame := cutSized(rest)
	if len(marks) == 0 {
		return nil
	}
	return frame
}

// AppendText appends the current row's text. It reports false if the row's parts don't agree, as they may not while it is erased.
func (r *Reader) AppendText(to []byte, d *Dictionary) (_ []byte, ok bool) {
	size := 0
	for _, number := range r.numbers { // a loop so tight that its cache misses overlap
		if number < uint32(len(d.Entries)) {
			size += 1 + int(d.Entries[number].spelt[longestSpelt])
		} else if number != literal {
			return to, false
		}
	}
	to = slices.Grow(to, size+len(spelt{})+2*len(r.rest))
	var m markReader
	m.marks, _ = cutSized(r.rest)
	m.next()
	literals := r.literals
	for _, number := range r.numbers {
		if m.gap != 0 {
			to = append(to, ' ')
		} else {
			to = append(to, m.separator...)
		}
		start := len(to)
		if number == literal {
			to, literals = append(to, literals[0]...), literals[1:]
		} else {
			word := &d.Entries[number].spelt
			to = slices.Grow(to, len(word))
			*(*spelt)(to[start : start+len(word)]) = *word
			to = to[:start+len(word.bytes())]
		}
		if m.gap == 0 {
			m.style.restyle(to[start:])
			m.next()
		} else {
			m.gap--
		}
	}
	return append(to, m.separator...), m.gap == 0 && m.again == 0 && len(m.marks) == 0
}
