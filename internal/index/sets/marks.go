package sets

import (
	"math/bits"
	"runtime"
)

// Marks are one search's set of folder positions. They remember which of their words are in use, so that listing and
// clearing them costs what was marked, however many folders there are.
type Marks struct {
	Bitmap
	// used has a bit for each word of the bitmap. It includes the word in which a span ends.
	used  Bitmap
	words []Span // scratch
}

// Reset empties the set, and makes room for so many positions.
func (m *Marks) Reset(size int) {
	if len(m.Bitmap) <= size/64 {
		m.Bitmap = NewBitmap(size + size/4)
		m.used = NewBitmap(len(m.Bitmap))
		return
	}
	for _, words := range m.UsedWords() {
		clear(m.Bitmap[words.Start:words.End])
	}
	clear(m.used)
}

func (m *Marks) SetSpan(s Span) {
	m.Bitmap.SetSpan(s)
	m.used.SetSpan(Span{s.Start / 64, s.End/64 + 1})
}

func (m *Marks) UsedWords() []Span {
	m.words = m.words[:0]
	for i, word := range m.used {
		for word != 0 {
			first := bits.TrailingZeros64(word)
			end := first + bits.TrailingZeros64(^(word >> first))
			s, last := Span{uint32(64*i + first), uint32(64*i + end)}, len(m.words)-1
			if last >= 0 && m.words[last].End == s.Start {
				m.words[last].End = s.End
			} else {
				m.words = append(m.words, s)
			}
			word &^= 1<<end - 1
		}
	}
	return m.words
}

// AppendSpans appends the stretches of marks that are in neither of two bitmaps, which may be nil. It overlooks those
// two in a word that is all marks, if they have no more than so many bits there.
func (m *Marks) AppendSpans(spans []Span, except, nor Bitmap, overlooked int) []Span {
	used := m.UsedWords()
	var touched uint64
	for _, words := range used { // a loop so tight that the cache misses overlap
		touched |= except.word(words.Start) | nor.word(words.Start) | except.word(words.End-1) | nor.word(words.End-1)
	}
	runtime.KeepAlive(touched)
	for _, words := range used {
		spans = appendStretches(spans, words, func(i uint32) uint64 {
			closed := except.word(i) | nor.word(i)
			if m.Bitmap[i] == ^uint64(0) && bits.OnesCount64(closed) <= overlooked {
				return m.Bitmap[i]
			}
			return m.Bitmap[i] &^ closed
		})
	}
	return spans
}
