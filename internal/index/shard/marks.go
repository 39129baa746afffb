package shard

import "math/bits"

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
	m.words = m.used.appendSpans(m.words[:0], m.used.whole(), nil, nil)
	return m.words
}

// appendSpans appends the stretches of marks that are in neither of two bitmaps, which may be nil. It overlooks those
// two in a word that is all marks, if they have no more than so many bits there.
func (m *marks) appendSpans(spans []span, except, nor bitmap, overlooked int) []span {
	for _, words := range m.usedWords() {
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
