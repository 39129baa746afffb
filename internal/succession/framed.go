package succession

import (
	"bytes"
	"crypto/sha256"
	"unicode"
	"unicode/utf8"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// A shift may add the same header or footer to each text. Digests show that, even if the text before can't be read.

// wordsDigestSize is enough to tell apart the versions of one id.
const wordsDigestSize = 8

// WordsOf returns a document's words without the spaces.
func WordsOf(doc *picketv1.Document) (words []byte) {
	for _, chunk := range doc.GetChunks() {
		for _, r := range chunk.GetText() {
			if !unicode.IsSpace(r) {
				words = utf8.AppendRune(words, r)
			}
		}
	}
	return words
}

// DigestOf is nil if there are no words.
func DigestOf(words []byte) []byte {
	if len(words) == 0 {
		return nil
	}
	sum := sha256.Sum256(words)
	return sum[:wordsDigestSize]
}

// NeedsWords reports whether the Words of a document's texts can matter. Only the stored texts need be known yet.
func (l *Load) NeedsWords(id string) bool {
	for _, from := range l.changes[id].Givers {
		if l.followsUnread(from) {
			return true
		}
	}
	return l.followsUnread(id)
}

func (l *Load) followsUnread(id string) bool {
	givers := l.changes[id].Givers
	return len(givers) == 1 && l.changes[givers[0]].IsUnread
}

// framesBudget bounds the bytes that one search for a header hashes. Past it, the shift isn't known as one.
const framesBudget = 64 << 20

// isFramedShift reports whether two ids each get just the stored text of the one before, between one header and footer.
func (l *Load) isFramedShift(from, to string) bool {
	if !l.followsUnread(from) {
		return false
	}
	old := l.changes[from]
	first, come, taken := l.changes[old.Givers[0]].Before.WordsDigest, old.After.Words, l.changes[to].After.Words
	if len(first) == 0 || bytes.Equal(first, old.Before.WordsDigest) {
		return false
	}
	// The two texts may themselves begin or end alike, so these are only the longest that the header and footer can be.
	start, end, shorter := 0, 0, min(len(come), len(taken))
	for start < shorter && come[start] == taken[start] {
		start++
	}
	for end < shorter && come[len(come)-1-end] == taken[len(taken)-1-end] {
		end++
	}
	fits := func(header int) bool {
		hash, done, sum := sha256.New(), header, make([]byte, 0, sha256.Size)
		for footer := min(end, shorter-header-1); footer >= 0; footer-- {
			hash.Write(taken[done : len(taken)-footer])
			if done = len(taken) - footer; bytes.Equal(hash.Sum(sum)[:wordsDigestSize], old.Before.WordsDigest) {
				return bytes.Equal(DigestOf(come[header:len(come)-footer]), first)
			}
		}
		return false
	}
	if len(old.Before.Words) > 0 {
		header := bytes.Index(taken, old.Before.Words)
		return header >= 0 && header <= start && fits(header)
	}
	for header, spent := start, 0; header > 0 && spent < framesBudget; header, spent = header-1, spent+len(taken)+end*sha256.BlockSize {
		if fits(header) {
			return true
		}
	}
	return fits(0)
}
