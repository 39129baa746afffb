package content

import (
	"maps"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// A title that repeats retracted text is withheld, and so is any value of the metadata that repeats the title.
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

// Untitled returns a document without its title, for sealing. It shares the chunks.
func Untitled(doc *picketv1.Document) *picketv1.Document {
	return &picketv1.Document{
		Id: doc.Id, Metadata: MetadataWithout(doc.Title, doc.Metadata), MetadataLists: doc.MetadataLists, Chunks: doc.Chunks,
	}
}

// Untitled returns the blob without its title: b itself if it has none, and otherwise a copy. The copy can be read in
// any case, and can be verified if seal came from Sealer.UntitledSeal.
func (b Blob) Untitled(seal []byte) Blob {
	if b.Title() == "" {
		return b
	}
	head := appendString(slices.Clone(b[:docAt]), b.Key().Doc)
	head = append(head, b.untitledLabel()...)
	sealAt := len(head)
	head = append(head, make([]byte, sealSize+crcSize)...)
	copy(head[sealAt:sealAt+sealSize], seal)
	le.PutUint32(head[headSizeAt:], uint32(len(head)))
	putChecksum(0, head)
	return append(head, b[b.headSize():]...)
}

// UntitledSeal returns the seal for Blob.Untitled, made with the secret that sealed the rest of the blob.
func (s *Sealer) UntitledSeal(b Blob) ([]byte, error) {
	label, _ := parseLabel(b.label())
	m := s.sealedBy(b.Key(), labelPosition, label.sealed, label.seal)
	if m == nil {
		return nil, ErrBadSeal
	}
	defer m.release()
	return slices.Clone(m.seal(b.Key(), labelPosition, b.untitledLabel())), nil
}

// untitledLabel returns all that comes before the seal of the label without its title.
func (b Blob) untitledLabel() []byte {
	label, _ := parseLabel(b.label())
	doc := &picketv1.Document{Id: b.Key().Doc, Title: string(label.title)}
	doc.Metadata, doc.MetadataLists = label.pairs.decode()
	return append(appendLabel(nil, Untitled(doc)), label.vectorSeal...)
}
