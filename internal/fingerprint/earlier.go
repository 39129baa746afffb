package fingerprint

import (
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// Release 0.1.2 marked no parts, short sentences or spaces, and has erased the text. So those can be learned only when a
// load brings it again.

// PartsKnown is among a document's marks if they lack none of those.
func PartsKnown() Marks { return setOf([]mark{newMark(nil, partsKnown)}) }

// LackParts reports whether a document's marks may lack some.
func (m Marks) LackParts() bool { return len(m) > 0 && !m.has(PartsKnown()) }

// Whole returns the chunks that are marked from their first letter to their last.
func (m Marks) Whole(chunks []*picketv1.Chunk) []*picketv1.Chunk {
	return slices.DeleteFunc(slices.Clone(chunks), func(chunk *picketv1.Chunk) bool {
		own := newMark(fold(chunk.GetText()), anywhere)
		if own.length() == 0 {
			own = wordless(chunk)
		}
		return !slices.ContainsFunc([]mark{own, own.as(figures), own.as(wholeChunk)}, func(each mark) bool { return m.has(each[:]) })
	})
}

// HasParts reports whether a chunk has something that such marks would miss.
func HasParts(chunk *picketv1.Chunk) bool {
	for whole := range sentencesOf(headingLine.ReplaceAllString(chunk.GetText(), "")) {
		if len(markParts(whole)) > 0 {
			return true
		}
	}
	return isOnlyAVector(chunk) || len(setOf(markShortSentences(chunk.GetText())).ofKind(wholeSentence)) > 0
}

// MissingParts returns the marks that the set lacks of the parts of its sentences, where some held chunks have those.
func (m Marks) MissingParts(held, kept []*picketv1.Chunk) Marks {
	var parts []mark
	for _, chunk := range held {
		for whole := range sentencesOf(headingLine.ReplaceAllString(chunk.GetText(), "")) {
			if own := newMark(fold(whole), kindOf(whole)); m.has(own[:]) {
				parts = append(parts, markParts(whole)...)
			}
		}
	}
	if parts = setOf(parts).Without(m).list(); len(parts) == 0 {
		return nil
	}
	served := servedAmong(parts, kept)
	return setOf(slices.DeleteFunc(parts, func(part mark) bool { return served[part] }))
}
