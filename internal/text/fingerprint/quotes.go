package fingerprint

import (
	"encoding/hex"
	"maps"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/lazy"
	"larkmoor.example/picket/internal/schema/markset"
)

// A value may quote retracted text among other words, as a breadcrumb does a heading, or a snippet the start of a sentence.
// Such a piece is remembered by itself, so it withholds any value that has it for as long as no chunk serves it.

var (
	escape     = lazy.NewRegexp(`%(?:25)*([[:xdigit:]]{2})`)
	pieceBreak = lazy.NewRegexp(`[>›»→/|:…–—=&#]| - `)
	// innerBreaks may as well be part of what is quoted, so each is tried by itself.
	innerBreaks = []*lazy.Regexp{
		lazy.NewRegexp(`[·•]`), lazy.NewRegexp(`[·•;]`), lazy.NewRegexp(`[\p{Ps}\p{Pe}]`),
		lazy.NewRegexp(`["“”„«»]`), lazy.NewRegexp(`\B['‘’]|['‘’]\B|[·•;"“”«»\p{Ps}\p{Pe}]`),
	}
)

// percentDecoded undoes the escapes of an address, however often it was encoded. Other signs of percent stay.
func percentDecoded(value string) string {
	return escape.ReplaceAllStringFunc(value, func(found string) string {
		decoded, _ := hex.DecodeString(found[len(found)-2:])
		return string(decoded)
	})
}

// piecesOf returns the phrases of a value that its punctuation sets apart, and each few of its words in a row, by their marks.
func piecesOf(value string) map[mark]bool {
	pieces := map[mark]bool{}
	for whole := range sentencesOf(withPlainBounds(percentDecoded(value))) {
		for _, piece := range append(splitIntoPieces(whole), runsOf(whole)...) {
			if m := markset.NewMark(fold(piece), markset.Anywhere); piece != value && markset.IsPhrase(piece) && m.Length() >= markset.ShortSentence {
				pieces[m] = true
			}
		}
	}
	return pieces
}

// runsOf returns, from each word of a text on, the fewest words that are as long as what a title must share with a text.
func runsOf(text string) (runs []string) {
	words := strings.Fields(text)
	sizes := make([]int, len(words))
	for i, word := range words {
		sizes[i] = len(fold(word))
	}
	for start, end, size := 0, 0, 0; start < len(words); start++ {
		for ; end < len(words) && (size < sharedRun || end-start < markset.PhraseWords); end++ {
			size += sizes[end]
		}
		if size >= sharedRun && sizes[start] > 0 {
			runs = append(runs, strings.Join(words[start:end], " "))
		}
		size -= sizes[start]
	}
	return runs
}

func splitIntoPieces(whole string) (pieces []string) {
	for _, piece := range pieceBreak.Split(whole, -1) {
		if !markset.IsPhrase(piece) {
			continue
		}
		pieces = append(pieces, piece)
		for _, inner := range innerBreaks {
			if parts := inner.Split(piece, -1); len(parts) > 1 {
				pieces = append(pieces, parts...)
			}
		}
	}
	return pieces
}

// quotes returns the marks that remember the pieces which the retracted chunks have, and no others.
func quotes(doc *picketv1.Document, retracted, kept []*picketv1.Chunk) Marks {
	pieces := map[mark]bool{}
	for _, value := range markset.ValuesOf(doc) {
		maps.Copy(pieces, piecesOf(value))
	}
	if len(pieces) == 0 {
		return nil
	}
	found := unservedAmong(slices.Collect(maps.Keys(servedAmong(slices.Collect(maps.Keys(pieces)), retracted))), doc, kept)
	for i, m := range found {
		found[i] = m.As(markset.RememberedExcerpt)
	}
	return setOf(found)
}

// unservedAmong returns the marks whose text neither a document's id nor its kept chunks have.
func unservedAmong(marks []mark, doc *picketv1.Document, kept []*picketv1.Chunk) []mark {
	return setOf(marks).NotServed(append(slices.Clone(kept), &picketv1.Chunk{Text: doc.GetId()})).list()
}

// quoting returns, as Values.Exact has them, a document's values with a remembered piece, and those with one that isn't served.
func (m Marks) quoting(doc *picketv1.Document, kept []*picketv1.Chunk) (all, unserved Marks) {
	if len(m) == 0 {
		return nil, nil
	}
	values := map[mark][]mark{}
	for _, value := range markset.ValuesOf(doc) {
		for piece := range piecesOf(value) {
			if m.hasAs(piece, markset.RememberedExcerpt) {
				values[piece] = append(values[piece], markset.ValueMark(value))
			}
		}
	}
	var found []mark
	for _, piece := range unservedAmong(slices.Collect(maps.Keys(values)), doc, kept) {
		found = append(found, values[piece]...)
	}
	return setOf(slices.Concat(slices.Collect(maps.Values(values))...)), setOf(found)
}
