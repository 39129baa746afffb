package fingerprint

import (
	"maps"
	"slices"
	"strings"
	"unicode"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/text/metadata"
)

// Values stands for some values of metadata. It can be compared, and the zero Values has none.
type Values struct {
	// Exact is stored as Marks are.
	Exact string
	// Phrases adds every value that could be a sentence. It is for while retracted text is unknown.
	Phrases bool
	// All adds every other. It is for while the values have not been compared with retracted text that can still be read.
	All bool
}

// phraseWords is how many words make a phrase. Shorter values are ids, names and categories, which filters need.
const phraseWords = 3

func isPhrase(value string) bool {
	isUnspaced := func(r rune) bool { return r >= firstUnspaced && unicode.In(r, unicode.Lo) }
	return len(value) >= shortSentence && (len(strings.Fields(value)) >= phraseWords || strings.ContainsFunc(value, isUnspaced))
}

func valueMark(value string) mark { return newMark([]byte(value), exactValue) }

// valuesOf returns a document's own values, its lists' and its chunks', each once.
func valuesOf(doc *picketv1.Document) []string {
	values := slices.Collect(maps.Values(doc.GetMetadata()))
	for _, list := range doc.GetMetadataLists() {
		values = append(values, metadata.Items(list)...)
	}
	for _, chunk := range doc.GetChunks() {
		values = slices.AppendSeq(values, maps.Values(chunk.GetMetadata()))
	}
	slices.Sort(values)
	return slices.Compact(values)
}

// A key that has retracted text is withheld with its value. Neither is erased, since the value may be innocent.
func keyMark(key string) mark { return newMark([]byte(key), withheldKey) }

// isStatement tells a key or a cell that could be a sentence from the name of a field, which the retracted text may well use.
func isStatement(text string) bool {
	words := countWords(text)
	return words >= remarkWords || words >= statementWords && endsWithStop(text)
}

// statementKeys returns those among all of a document's keys, each once.
func statementKeys(doc *picketv1.Document) []string {
	all := slices.AppendSeq(slices.Collect(maps.Keys(doc.GetMetadata())), maps.Keys(doc.GetMetadataLists()))
	for _, chunk := range doc.GetChunks() {
		all = slices.AppendSeq(all, maps.Keys(chunk.GetMetadata()))
	}
	slices.Sort(all)
	return slices.DeleteFunc(slices.Compact(all), func(key string) bool { return !isStatement(key) })
}

// AnyIn reports whether a document's metadata has one of these values.
func (v Values) AnyIn(doc *picketv1.Document) bool {
	return v != Values{} && slices.ContainsFunc(valuesOf(doc), v.Has)
}

// Withholds reports whether a stored document is served without some of its metadata. A value that is certain may have
// been erased already.
func (v Values) Withholds(doc *picketv1.Document) bool {
	return v != Values{} && (len(Certain(Marks(v.Exact))) > 0 || v.AnyIn(doc) || slices.ContainsFunc(statementKeys(doc), v.hasKey))
}

// InMetadata returns, as Values.Exact has them, the values and keys of a document's metadata that have marked text.
func (m Marks) InMetadata(doc *picketv1.Document) []byte {
	if len(m) == 0 {
		return nil
	}
	// Without a chunk between them, marked text might seem to run from one value into the next.
	between := &picketv1.Chunk{Text: "ǂǂǂ."}
	values := valuesOf(doc)
	texts := slices.Concat(values, statementKeys(doc))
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
			found = append(found, valueMark(texts[at]))
		default:
			found = append(found, keyMark(texts[at]))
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
	found, phrases := Union(pieces, quoting).list(), unservedPhrases(doc, valuesOf(doc), kept)
	if len(phrases) == 0 {
		return setOf(found)
	}
	for m := range servedAmong(slices.Collect(maps.Keys(phrases)), retracted) {
		for _, value := range phrases[m] {
			found = append(found, value, value.as(rememberedExcerpt))
		}
	}
	return setOf(found)
}

// Remembered returns only the marks by which excerpts are remembered. They withhold nothing by themselves.
func Remembered(exact Marks) Marks { return exact.ofKind(rememberedExcerpt) }

// ExcerptsNotIn returns the remembered excerpts that a document's metadata lacks.
func (m Marks) ExcerptsNotIn(doc *picketv1.Document) Marks {
	if len(m) == 0 {
		return nil
	}
	var pieces []mark
	for _, value := range valuesOf(doc) {
		pieces = slices.AppendSeq(pieces, maps.Keys(piecesOf(value)))
	}
	has := Union(AllValues(doc), setOf(pieces))
	return setOf(slices.DeleteFunc(m.list(), func(each mark) bool { return has.hasAs(each, exactValue, anywhere) }))
}

// Unserved returns, as Values.Exact has them, a document's phrases among these certain or remembered values that its id
// and kept chunks lack.
func (m Marks) Unserved(doc *picketv1.Document, kept []*picketv1.Chunk) Marks {
	if len(m) == 0 {
		return nil
	}
	quoting, unserved := m.quoting(doc, kept)
	wholes := m.Without(quoting)
	values := slices.DeleteFunc(valuesOf(doc), func(value string) bool { return !wholes.hasAs(valueMark(value), exactValue, rememberedExcerpt) })
	return Union(unserved, setOf(slices.Concat(slices.Collect(maps.Values(unservedPhrases(doc, values, kept)))...)))
}

// unservedPhrases returns the marks of the values that are such phrases, by the marks of their text.
func unservedPhrases(doc *picketv1.Document, values []string, kept []*picketv1.Chunk) map[mark][]mark {
	phrases := map[mark][]mark{}
	for _, value := range values {
		if m := newMark(fold(value), anywhere); isPhrase(value) && m.length() >= shortSentence {
			phrases[m] = append(phrases[m], valueMark(value))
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
		if m.kind() == exactValue {
			marks[i] = m.as(doubtedValue)
		}
	}
	return setOf(marks)
}

// Certain returns only the values that are known to have retracted text.
func Certain(exact Marks) Marks { return exact.ofKind(exactValue) }

// TitleCompared is among a version's values once they have been compared with its withheld title. Release 0.1.2 didn't do that.
func TitleCompared() Marks { return setOf([]mark{newMark(nil, titleCompared)}) }

// AllValues returns, as Values.Exact has them, all values of a document's metadata.
func AllValues(doc *picketv1.Document) []byte {
	var all []mark
	for _, value := range valuesOf(doc) {
		all = append(all, valueMark(value))
	}
	return setOf(all)
}

// Has reports whether the value is one of these.
func (v Values) Has(value string) bool {
	if v.All && value != "" || v.Phrases && isPhrase(value) {
		return true
	}
	m := valueMark(value)
	doubted := m.as(doubtedValue)
	return Marks(v.Exact).has(m[:]) || Marks(v.Exact).has(doubted[:])
}

func (v Values) hasKey(key string) bool {
	if !isStatement(key) {
		return false
	}
	m := keyMark(key)
	return v.All || v.Phrases || Marks(v.Exact).has(m[:])
}

// OutOf returns some metadata without these values.
func (v Values) OutOf(values map[string]string) map[string]string {
	if v == (Values{}) || values == nil {
		return values
	}
	rest := maps.Clone(values)
	maps.DeleteFunc(rest, func(key, value string) bool { return v.Has(value) || v.hasKey(key) })
	return rest
}

// OutOfLists is OutOf for the items of lists.
func (v Values) OutOfLists(lists metadata.Lists) metadata.Lists {
	if v == (Values{}) || lists == nil {
		return lists
	}
	rest := metadata.Lists{}
	for key, list := range lists {
		if !v.hasKey(key) {
			rest[key] = metadata.List(slices.DeleteFunc(slices.Clone(metadata.Items(list)), v.Has)...)
		}
	}
	return rest
}

// RemoveFrom takes these values out of all of a document's metadata.
func (v Values) RemoveFrom(doc *picketv1.Document) {
	doc.Metadata, doc.MetadataLists = v.OutOf(doc.Metadata), v.OutOfLists(doc.MetadataLists)
	for _, chunk := range doc.Chunks {
		chunk.Metadata = v.OutOf(chunk.Metadata)
	}
}
