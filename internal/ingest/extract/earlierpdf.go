package extract

import (
	"slices"
	"strings"
)

// writeEarlier is frozen. See earlier.go. It reads lines in the order in which they are drawn.
func (p *drawnPage) writeEarlier(b *earlierBuilder) {
	var lines [][]word
	for _, w := range p.shownWords(p.words, func() {}) {
		if w.startsLine {
			lines = append(lines, nil)
		}
		lines[len(lines)-1] = append(lines[len(lines)-1], w)
	}
	steps, last := make([]int, len(lines)), 0
	for i, line := range lines {
		baseline, _ := measure(line)
		steps[i], last = baseline-last, baseline
	}
	usual := usualStep(steps)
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
