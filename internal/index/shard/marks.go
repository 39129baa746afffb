package shard

import (
	"math/bits"
	"runtime"
)

// marks are one search's set of folder positions. They remember which of their words are in use, so that listing and
// clearing them costs what was marked, however many folders there are.
type marks struct {
	bitmap
	// used has a bit for each word of the bitmap. It includes the word in which a span ends.
	used  bitmap
	words []span // scratch
}

// reset empties the set, and makes room for so many positions.
func (m *marks) reset(size int) {
	if len(m.bitmap) <= size/64 {
		m.bitmap = newBitmap(size + size/4)
		m.used = newBitmap(len(m.bitmap))
		return
	}
	for _, words := range m.usedWords() {
		clear(m.bitmap[words.start:words.end])
	}
	clear(m.used)
}

func (m *marks) setSpan(s span) {
	m.bitmap.setSpan(s)
	m.used.setSpan(span{s.start / 64, s.end/64 + 1})
}

func (m *marks) usedWords() []span {
	m.words = m.words[:0]
	for i, word := range m.used {
		for word != 0 {
			first := bits.TrailingZeros64(word)
			end := first + bits.TrailingZeros64(^(word >> first))
			s, last := span{uint32(64*i + first), uint32(64*i + end)}, len(m.words)-1
			if last >= 0 && m.words[last].end == s.start {
				m.words[last].end = s.end
			} else {
				m.words = append(m.words, s)
			}
			word &^= 1<<end - 1
		}
	}
	return m.words
}

// appendSpans appends the stretches of marks that are in neither of two bitmaps, which may be nil. It overlooks those
// two in a word that is all marks, if they have no more than so many bits there.
func (m *marks) appendSpans(spans []span, except, nor bitmap, overlooked int) []span {
	used := m.usedWords()
	var touched uint64
	for _, words := range used { // a loop so tight that the cache misses overlap
		touched |= except.word(words.start) | nor.word(words.start) | except.word(words.end-1) | nor.word(words.end-1)
	}
	runtime.KeepAlive(touched)
	for _, words := range used {
		spans = appendStretches(spans, words, func(i uint32) uint64 {
			closed := except.word(i) | nor.word(i)
			if m.bitmap[i] == ^uint64(0) && bits.OnesCount64(closed) <= overlooked {
				return m.bitmap[i]
			}
			return m.bitmap[i] &^ closed
		})
	}
	return spans
}
