package content

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/markset"
	"larkmoor.example/picket/internal/schema/wire"
)

// A title that repeats retracted text is withheld, and so is any value of the metadata that repeats it or the title.
// One seal covers a whole label, and index nodes can't seal. So a gateway tells them the seal of what is to remain.

// Title returns the document's title, without checking its seal.
func (b Blob) Title() string {
	title, _, _ := cutString(b.label())
	return string(title)
}

// MetadataWithout returns the metadata but for the values that have the title, whatever their white space.
func MetadataWithout(title string, values map[string]string) map[string]string {
	words := strings.Fields(title)
	if len(words) == 0 {
		return values
	}
	kept := maps.Clone(values)
	maps.DeleteFunc(kept, func(_, value string) bool { return slices.Equal(strings.Fields(value), words) })
	return kept
}

// An Omission is what a label is to lose.
type Omission struct {
	Title  bool
	Values markset.Values
}

// OmissionOf returns what an erasure, which may be nil, takes out.
func OmissionOf(e *wire.LabelErasure) Omission {
	return Omission{Title: e.GetTitle(), Values: markset.Values{Exact: string(e.GetValues())}}
}

// From returns what is left of a document, for sealing. It shares the chunks' text and vectors.
func (o Omission) From(doc *picketv1.Document) *picketv1.Document {
	if o == (Omission{}) {
		return doc
	}
	rest := &picketv1.Document{Id: doc.Id, Title: doc.Title, Metadata: doc.Metadata, MetadataLists: doc.MetadataLists}
	if o.Title {
		rest.Title, rest.Metadata = "", MetadataWithout(doc.Title, doc.Metadata)
	}
	for _, c := range doc.Chunks {
		rest.Chunks = append(rest.Chunks, &picketv1.Chunk{Text: c.GetText(), Vector: c.GetVector(), Metadata: c.GetMetadata()})
	}
	o.Values.RemoveFrom(rest)
	return rest
}

// Untitled returns the blob without its title, to be read but not verified.
func (b Blob) Untitled() Blob { return b.Without(Omission{Title: true}, nil) }

// Lacks reports whether the label has nothing to lose.
func (b Blob) Lacks(o Omission) bool {
	if o == (Omission{}) {
		return true
	}
	label, _ := parseLabel(b.label())
	return bytes.Equal(label.sealed, b.labelWithout(o))
}

// Without returns the blob without some of its label: b itself if it lacks that, and otherwise a copy. The copy can be
// read in any case, and can be verified if seal came from Sealer.SealErasure.
func (b Blob) Without(o Omission, seal []byte) Blob {
	if b.Lacks(o) {
		return b
	}
	head := appendString(slices.Clone(b[:docAt]), b.Key().Doc)
	head = append(head, b.labelWithout(o)...)
	sealAt := len(head)
	head = append(head, make([]byte, sealSize+crcSize)...)
	copy(head[sealAt:sealAt+sealSize], seal)
	le.PutUint32(head[headSizeAt:], uint32(len(head)))
	putChecksum(0, head)
	return append(head, b[b.headSize():]...)
}

// labelWithout returns all that comes before the seal of what is left of the label.
func (b Blob) labelWithout(o Omission) []byte {
	label, _ := parseLabel(b.label())
	doc := &picketv1.Document{Id: b.Key().Doc, Title: string(label.title)}
	doc.Metadata, doc.MetadataLists = label.pairs.decode()
	return append(appendLabel(nil, o.From(doc)), label.vectorSeal...)
}
