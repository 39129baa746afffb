package fingerprint

import (
	"maps"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/markset"
)

// InMetadata returns, as Values.Exact has them, the values and keys of a document's metadata that have marked text.
func (m Marks) InMetadata(doc *picketv1.Document) []byte {
	if len(m) == 0 {
		return nil
	}
	between := &picketv1.Chunk{Text: apart}
	values := markset.ValuesOf(doc)
	texts := slices.Concat(values, markset.StatementKeys(doc))
	var chunks []*picketv1.Chunk
	for _, value := range texts {
		if decoded := percentDecoded(value); decoded != value {
			value += ".\n\n" + between.GetText() + "\n\n" + decoded
		}
		// The full stop keeps a value from passing for a sentence that is cut short.
		chunks = append(chunks, &picketv1.Chunk{Text: value + "."}, between)
	}
	if len(chunks) == 0 {
		return nil
	}
	var found []mark
	positions, _ := m.find(chunks, inLabel)
	for _, i := range positions {
		switch at := int(i / 2); {
		case i%2 == 1:
		case at < len(values):
			found = append(found, markset.ValueMark(texts[at]))
		default:
			found = append(found, markset.KeyMark(texts[at]))
		}
	}
	return setOf(found)
}

// Excerpts returns, as Values.Exact has them, the phrases of a document's metadata that were taken from its retracted
// chunks, such as a heading or the first words. Those that its id or a kept chunk has too give nothing away.
// Each comes with a mark by which later versions remember it.
func Excerpts(doc *picketv1.Document, retracted, kept []*picketv1.Chunk) Marks {
	if len(retracted) == 0 {
		return nil
	}
	pieces := quotes(doc, retracted, kept)
	_, quoting := pieces.quoting(doc, kept)
	found, phrases := Union(pieces, quoting).list(), unservedPhrases(doc, markset.ValuesOf(doc), kept)
	if len(phrases) == 0 {
		return setOf(found)
	}
	for m := range servedAmong(slices.Collect(maps.Keys(phrases)), retracted) {
		for _, value := range phrases[m] {
			found = append(found, value, value.As(markset.RememberedExcerpt))
		}
	}
	return setOf(found)
}

// Remembered returns only the marks by which excerpts are remembered. They withhold nothing by themselves.
func Remembered(exact Marks) Marks { return exact.ofKind(markset.RememberedExcerpt) }

// ExcerptsNotIn returns the remembered excerpts that a document's metadata lacks.
func (m Marks) ExcerptsNotIn(doc *picketv1.Document) Marks {
	if len(m) == 0 {
		return nil
	}
	var pieces []mark
	for _, value := range markset.ValuesOf(doc) {
		pieces = slices.AppendSeq(pieces, maps.Keys(piecesOf(value)))
	}
	has := Union(AllValues(doc), setOf(pieces))
	return setOf(slices.DeleteFunc(m.list(), func(each mark) bool { return has.hasAs(each, markset.ExactValue, markset.Anywhere) }))
}

// Unserved returns, as Values.Exact has them, a document's phrases among these certain or remembered values that its id
// and kept chunks lack.
func (m Marks) Unserved(doc *picketv1.Document, kept []*picketv1.Chunk) Marks {
	if len(m) == 0 {
		return nil
	}
	quoting, unserved := m.quoting(doc, kept)
	wholes := m.Without(quoting)
	values := slices.DeleteFunc(markset.ValuesOf(doc), func(value string) bool {
		return !wholes.hasAs(markset.ValueMark(value), markset.ExactValue, markset.RememberedExcerpt)
	})
	return Union(unserved, setOf(slices.Concat(slices.Collect(maps.Values(unservedPhrases(doc, values, kept)))...)))
}

// unservedPhrases returns the marks of the values that are such phrases, by the marks of their text.
func unservedPhrases(doc *picketv1.Document, values []string, kept []*picketv1.Chunk) map[mark][]mark {
	phrases := map[mark][]mark{}
	for _, value := range values {
		if m := markset.NewMark(fold(value), markset.Anywhere); markset.IsPhrase(value) && m.Length() >= markset.ShortSentence {
			phrases[m] = append(phrases[m], markset.ValueMark(value))
		}
	}
	if len(phrases) == 0 {
		return nil
	}
	for m := range servedAmong(slices.Collect(maps.Keys(phrases)), append(slices.Clone(kept), &picketv1.Chunk{Text: doc.GetId()})) {
		delete(phrases, m)
	}
	return phrases
}

// Doubted returns the same values, as ones that are withheld but not erased.
func Doubted(exact Marks) Marks {
	marks := exact.list()
	for i, m := range marks {
		if m.Kind() == markset.ExactValue {
			marks[i] = m.As(markset.DoubtedValue)
		}
	}
	return setOf(marks)
}

// Certain returns only the values that are known to have retracted text.
func Certain(exact Marks) Marks { return exact.ofKind(markset.ExactValue) }

// AllValues returns, as Values.Exact has them, all values of a document's metadata.
func AllValues(doc *picketv1.Document) []byte {
	var all []mark
	for _, value := range markset.ValuesOf(doc) {
		all = append(all, markset.ValueMark(value))
	}
	return setOf(all)
}
