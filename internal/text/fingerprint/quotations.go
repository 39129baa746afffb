package fingerprint

import (
	"maps"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/markset"
)

// A quotation is a passage that a document repeats of another's retracted text. The document gets the marks of that passage
// alone, and the passage gets a chunk of its own, since it may be no more than a footer below a short message.

// apart stands between two texts, so that marked text doesn't seem to run from one into the other.
const apart = "ǂǂǂ."

func isQuoted(m mark) bool { return m.Kind()&markset.Quoted != 0 }

// QuotedMarks returns the marks that a document gets for some matches.
func QuotedMarks(matches []Match) Marks {
	marks := make([]mark, len(matches))
	for i, match := range matches {
		marks[i] = match.Mark
	}
	return setOf(marks).AsQuoted()
}

// AsQuoted returns the same marks, as those of a quotation.
func (m Marks) AsQuoted() Marks {
	marks := m.list()
	for i, each := range marks {
		marks[i] = each.As(asSought(each).Kind() | markset.Quoted)
	}
	return setOf(marks)
}

// Quoted returns the marks that come from quotations.
func (m Marks) Quoted() Marks {
	return setOf(slices.DeleteFunc(m.list(), func(each mark) bool { return !isQuoted(each) }))
}

// AreAllQuoted is false of an empty set.
func (m Marks) AreAllQuoted() bool {
	for each := range slices.Chunk(m, markset.MarkSize) {
		if !isQuoted(mark(each)) {
			return false
		}
	}
	return len(m) > 0
}

// NewIndexOfQuoted indexes the marks of one document's quotations.
func NewIndexOfQuoted(marks Marks) *Index { return newIndex([]Marks{marks}, isQuoted) }

// WithoutSentences returns a document's chunks without some of their sentences, and its title and metadata, unless they are part of those.
func WithoutSentences(doc *picketv1.Document, isLeftOut func(folded []byte) bool) *picketv1.Document {
	rest, leftOut := &picketv1.Document{}, []*picketv1.Chunk{{Text: doc.GetId()}}
	for _, chunk := range doc.GetChunks() {
		var text strings.Builder
		for _, s := range wholeSentences(chunk) {
			if isLeftOut(s.Folded) {
				leftOut = append(leftOut, &picketv1.Chunk{Text: s.Written})
				text.WriteString(" " + apart + " ")
			} else {
				text.WriteString(s.Written)
			}
		}
		rest.Chunks = append(rest.Chunks, &picketv1.Chunk{Text: text.String()})
	}
	known := string(foldChunks(leftOut).text)
	for _, label := range append(markset.ValuesOf(doc), doc.GetTitle()) {
		if !strings.Contains(known, string(fold(label))) {
			rest.Chunks = append(rest.Chunks, &picketv1.Chunk{Text: apart}, &picketv1.Chunk{Text: percentDecoded(label) + "."})
		}
	}
	return rest
}

// SetApart cuts a document's chunks so that the sentences with marked text share none with others. It leaves the document
// as it is if the marks would find less in the new chunks, or if those would pass for another text.
func (m Marks) SetApart(doc *picketv1.Document) {
	held, absent := m.Find(doc.GetChunks())
	if len(held) == 0 {
		return
	}
	var pieces []*picketv1.Chunk
	var chunkOf []int
	for i, chunk := range doc.GetChunks() {
		texts := []string{chunk.GetText()}
		if _, isHeld := slices.BinarySearch(held, uint32(i)); isHeld {
			texts = cutIntoSentences(chunk.GetText())
		}
		for _, text := range texts {
			pieces, chunkOf = append(pieces, &picketv1.Chunk{Text: text}), append(chunkOf, i)
		}
	}
	isMarked := make([]bool, len(pieces))
	positions, _ := m.Find(pieces)
	for _, i := range positions {
		isMarked[i] = true
	}
	var chunks []*picketv1.Chunk
	heirs := make([][]uint32, len(doc.GetChunks()))
	for i, piece := range pieces {
		if from := chunkOf[i]; i == 0 || from != chunkOf[i-1] || isMarked[i] != isMarked[i-1] {
			heirs[from] = append(heirs[from], uint32(len(chunks)))
			chunks = append(chunks, &picketv1.Chunk{Metadata: maps.Clone(doc.GetChunks()[from].GetMetadata())})
		}
		chunks[len(chunks)-1].Text += piece.GetText()
	}
	for from, positions := range heirs {
		for _, i := range positions {
			if len(positions) == 1 {
				chunks[i] = doc.GetChunks()[from]
			} else {
				chunks[i].Text = strings.TrimSpace(chunks[i].GetText())
			}
		}
	}
	if _, missed := m.Find(chunks); len(missed.Without(absent)) > 0 || SketchOf(chunks) != SketchOf(doc.GetChunks()) {
		return
	}
	doc.Chunks = chunks
	for _, passage := range doc.GetEarlierReading().GetPassages() {
		var positions []uint32
		for _, from := range passage.GetChunks() {
			positions = append(positions, heirs[from]...)
		}
		passage.Chunks = positions
	}
}

// cutIntoSentences returns pieces that make up the whole text. Each has words, and an item or a row has its own first sign.
func cutIntoSentences(text string) (pieces []string) {
	start, end := 0, 0
	for whole := range sentencesOf(text) {
		end += len(whole)
		cut := end
		if line := strings.LastIndexByte(whole, '\n'); line >= 0 && len(fold(whole[line:])) == 0 {
			cut -= len(whole) - line - 1
		}
		if len(fold(text[start:cut])) > 0 && len(fold(text[cut:])) > 0 {
			pieces, start = append(pieces, text[start:cut]), cut
		}
	}
	return append(pieces, text[start:])
}
