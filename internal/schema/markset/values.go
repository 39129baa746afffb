package markset

import (
	"maps"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/text/metadata"
)

// Values stands for some values of metadata. It can be compared, and the zero Values has none.
type Values struct {
	// Exact is a set of marks.
	Exact string
	// Phrases adds every value that could be a sentence. It is for while retracted text is unknown.
	Phrases bool
	// All adds every other. It is for while the values have not been compared with retracted text that can still be read.
	All bool
}

// ValueMark returns the mark by which a value is withheld and erased.
func ValueMark(value string) Mark { return NewMark([]byte(value), ExactValue) }

// ValuesOf returns a document's own values, its lists' and its chunks', each once.
func ValuesOf(doc *picketv1.Document) []string {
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

// KeyMark returns the mark of a key that has retracted text. It is withheld with its value. Neither is erased, since the
// value may be innocent.
func KeyMark(key string) Mark { return NewMark([]byte(key), WithheldKey) }

// StatementKeys returns those among all of a document's keys, each once.
func StatementKeys(doc *picketv1.Document) []string {
	all := slices.AppendSeq(slices.Collect(maps.Keys(doc.GetMetadata())), maps.Keys(doc.GetMetadataLists()))
	for _, chunk := range doc.GetChunks() {
		all = slices.AppendSeq(all, maps.Keys(chunk.GetMetadata()))
	}
	slices.Sort(all)
	return slices.DeleteFunc(slices.Compact(all), func(key string) bool { return !IsStatement(key) })
}

// AnyIn reports whether a document's metadata has one of these values.
func (v Values) AnyIn(doc *picketv1.Document) bool {
	return v != Values{} && slices.ContainsFunc(ValuesOf(doc), v.Has)
}

// Withholds reports whether a stored document is served without some of its metadata. A value that is certain may have
// been erased already.
func (v Values) Withholds(doc *picketv1.Document) bool {
	return v != Values{} && (len(OfKind([]byte(v.Exact), ExactValue)) > 0 || v.AnyIn(doc) || slices.ContainsFunc(StatementKeys(doc), v.hasKey))
}

// Has reports whether the value is one of these.
func (v Values) Has(value string) bool {
	if v.All && value != "" || v.Phrases && IsPhrase(value) {
		return true
	}
	m := ValueMark(value)
	doubted := m.As(DoubtedValue)
	return Has([]byte(v.Exact), m[:]) || Has([]byte(v.Exact), doubted[:])
}

func (v Values) hasKey(key string) bool {
	if !IsStatement(key) {
		return false
	}
	m := KeyMark(key)
	return v.All || v.Phrases || Has([]byte(v.Exact), m[:])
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

// TitleComparedSet is among a version's values once they have been compared with its withheld title. Release 0.1.2 didn't do that.
func TitleComparedSet() []byte { return Of([]Mark{NewMark(nil, TitleCompared)}) }

// TitleApartSet is among a version's values if its title has no check yet, but is known to overlap none of so many
// retracted chunks. It withholds nothing. The mark has the number in place of a length.
func TitleApartSet(chunks int) []byte {
	m := NewMark(nil, TitleCompared)
	putUint24(m[:], chunks)
	return Of([]Mark{m})
}

// ChunksApartFromTitle returns the highest number that TitleApartSet has put among some values, or 0.
func ChunksApartFromTitle(values []byte) (chunks int) {
	for each := range slices.Chunk(OfKind(values, TitleCompared), MarkSize) {
		chunks = max(chunks, Mark(each).Length())
	}
	return chunks
}

// WithoutTitleApart returns some values without the marks of TitleApartSet.
func WithoutTitleApart(values []byte) []byte {
	return Without(values, Without(OfKind(values, TitleCompared), TitleComparedSet()))
}
