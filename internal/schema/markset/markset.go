// Package markset is the stored form of marks, which stand for retracted text. A set is its marks, sorted and joined.
// Package fingerprint decides what to mark, and finds marked text again.
package markset

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/zeebo/xxh3"
)

// A Mark stands for one text.
//
//	mark = length:3 opening:3 kind:1 digest:9
//
// The length and the digest are those of the folded text. The opening is a hash of its
// first bytes, which is quick to try at every position and too short to reveal them.
type Mark [MarkSize]byte

// The bytes of a mark, and those of a text that its opening covers.
const (
	MarkSize    = 16
	OpeningSize = 24
)

// The kinds of mark. The files that are named here are in text/fingerprint.
const (
	// Releases up to 0.1.2 made these in place of the next three. They are found alike, but are in doubt: see earlier.go.
	EarlierAnywhere byte = iota
	EarlierSentence
	EarlierChunk
	// Anywhere is found inside any text.
	Anywhere
	// Sentence is also found where a file is cut off in the middle of it.
	Sentence
	// WholeChunk is found only as a chunk, since its words are still served elsewhere in the document.
	WholeChunk
	// Figures is found as Anywhere is, but has so many small numbers that a further one is no footnote's mark.
	Figures
	// WholeSentence is short, and is found only as a sentence.
	WholeSentence
	// WholeValue is shorter still, and holds back only a title or a value that has it as a sentence.
	WholeValue
	// VectorSpace stands for the embedding under which a chunk with only a vector was retracted.
	VectorSpace
	// DoubtedValue, TitleCompared, WithheldKey and RememberedExcerpt are only among Values.
	DoubtedValue
	TitleCompared
	WithheldKey
	RememberedExcerpt
	// KeyedCell is found only in a row: see cells.go.
	KeyedCell
	// Skeleton is found only among many small numbers: see skeletons.go.
	Skeleton
	// Clause lies between signs that may or may not part it: see doubts.go. It is found as Anywhere is, but only in chunks.
	Clause
)

// Guessed is added to the kind of a part whose bounds are in doubt. It is found as that kind is.
const Guessed = 0x80

// Quoted is added to the kind of a mark that a document has only because it repeats another's retracted passage.
// It is found as that kind is, and is passed on only with the document's own text.
const Quoted = 0x40

// ExactValue is the kind of most Values.
const ExactValue = EarlierChunk

// NewMark returns a text's mark.
func NewMark(text []byte, kind byte) (m Mark) {
	putUint24(m[0:], len(text))
	putUint24(m[3:], OpeningOf(text[:min(len(text), OpeningSize)]))
	m[6] = kind
	digest := sha256.Sum256(text)
	copy(m[7:], digest[:])
	return m
}

// OpeningOf hashes the first bytes of a text.
func OpeningOf(text []byte) int { return int(xxh3.Hash(text) & (1<<24 - 1)) }

func putUint24(b []byte, n int) { b[0], b[1], b[2] = byte(n>>16), byte(n>>8), byte(n) }

func uint24(b []byte) int { return int(b[0])<<16 | int(b[1])<<8 | int(b[2]) }

func (m Mark) Length() int  { return uint24(m[0:]) }
func (m Mark) Opening() int { return uint24(m[3:]) }
func (m Mark) Kind() byte   { return m[6] }

// As returns the mark of the same text with another kind.
func (m Mark) As(kind byte) Mark {
	m[6] = kind
	return m
}

// WithOpening returns the mark with another opening.
func (m Mark) WithOpening(opening int) Mark {
	putUint24(m[3:], opening)
	return m
}

// List returns a set's marks.
func List(set []byte) (marks []Mark) {
	marks = slices.Grow(marks, len(set)/MarkSize)
	for ; len(set) >= MarkSize; set = set[MarkSize:] {
		marks = append(marks, Mark(set))
	}
	return marks
}

// Of returns the set of some marks. It reorders them.
func Of(marks []Mark) (set []byte) {
	slices.SortFunc(marks, compare)
	set = slices.Grow(set, len(marks)*MarkSize)
	for _, m := range slices.Compact(marks) {
		set = append(set, m[:]...)
	}
	return set
}

func compare(a, b Mark) int {
	if first, other := binary.BigEndian.Uint64(a[:]), binary.BigEndian.Uint64(b[:]); first != other {
		return cmp.Compare(first, other)
	}
	return cmp.Compare(binary.BigEndian.Uint64(a[8:]), binary.BigEndian.Uint64(b[8:]))
}

// Union returns the marks that are in either set.
func Union(a, b []byte) []byte {
	if len(b) == 0 {
		return a
	}
	return Of(append(List(a), List(b)...))
}

// Without returns the marks that aren't among the others. It takes little time if either set is small.
func Without(set, others []byte) (rest []byte) {
	if len(others) == 0 {
		return append(rest, set...)
	}
	// The sets are often nearly the same, so the next of the others is looked at first.
	next := others
	for each := range slices.Chunk(set, MarkSize) {
		if len(next) >= MarkSize && bytes.Equal(each, next[:MarkSize]) {
			next = next[MarkSize:]
		} else if !Has(others, each) {
			rest = append(rest, each...)
		}
	}
	return rest
}

// Has reports whether a set has one mark.
func Has(set, one []byte) bool {
	_, found := sort.Find(len(set)/MarkSize, func(i int) int { return bytes.Compare(one, set[i*MarkSize:][:MarkSize]) })
	return found
}

// OfKind returns a set's marks of one kind.
func OfKind(set []byte, kind byte) []byte {
	var some []Mark
	for each := range slices.Chunk(set, MarkSize) {
		if len(each) == MarkSize && Mark(each).Kind() == kind {
			some = append(some, Mark(each))
		}
	}
	return Of(some)
}
