package fingerprint

import (
	"math"
	"sort"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/markset"
)

// If a sentence has small numbers of its own and gains many footnotes, the ways of telling them apart are too many to try.
// So it is also marked by its skeleton: its words, and how many small numbers are among them. The same words with more than
// mostFootnotes further numbers are held back, whatever those are.

// bones returns the text without its small numbers, and where each of them was in that.
func (f *folded) bones() (bare *folded, places []int) {
	numbers, removed := f.smallNumbers(), 0
	for _, number := range numbers {
		places = append(places, number.start-removed)
		removed += number.end - number.start
	}
	return f.without(numbers), places
}

func countWithin(places []int, s span) int {
	return sort.SearchInts(places, s.end) - sort.SearchInts(places, s.start+1)
}

// counting puts a skeleton's count in the last byte of its digest.
func counting(m mark, numbers int) mark {
	m[markset.MarkSize-1] = byte(numbers)
	return m
}

// markSkeletons marks those of a sentence's cores that have small numbers, but more words.
func markSkeletons(whole string) (marks []mark) {
	if !hasShortNumber(whole) {
		return nil
	}
	for _, c := range coresOf(whole) {
		// A text's first number is never taken for a small one, so a letter goes before it.
		bare, places := foldChunks([]*picketv1.Chunk{{Text: "a " + c.text}}).bones()
		words, numbers := bare.text[1:], countWithin(places, span{1, len(bare.text)})
		if len(words) >= markset.OpeningSize && numbers > 0 && numbers < min(markset.CountWords(c.text), math.MaxUint8) {
			marks = append(marks, counting(markset.NewMark(words, markset.Skeleton), numbers))
		}
	}
	return marks
}

// hasShortNumber is false of a text that has no digit, or only long numbers in ASCII.
func hasShortNumber(text string) bool {
	for digits := range strings.FieldsFuncSeq(text, func(r rune) bool { return !isDigit(r) }) {
		if len(digits) <= footnoteDigits || !isASCII(text) {
			return true
		}
	}
	return false
}

// findSkeletons counts a skeleton as found even without the further numbers, so that it is lifted along with its sentence.
func (f *finder) findSkeletons() {
	if len(f.skeletons.sizes) == 0 {
		return
	}
	bare := *f
	var places []int
	bare.folded, places = f.bones()
	for start := 0; start+markset.OpeningSize <= len(bare.text); start++ {
		for _, length := range f.skeletons.lengthsOf(markset.OpeningSize, markset.OpeningOf(bare.text[start:start+markset.OpeningSize])) {
			passage := span{start, start + length}
			bare.trySkeleton(passage, countWithin(places, passage))
		}
	}
}

func (f *finder) trySkeleton(passage span, numbers int) {
	if numbers == 0 || passage.end > len(f.text) || !f.affords(passage.end-passage.start, passage) {
		return
	}
	words := markset.NewMark(f.text[passage.start:passage.end], markset.Skeleton)
	for own := range min(numbers+1, math.MaxUint8) {
		if m := counting(words, own); f.wanted.has(m) {
			if f.found[m] = true; numbers-own > mostFootnotes {
				f.hitChunks(passage.start, passage.end)
			}
		}
	}
}
