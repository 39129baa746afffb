package extract

import (
	"slices"
	"strings"
)

// writeEarlier is frozen. See earlier.go. It reads lines in the order in which they are drawn.
func (p *drawnPage) writeEarlier(b *earlierBuilder) {
	lines := drawnLines(p.shownWords(p.words, func() {}))
	usual := leadingOf(lines)
	clear(b.owners)
	for i, line := range lines {
		if i > 0 && usual.parts(lines[i-1], line) {
			b.endParagraph()
		}
		for j, w := range line {
			text, isBroken := strings.CutSuffix(w.earlierText(), brokenWord)
			switch {
			case !isBroken:
				text += " "
			case j == len(line)-1 && i+1 < len(lines) && p.has(text+"-"+lines[i+1][0].earlierText()):
				text += "-"
			}
			b.writePiece(w.id, yes, text)
		}
	}
	b.endParagraph()
}

func (w word) earlierText() string { return strings.Join(w.spelling, "") }

// has reports whether the page spells a word that way elsewhere.
func (p *drawnPage) has(text string) bool {
	text = strings.TrimRight(text, ".,;:")
	return slices.ContainsFunc(p.words, func(w word) bool { return strings.Contains(w.earlierText(), text) })
}
