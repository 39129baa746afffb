package loading

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"unicode"
	"unicode/utf8"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/wire"
	"larkmoor.example/picket/internal/wording"
)

const (
	// textDigestSize is enough to tell apart the versions of one id.
	textDigestSize = 8
	// A note that is added to a document has up to so many phrases, before its text or after it.
	noteBefore, noteAfter = 8, 24
)

// wordsOf returns a document's words without the spaces, and the offsets at which its phrases and chunks end.
func wordsOf(doc *picketv1.Document) (words []byte, ends []int) {
	for _, chunk := range doc.GetChunks() {
		var last rune
		for _, r := range chunk.GetText() + "\n" {
			if len(words) > 0 && endsPhrase(last, r) {
				ends = append(ends, len(words))
			}
			if last = r; !unicode.IsSpace(r) {
				words = utf8.AppendRune(words, r)
			}
		}
	}
	return words, slices.Compact(ends)
}

// endsPhrase reports whether a note may begin or end between two characters: at the end of a line, after a word that
// ends in any mark but a comma, or after a full stop or a bracket of a script that has no spaces.
func endsPhrase(last, next rune) bool {
	if unicode.IsSpace(next) {
		return next == '\n' || next == '\r' || last != ',' && unicode.IsPunct(last)
	}
	return last > unicode.MaxLatin1 && unicode.In(last, unicode.Sentence_Terminal, unicode.Pe)
}

func digestOf(words []byte) []byte {
	sum := sha256.Sum256(words)
	return sum[:textDigestSize]
}

// textDigest stands for a document's words, whatever its title, metadata, spacing and division into chunks.
// The store tells by it whether an old id still has the text that has moved. It is nil if there are no words.
func textDigest(doc *picketv1.Document) []byte {
	if words, _ := wordsOf(doc); len(words) > 0 {
		return digestOf(words)
	}
	return nil
}

// shorterTexts returns the digests that a document would have without a note at its start or at its end.
func shorterTexts(doc *picketv1.Document) (digests [][]byte) {
	words, ends := wordsOf(doc)
	ends = ends[:max(len(ends)-1, 0)]
	for _, end := range ends[:min(len(ends), noteBefore)] {
		digests = append(digests, digestOf(words[end:]))
	}
	hash, hashed := sha256.New(), 0
	for _, end := range ends[max(len(ends)-noteAfter, 0):] {
		hash.Write(words[hashed:end])
		digests, hashed = append(digests, hash.Sum(nil)[:textDigestSize]), end
	}
	return digests
}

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
