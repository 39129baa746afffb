// Package wording tells an edit of a document from another document that has taken its id, without their texts.
//
// Likeness alone won't do, since two claims on one form are alike. They differ in their particulars: names, numbers, dates
// and addresses. So an edit is a text with the same particulars, and at least half of the same pairs of words.
package wording

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math"
	"math/bits"
	"strings"
	"unicode"

	"github.com/zeebo/xxh3"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// A wording is stored. It has a one-permutation MinHash of the pairs of words, a byte to a bin, and then a hash of the
// set of particulars. Another format must have another size.
const (
	bins = 32
	size = bins + 4
)

// A word is hashed without the marks around it.
type word struct {
	hash uint64
	// firstFrom is the least position from which a particular is the first of its kind. Other words have math.MaxInt.
	firstFrom int
	// before is what divides it from the word before.
	before gap
}

func wordsOf(chunks []*picketv1.Chunk) (words []word) {
	after, next := map[uint64]int{}, space
	for _, chunk := range chunks {
		for line := range strings.FieldsFuncSeq(chunk.GetText(), func(r rune) bool { return r == '\n' || r == '\r' }) {
			for field := range fields(line) {
				text := strings.TrimLeftFunc(field, unicode.IsPunct)
				if len(text) < len(field) {
					next = max(next, pause)
				}
				if text = strings.TrimRightFunc(text, unicode.IsPunct); text != "" {
					w := word{xxh3.HashString(text), math.MaxInt, next}
					if strings.ContainsFunc(text, isParticular) {
						w.firstFrom, after[w.hash] = after[w.hash], len(words)+1
					}
					words, next = append(words, w), space
				}
				next = max(next, gapAfter(field))
			}
			next = stop
		}
	}
	return words
}

// fields splits a line at its spaces, and after the marks that need none.
func fields(line string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for field := range strings.FieldsSeq(line) {
			start, ended := 0, false
			for i, r := range field {
				if ended {
					if !yield(field[start:i]) {
						return
					}
					start = i
				}
				ended = r > unicode.MaxLatin1 && (r == '—' || unicode.In(r, unicode.Terminal_Punctuation, unicode.Ps, unicode.Pe))
			}
			if !yield(field[start:]) {
				return
			}
		}
	}
}

// A sketch is the wording of the words from start to end.
type sketch struct {
	start, end    int
	least         [bins]uint64
	pairs         [bins]byte
	previous, sum uint64
}

// extend moves the end on, and returns the wording.
func (s *sketch) extend(words []word, end int) []byte {
	for ; s.end < end; s.end++ {
		w := words[s.end]
		if w.firstFrom <= s.start {
			s.sum += w.hash
		}
		pair := w.hash ^ bits.RotateLeft64(s.previous, 17)
		if bin := pair % bins; s.pairs[bin] == 0 || pair < s.least[bin] {
			s.least[bin], s.pairs[bin] = pair, 1+byte(pair/bins%math.MaxUint8)
		}
		s.previous = w.hash
	}
	return binary.BigEndian.AppendUint32(append(make([]byte, 0, size), s.pairs[:]...), uint32(s.sum))
}

// Of returns nil for a text without words.
func Of(chunks []*picketv1.Chunk) []byte {
	words := wordsOf(chunks)
	if len(words) == 0 {
		return nil
	}
	return new(sketch).extend(words, len(words))
}

// isParticular reports whether a word with a character may be a name or a number. In a script without capitals, any may.
func isParticular(r rune) bool { return !unicode.IsLower(r) && !strings.ContainsRune("-'’", r) }

// IsEdit reports whether two wordings are of one document. It reports false if either is unknown.
func IsEdit(a, b []byte) bool {
	if len(a) != size || len(b) != size || !bytes.Equal(a[bins:], b[bins:]) {
		return false
	}
	lead := 0
	for i, bin := range a[:bins] {
		if bin != b[i] {
			lead--
		} else if bin != 0 {
			lead++
		}
	}
	return lead >= 0
}
