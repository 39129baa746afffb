package loading

import (
	"bytes"
	"context"
	"errors"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/succession"
	"larkmoor.example/picket/internal/wire"
	"larkmoor.example/picket/internal/wording"
)

// textDigest stands for a document's words, whatever its title, metadata, spacing and division into chunks.
// The store tells by it whether an old id still has the text that has moved. It is nil if there are no words.
func textDigest(doc *picketv1.Document) []byte { return succession.DigestOf(succession.WordsOf(doc)) }

// noteMovedText gives a text digest to the earlier ids that release 0.1.2 stored without one.
func (l *load) noteMovedText(ctx context.Context) error {
	for _, id := range l.put.MovedFrom {
		v := l.stored.of[id]
		if v == nil || len(v.TextDigest) > 0 || v.Retracted || bytes.Equal(v.Digest, l.next.Digest) {
			continue
		}
		old, err := l.Backend.Content(ctx, id, v)
		if errors.Is(err, ErrErased) {
			continue
		} else if err != nil {
			return err
		}
		learned := &wire.Version{TextDigest: textDigest(old), Wording: wording.Of(old.GetChunks())}
		l.past.notes = append(l.past.notes, &wire.VersionCommand_Note{Id: id, Number: v.Number, Learned: learned})
	}
	return nil
}
