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

// A word lacks the marks around it.
type word struct {
	text string
	// before is what divides it from the word before.
	before gap
}

// wordsOf yields the words with their positions. A text may have tens of millions, so nothing keeps them.
func wordsOf(chunks []*picketv1.Chunk) iter.Seq2[int, word] {
	return func(yield func(int, word) bool) {
		position, next := 0, space
		for _, chunk := range chunks {
			for line := range strings.FieldsFuncSeq(chunk.GetText(), func(r rune) bool { return r == '\n' || r == '\r' }) {
				for field, rest := cutField(line); field != ""; field, rest = cutField(rest) {
					text := strings.TrimLeftFunc(field, unicode.IsPunct)
					if len(text) < len(field) {
						next = max(next, pause)
					}
					if text = strings.TrimRightFunc(text, unicode.IsPunct); text != "" {
						if !yield(position, word{text, next}) {
							return
						}
						position, next = position+1, space
					}
					next = max(next, gapAfter(field))
				}
				next = stop
			}
		}
	}
}

// cutField ends a line's first field at a space, or after a mark that needs none.
func cutField(line string) (field, rest string) {
	line = strings.TrimLeftFunc(line, unicode.IsSpace)
	ended := false
	for i, r := range line {
		if ended || unicode.IsSpace(r) {
			return line[:i], line[i:]
		}
		ended = r > unicode.MaxLatin1 && (r == '—' || unicode.In(r, unicode.Terminal_Punctuation, unicode.Ps, unicode.Pe))
	}
	return line, ""
}

// A minHash has the least pair of words in each bin.
type minHash struct {
	least [bins]uint64
	pairs [bins]byte
}

func pairOf(previous, next uint64) uint64 { return next ^ bits.RotateLeft64(previous, 17) }

func (m *minHash) add(pair uint64) {
	if bin := pair % bins; m.pairs[bin] == 0 || pair < m.least[bin] {
		m.least[bin], m.pairs[bin] = pair, 1+byte(pair/bins%math.MaxUint8)
	}
}

// A piece is the words between two cuts. It has the hashes of the first and the last.
type piece struct {
	minHash
	first, last uint64
}

// A sketch gives the wording of any run of a text's pieces.
type sketch struct {
	pieces []piece
	// sums adds up the particulars by the pieces that they are in, a bit for each.
	sums map[uint64]uint64
}

// sketchOf takes the positions of up to 63 cuts, in order.
func sketchOf(chunks []*picketv1.Chunk, cuts []int) sketch {
	s := sketch{make([]piece, 0, len(cuts)+1), map[uint64]uint64{}}
	places := map[uint64]uint64{}
	for i, w := range wordsOf(chunks) {
		hash := xxh3.HashString(w.text)
		if n := len(s.pieces); n == 0 || n <= len(cuts) && i == cuts[n-1] {
			s.pieces = append(s.pieces, piece{first: hash, last: hash})
		} else {
			p := &s.pieces[n-1]
			p.add(pairOf(p.last, hash))
			p.last = hash
		}
		if strings.ContainsFunc(w.text, isParticular) {
			places[hash] |= 1 << (len(s.pieces) - 1)
		}
	}
	for hash, in := range places {
		s.sums[in] += hash
	}
	return s
}

// wording returns that of the pieces from start to end.
func (s sketch) wording(start, end int) []byte {
	var all minHash
	var previous, sum uint64
	for _, p := range s.pieces[start:end] {
		all.add(pairOf(previous, p.first))
		for bin, pair := range p.least {
			if p.pairs[bin] != 0 {
				all.add(pair)
			}
		}
		previous = p.last
	}
	for in, part := range s.sums {
		if in&(1<<end-1<<start) != 0 {
			sum += part
		}
	}
	return binary.BigEndian.AppendUint32(append(make([]byte, 0, size), all.pairs[:]...), uint32(sum))
}

// Of returns nil for a text without words.
func Of(chunks []*picketv1.Chunk) []byte {
	s := sketchOf(chunks, nil)
	if len(s.pieces) == 0 {
		return nil
	}
	return s.wording(0, 1)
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
