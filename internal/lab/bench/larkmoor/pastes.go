package larkmoor

import (
	"slices"
	"strings"
)

// maxQueryBytes is the longest text that a search may have.
const maxQueryBytes = 64 << 10

// Paste makes the text of noisy search number i of a run, of a kind from ShortPaste on.
func (w *World) Paste(kind QueryKind, run, i uint64) string {
	s, l := w.stream(forQuery, run, i, 3), w.language
	switch kind {
	case ShortPaste:
		return strings.Join(l.someOfCommonest(&s, 30, 40), " ")
	case LongPaste:
		return strings.Join(l.someOfCommonest(&s, 500, 600), " ")
	case CommonestWords:
		return strings.Join(l.someOfCommonest(&s, 16, 16), " ")
	case StopWords:
		return strings.Join(someOf(&s, leadIns[:16], 16), " ")
	case ScrambledPhrase:
		return quote(strings.Join(someOf(&s, leadIns[:4], 4), " ") + " the " + commonWords[s.below(3)])
	case ManyPhrases:
		var phrases []string
		for _, word := range l.someOfCommonest(&s, 8, 8) {
			phrases = append(phrases, quote("the "+word))
		}
		return strings.Join(phrases, " ")
	default:
		c := w.composerOf(uint32(s.below(w.Documents)), s)
		return string(c.appendSentences(nil, maxQueryBytes-200)[1:])
	}
}

// someOfCommonest returns n of the commonest words that are not stop words.
func (l *language) someOfCommonest(s *stream, n, commonest int) []string {
	words := someOf(s, l.words[:commonest], n)
	for i := range words {
		words[i] = strings.TrimSpace(words[i])
	}
	return words
}

// someOf returns n different items in a random order.
func someOf(s *stream, list []string, n int) []string {
	list = slices.Clone(list)
	for i := range n {
		j := i + s.below(len(list)-i)
		list[i], list[j] = list[j], list[i]
	}
	return list[:n]
}
