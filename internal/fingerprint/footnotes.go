package fingerprint

import (
	"regexp"
	"slices"
	"sort"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// In plain text nothing tells a footnote's mark from any other small number. So marked text
// is also found where it has gained such numbers. Where a number has changed, it is new text.
const (
	footnoteDigits = 3
	// mostFootnotes bounds how many numbers one mark is tried without. Those that touch a word are all left out anyway.
	mostFootnotes = 3
)

// A span is part of the folded text.
type span struct{ start, end int }

// smallNumbers returns the numbers that could be footnotes' marks, in order.
func (f *folded) smallNumbers() (numbers []span) {
	isNumericAt := func(i int) bool { return i >= 0 && i < len(f.text) && isNumeric(rune(f.text[i])) }
	for start := 1; start < len(f.text); start++ {
		if first := rune(f.text[start]); !isDigit(first) || first == '0' || f.gaps[start] == inNumber {
			continue
		}
		end := start + 1
		for f.gaps[end] == inNumber {
			end++
		}
		// After another number, it may be a group of thousands or one cell of many.
		continues := isNumericAt(start-1) && (end-start == footnoteDigits || isNumericAt(end))
		if end-start <= footnoteDigits && !continues {
			numbers = append(numbers, span{start, end})
		}
	}
	return numbers
}

// findFootnoted looks for marked text that has small numbers among its words.
func (f *finder) findFootnoted() {
	numbers := f.smallNumbers()
	for start := 0; start < len(f.text) && len(numbers) > 0; start++ {
		if numbers[0].start <= start {
			numbers = numbers[1:]
		}
		if f.gaps[start] == betweenWords {
			f.skipNumbers(start, nil, start, numbers, mostFootnotes)
		}
	}
}

// skipNumbers tries the marks that begin at start, have the text in head, and go on at resume.
// It then leaves out each of the later numbers in turn, and so on, up to most of them.
func (f *finder) skipNumbers(start int, head []byte, resume int, later []span, most int) {
	opening := f.text[resume:]
	if len(head) > 0 {
		opening = slices.Concat(head, opening[:min(len(opening), openingSize)])
	}
	reach := openingSize
	for size, byOpening := range f.lengths {
		for _, length := range byOpening[openingOf(opening[:min(len(opening), size)])] {
			reach = max(reach, length)
			if end := resume + length - len(head); len(head) > 0 && resume < end && end <= len(f.text) {
				f.tryJoined(slices.Concat(head, f.text[resume:end]), span{start, end})
			}
		}
	}
	inReach := sort.Search(len(later), func(i int) bool { return len(head)+later[i].start-resume >= reach })
	for i := 0; i < inReach && most > 0; i++ {
		f.skipNumbers(start, slices.Concat(head, f.text[resume:later[i].start]), later[i].end, later[i+1:], most-1)
	}
}

// tryJoined takes what is left of a span without its footnotes.
func (f *finder) tryJoined(text []byte, whole span) {
	endsWord := f.gaps[whole.end] == betweenWords || f.gaps[whole.end] == inWord && isDigit(rune(f.text[whole.end]))
	m := newMark(text, anywhere)
	for _, m := range []mark{m, m.as(sentence)} {
		if f.wanted[m] && endsWord {
			f.found[m] = true
			f.hitChunks(whole.start, whole.end)
		}
	}
}

// Decimals may be a footnote's mark after a full stop, unless another stop or more of their sentence follows.
// Retracted text is marked without them only if they are one digit, since two are usually a price's.
var (
	falseDecimals = regexp.MustCompile(`(\d\.)\d{1,3}` + sentenceIsOver)
	falseTenths   = regexp.MustCompile(`(\d\.)\d` + sentenceIsOver)
)

const sentenceIsOver = `(\s+[^\s\p{Ll}]|\s*$)`

// findBeforeDecimals looks for a marked sentence that ends with a number, which its footnote's mark seems to continue.
func (f *finder) findBeforeDecimals(marks []mark, chunks []*picketv1.Chunk) {
	parted, changed := make([]*picketv1.Chunk, len(chunks)), false
	for i, chunk := range chunks {
		parted[i] = &picketv1.Chunk{Text: falseDecimals.ReplaceAllString(chunk.GetText(), "$1$2")}
		changed = changed || len(parted[i].GetText()) != len(chunk.GetText())
	}
	if !changed {
		return
	}
	other := newFinder(slices.DeleteFunc(slices.Clone(marks), func(m mark) bool { return m.kind() != sentence }), parted)
	other.found, other.hit = f.found, f.hit
	other.findWhole()
	other.findFootnoted()
}
