package tree

import (
	"slices"
	"strings"
	"unicode"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/fingerprint"
)

// A short sentence can be as secret as a long one. But over many nights, any file meets another with the same heading.

// fewWords is as many as most headings and stock phrases have.
const fewWords = 4

// phrases is a file's short passages. terse has those that are a line of few words, and headings those that state nothing.
type phrases struct{ all, terse, headings fingerprint.Passages }

func phrasesOf(chunks []*picketv1.Chunk) (p phrases, numbered fingerprint.Passages) {
	p.all, numbered = fingerprint.Phrases(chunks)
	var terse, headings []*picketv1.Chunk
	for _, chunk := range chunks {
		for line := range strings.Lines(chunk.GetText()) {
			switch words := strings.Fields(line); {
			case len(words) == 0:
			case isHeading(words):
				headings = append(headings, &picketv1.Chunk{Text: line})
			case len(words) <= fewWords:
				terse = append(terse, &picketv1.Chunk{Text: line})
			}
		}
	}
	short := func(lines []*picketv1.Chunk) fingerprint.Passages {
		passages, _ := fingerprint.Phrases(lines)
		return passages
	}
	p.terse, p.headings = short(terse), short(headings)
	return p, numbered
}

// isHeading reports whether a line is marked as one, or is a few words with no bullet, figure, value or stop.
func isHeading(words []string) bool {
	if strings.Trim(words[0], "#") == "" {
		return true
	}
	if len(words) > fewWords || slices.Contains([]string{"-", "*", "+", "•"}, words[0]) {
		return false
	}
	if isNumber := strings.Trim(words[0], "0123456789.") == "" && strings.Contains(words[0], "."); isNumber {
		words = words[1:]
	}
	line := strings.TrimRight(strings.Join(words, " "), ":*_")
	return line != "" && !strings.ContainsAny(line, ".!?。！？:|") && !strings.ContainsFunc(line, unicode.IsDigit)
}

// linksAcrossImports reports whether some of a file's sentences are enough to link it to a document that doesn't lose
// them as it gains them. A short one must be the document's own, and no heading. A deleted file has lost all of its
// stock phrases, without anyone choosing them, so those tell nothing.
func (x *ledger) linksAcrossImports(from, to string, passages fingerprint.Passages) bool {
	short, numbered := x.phrasesIn(to)
	isDeleted := x.deleted[from] || x.wasGone(from) && !x.livesOn(from)
	return len(passages)-countTwice(numbered, passages) >= severalSentences || slices.ContainsFunc(passages, func(hash uint32) bool {
		return !short.all.Has(hash) || !short.headings.Has(hash) && (!isDeleted || !short.terse.Has(hash)) && x.isOwn(hash, from)
	})
}

// phrasesIn reads a file again, unless it has changed.
func (m *matcher) phrasesIn(id string) (_ phrases, numbered fingerprint.Passages) {
	if m.hasText(id) && (isVacant(m.stored[id]) || !m.isUnchanged(id)) {
		return m.files[id].phrases, m.files[id].numbered
	}
	doc, _ := m.readOutside(id)
	return phrasesOf(doc.GetChunks())
}
