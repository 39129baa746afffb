package gate

import (
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/text/metadata"
)

// A Label is the title and the metadata of some content. Its chunks share one, so that it is verified only once.
type Label struct {
	verified bool
	key      content.Key
	title    string
	metadata map[string]string
	lists    metadata.Lists
	size     int
}

// A Text is one chunk as an index node sent it. It is empty until its seal has matched, and only a Passage can read it.
type Text struct {
	label *Label
	chunk uint32
	body  content.Body
}

// Verify fills an empty Text, if a gateway sealed these bytes as that chunk of that content. It reports whether the
// Text is filled.
func (t *Text) Verify(sealer *content.Sealer, label *Label, key content.Key, chunk uint32, sealed []byte) bool {
	switch {
	case t.Verified() || len(sealed) == 0:
	case !label.verified:
		if p, err := sealer.OpenPassage(key, chunk, sealed); err == nil {
			*label = Label{true, key, p.Title, p.Metadata, p.Lists, content.LabelSize(sealed)}
			*t = Text{label, chunk, p.Body}
		}
	case label.key == key:
		if body, err := sealer.OpenText(key, chunk, sealed); err == nil {
			*t = Text{label, chunk, body}
		}
	}
	return t.Verified()
}

// Verified reports whether the Text is filled.
func (t *Text) Verified() bool { return t != nil && t.label != nil }

// A Content is a whole version whose seals have matched. Only [Read.Document] and an [Export] can read it.
type Content struct{ blob content.Blob }

// VerifyContent fails unless a gateway sealed all of the blob under the key.
func VerifyContent(sealer *content.Sealer, key content.Key, blob content.Blob) (Content, error) {
	if err := sealer.Verify(key, blob); err != nil {
		return Content{}, err
	}
	return Content{blob}, nil
}

// Size is about how many bytes the content adds to a response.
func (c Content) Size() int { return c.blob.PlainSize() }
