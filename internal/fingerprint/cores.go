package fingerprint

import (
	"regexp"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// A clause that moves to another file gets that file's numbers, footnotes, links and layout. What stays is its core:
// the sentence without its decorations and accents, and without its number, its labels and the lesser cells of its row.

// label ends with a colon or a dash, or with its line. Then the groups are its last word, and the capital that follows.
var label = regexp.MustCompile(`^[^\n]*?(?::[*_]*\s+| -{1,2} | ?— ?| – )|^(?:[^\n]* )?(\S+) *\r?\n\s*([*_"“]*\p{Lu})`)

// eachCore gives the folded core of each of some chunks' sentences.
func eachCore(chunks []*picketv1.Chunk, visit func(core []byte)) {
	for _, chunk := range chunks {
		plain := withoutMarkup(withoutMarksWhere(chunk.GetText(), isLikelyMark))
		f := foldChunks([]*picketv1.Chunk{{Text: unaccented(plain)}})
		start := 0
		for i, end := range f.sentenceEnds {
			text, core := f.openings[i], f.text[start:end]
			if i+1 < len(f.openings) {
				text = text[:len(text)-len(f.openings[i+1])]
			}
			if bare := coreOf(text); len(bare) < len(text) {
				core = fold(bare)
			}
			start = end
			visit(core)
		}
	}
}

// coreOf takes nothing away that would leave too little to tell one sentence from another.
func coreOf(text string) string {
	if strings.ContainsFunc(text, isCellBreak) {
		if cells := strings.FieldsFunc(text, isCellBreak); len(cells) > 0 {
			if cell := slices.MaxFunc(cells, func(a, b string) int { return countWords(a) - countWords(b) }); standsAlone(cell) {
				text = cell
			}
		}
	}
	for range mostLabels {
		if number := numberingOf(text); number != "" && len(fold(text[len(number):])) >= shortSentence {
			text = text[len(number):]
		}
		rest, hasLabel := withoutLabel(text)
		if !hasLabel || !standsAlone(rest) {
			break
		}
		text = rest
	}
	return text
}

// withoutLabel spares the pattern, which is slow, all but a beginning that has one of its signs.
func withoutLabel(text string) (_ string, hasLabel bool) {
	text = strings.TrimSpace(text)
	head := text[:min(len(text), longestNumbering)]
	if !strings.ContainsAny(head, ":\n-–—") {
		return text, false
	}
	switch at := label.FindStringSubmatchIndex(head); {
	case at == nil:
		return text, false
	case at[2] < 0:
		return text[at[1]:], true
	default:
		return text[at[4]:], !goesOn(head[at[2]:at[3]])
	}
}

// standsAlone reports whether part of a sentence is more than a stock phrase, or else is a finished statement.
func standsAlone(part string) bool {
	size := len(fold(part))
	return size >= phraseSize || size >= openingSize && endsWithStop(part)
}
