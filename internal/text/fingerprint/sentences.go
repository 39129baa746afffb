package fingerprint

import (
	"bytes"
	"iter"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/markset"
)

// A Sentence is a sentence, a core of one, or a cell of a table, of 12 letters or more.
type Sentence struct {
	// Folded is what is compared, and Written what a person would recognise.
	Folded  []byte
	Written string
	// IsShort says that it has under 40 letters without its number, as headings and stock phrases do.
	IsShort bool
	// IsCell says that it was found as a cell. The same text may also be given as a sentence.
	IsCell bool
}

// Sentences gives all the sentences of a text. Some come more than once.
func Sentences(chunks []*picketv1.Chunk) iter.Seq[Sentence] {
	return func(yield func(Sentence) bool) {
		for i, chunk := range chunks {
			found := wholeSentences(chunk)
			for c := range coresIn(chunks[i : i+1]) {
				found = append(found, sentenceOf(c.text))
			}
			for _, s := range append(found, cellsIn(chunk)...) {
				if len(s.Folded) >= markset.ShortSentence && !yield(s) {
					return
				}
			}
		}
	}
}

// passagesWithCells returns the low half of every trace of a text.
func passagesWithCells(chunks []*picketv1.Chunk) (all Passages) {
	for s := range Sentences(chunks) {
		all = all.with(s.Folded)
	}
	return all.Union(nil)
}

func sentenceOf(written string) Sentence {
	text := fold(written)
	return Sentence{Folded: text, Written: written, IsShort: len(text) < phraseSize}
}

// wholeSentences returns a chunk's sentences as they stand, with their numbers and decorations.
func wholeSentences(chunk *picketv1.Chunk) (found []Sentence) {
	f, start := foldChunks([]*picketv1.Chunk{chunk}), 0
	for i, end := range f.sentenceEnds {
		whole, written := f.text[start:end], f.openings[i]
		bare := whole
		if number := numberingOf(written); number != "" {
			bare = bytes.TrimPrefix(whole, fold(number))
		}
		if i+1 < len(f.openings) {
			written = written[:len(written)-len(f.openings[i+1])]
		}
		found, start = append(found, Sentence{Folded: whole, Written: written, IsShort: len(bare) < phraseSize}), end
	}
	return found
}

// cellsIn returns every cell of a chunk's rows, whether or not it would stand alone as a core.
func cellsIn(chunk *picketv1.Chunk) (found []Sentence) {
	for line := range strings.Lines(withPlainBounds(chunk.GetText())) {
		if !strings.ContainsFunc(line, isCellBreak) {
			continue
		}
		for cell := range strings.FieldsFuncSeq(unaccented(withoutMarkup(withoutMarksWhere(line, isLikelyMark))), isCellBreak) {
			s := sentenceOf(cell)
			s.IsCell = true
			found = append(found, s)
		}
	}
	return found
}
