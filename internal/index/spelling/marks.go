package spelling

import (
	"encoding/binary"
	"strings"
)

// A mark is about the word that follows so many which need none. It has the word's style and the separator before it. A
// last mark, of no word, has what ends the text.
//
//	mark      = usual:1
//	          | againMark:1 times:uvarint     the last mark, for each of so many next words
//	          | otherMark+min(gap, farGap):1 [gap-farGap:uvarint] separator
//	separator = number*4+style:1 [size:uvarint bytes]
//	          | number*4+padded:1 spaces*4+style:uvarint [size:uvarint bytes]     with more spaces after it
//
// The tables below are stored format. They depend on no segment, so a merge copies marks as they are.

// A style says which of a word's ASCII letters are capitals. The dictionary has the word without them.
type style uint8

const (
	asSpelt style = iota
	capitalized
	allCapitals
	padded // is no style
)

// separators are those that take one byte. Any other is written out, after the number that follows theirs.
var separators = [...]string{
	" ", "", ", ", ". ", " (", ") ", "-", "'", ".", "; ", ": ", "/", "\n", "\n\n", ".\n", ".\n\n", ",", " \"", "\" ", "), ", "). ", " $", "% ",
	"’", " “", "” ", " - ", " – ", " — ", "? ", "! ", " & ", ":", "_", "@", "(", ")", ") (", ")(", ", (", "; (", ": (", ". (", " [", "] ",
	" (\"", "\") ", "\"), ", "\"). ", "\", ", "\". ", "., ", "  ", ".  ", "\r\n", ":\n", ",\n", "\n- ", " | ", " £", "\t", "、", "。",
}

const writtenOut = len(separators)

// usualMarks take one byte, if their gaps are below so many.
var usualMarks = [...]struct {
	separator string
	style     style
	gaps      int
}{
	{" ", capitalized, 32}, {", ", asSpelt, 48}, {". ", capitalized, 48}, {" ", allCapitals, 12}, {", ", capitalized, 16},
	{" (", asSpelt, 16}, {") ", asSpelt, 6}, {"-", asSpelt, 16}, {"'", asSpelt, 4}, {".", asSpelt, 12}, {",", asSpelt, 2},
	{"", capitalized, 1}, {"", asSpelt, 4}, {", ", allCapitals, 4}, {"\n", asSpelt, 2},
}

const againMark, otherMark, farGap = 223, 224, 31

type mark struct {
	gap       int
	separator string
	style     style
}

// These lead from a usual mark's byte to its meaning, and from a separator's number and a style to its first byte.
var usualByByte, usualBySeparator = func() (byByte [againMark]mark, bySeparator [writtenOut + 1][4]struct{ first, gaps int }) {
	next := 0
	for _, m := range usualMarks {
		of := &bySeparator[numberOf(m.separator)][m.style]
		of.first, of.gaps = next, m.gaps
		for gap := range m.gaps {
			byByte[next] = mark{gap, m.separator, m.style}
			next++
		}
	}
	return byByte, bySeparator
}()

func numberOf(separator string) int {
	for i := range separators {
		if separators[i] == separator {
			return i
		}
	}
	return writtenOut
}

func (m mark) appendTo(to []byte) []byte {
	number, spaces := numberOf(m.separator), 0
	if usual := usualBySeparator[number][m.style]; m.gap < usual.gaps {
		return append(to, byte(usual.first+m.gap))
	}
	to = append(to, byte(otherMark+min(m.gap, farGap)))
	if m.gap >= farGap {
		to = binary.AppendUvarint(to, uint64(m.gap-farGap))
	}
	if number == writtenOut && strings.HasSuffix(m.separator, "  ") {
		spaces = len(m.separator) - len(strings.TrimRight(m.separator, " ")) - 1
		m.separator = m.separator[:len(m.separator)-spaces]
		number = numberOf(m.separator)
	}
	if spaces > 0 {
		to = binary.AppendUvarint(append(to, byte(number<<2|int(padded))), uint64(spaces<<2|int(m.style)))
	} else {
		to = append(to, byte(number<<2|int(m.style)))
	}
	if number == writtenOut {
		to = append(binary.AppendUvarint(to, uint64(len(m.separator))), m.separator...)
	}
	return to
}

// A markWriter writes the marks of one row.
type markWriter struct {
	marks []byte
	// last is the latest mark but for its gap. It has come so many times again, which are yet to be written.
	last  mark
	again int
}

func (w *markWriter) reset() { *w = markWriter{marks: w.marks[:0], last: mark{gap: -1}} }

func (w *markWriter) add(m mark) {
	if m == w.last {
		w.again++
		return
	}
	w.flush()
	w.marks, w.last = m.appendTo(w.marks), mark{0, m.separator, m.style}
}

// flush follows the last add.
func (w *markWriter) flush() {
	if w.again == 1 {
		w.marks = w.last.appendTo(w.marks)
	} else if w.again > 1 {
		w.marks = binary.AppendUvarint(append(w.marks, againMark), uint64(w.again))
	}
	w.again = 0
}

// A markReader reads the marks of one row. Its mark has a negative gap once there are no more.
type markReader struct {
	mark
	marks []byte
	again uint64
}

// mostSpaces is more than a chunk can have. It bounds what a damaged row is read as.
const mostSpaces = 16 << 20

func (r *markReader) next() {
	if r.again == 0 && len(r.marks) == 0 {
		r.gap = -1
		return
	}
	if r.again > 0 {
		r.gap, r.again = 0, r.again-1
		return
	}
	switch first := r.byte(); {
	case first < againMark:
		r.mark = usualByByte[first]
	case first == againMark:
		r.gap, r.again = 0, r.number()-1
	default:
		r.gap = int(first - otherMark)
		if r.gap == farGap {
			r.gap += int(r.number())
		}
		r.readSeparator()
	}
}

func (r *markReader) readSeparator() {
	number, spaces := int(r.byte()), 0
	number, r.style = number>>2, style(number&3)
	if r.style == padded {
		both := r.number()
		spaces, r.style = int(both>>2%mostSpaces), style(both&3)
	}
	if number < writtenOut {
		r.separator = separators[number]
	} else {
		var written []byte
		written, r.marks = cutSized(r.marks)
		r.separator = string(written)
	}
	r.separator += strings.Repeat(" ", spaces)
}

func (r *markReader) byte() (b byte) {
	if len(r.marks) > 0 {
		b, r.marks = r.marks[0], r.marks[1:]
	}
	return b
}

func (r *markReader) number() uint64 {
	number, n := binary.Uvarint(r.marks)
	r.marks = r.marks[max(n, 0):]
	return number
}

// restyle gives a word the capitals of a style.
func (s style) restyle(word []byte) {
	if s == capitalized {
		word = word[:min(1, len(word))]
	}
	for i := 0; s != asSpelt && i < len(word); i++ {
		if word[i]-'a' < 26 {
			word[i] -= 'a' - 'A'
		}
	}
}

// unstyle takes the capitals of a style out of a word, and returns that style. A word that has none of them stays as it is.
func unstyle(word []byte) style {
	capitals, small := 0, 0
	for _, c := range word {
		if c-'A' < 26 {
			capitals++
		} else if c-'a' < 26 {
			small++
		}
	}
	s := allCapitals
	switch {
	case capitals == 1 && word[0]-'A' < 26:
		s = capitalized
	case capitals == 0 || small > 0:
		return asSpelt
	}
	for i, c := range word {
		if c-'A' < 26 {
			word[i] += 'a' - 'A'
		}
	}
	return s
}
