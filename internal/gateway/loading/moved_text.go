package loading

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/wire"
)

// textDigestSize is enough to tell apart the versions of one id.
const textDigestSize = 8

// textDigest stands for a document's words, whatever its title, metadata, spacing and division into chunks.
// The store tells by it whether an old id still has the text that has moved. It is nil if there are no words.
func textDigest(doc *picketv1.Document) []byte {
	hash, size := sha256.New(), 0
	var words []byte
	for _, chunk := range doc.GetChunks() {
		words = words[:0]
		for word := range strings.FieldsSeq(chunk.GetText()) {
			words = append(append(words, word...), ' ')
		}
		hash.Write(words)
		size += len(words)
	}
	if size == 0 {
		return nil
	}
	return hash.Sum(nil)[:textDigestSize]
}

// noteMovedText gives a text digest to the earlier ids that release 0.1.2 stored without one.
func (l *load) noteMovedText(ctx context.Context) error {
	for _, id := range l.put.MovedFrom {
		v := l.stored.of[id]
		if len(v.TextDigest) > 0 || v.Retracted || bytes.Equal(v.Digest, l.next.Digest) {
			continue
		}
		old, err := l.Backend.Content(ctx, id, v)
		if errors.Is(err, ErrErased) {
			continue
		} else if err != nil {
			return err
		}
		learned := &wire.Version{TextDigest: textDigest(old)}
		l.past.notes = append(l.past.notes, &wire.VersionCommand_Note{Id: id, Number: v.Number, Learned: learned})
	}
	return nil
}
