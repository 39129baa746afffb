package extract

import (
	"image"
	"slices"
	"unicode"
)

// A justified line of two or three words has spaces as wide as the gutters of a table. But a table's rows have their own
// margins, and such a line has those of the running text around it.

// joinJustifiedLines makes one segment of each band that is such a line.
func (l *layout) joinJustifiedLines(bands []group) {
	for start := 0; start < len(bands); {
		end := start + 1
		for end < len(bands) && l.keepsMargins(bands[end], bands[start].box) && l.follows(bands[end-1], bands[end]) &&
			l.isNextLine(bands[end-1], bands[end]) {
			end++
		}
		if lines := bands[start:end]; isRunningText(lines) {
			for i, line := range lines {
				if words := l.spreadWords(line); words != nil {
					lines[i].segments = []segment{{words: words, box: line.box, order: line.segments[0].order}}
				}
			}
		}
		start = end
	}
}

// keepsMargins reports whether a line reaches the right margin of a paragraph's first, and its left margin but for an
// indent. A line of one word can't be spread, and may end early.
func (l *layout) keepsMargins(line group, first image.Rectangle) bool {
	indent, short := first.Min.X-line.box.Min.X, first.Max.X-line.box.Max.X
	if len(line.segments) == 1 && len(line.segments[0].words) == 1 {
		short = min(short, 0)
	}
	return indent <= 4*l.height && max(-indent, short, -short) <= l.height
}

// isRunningText reports whether no gutter runs down through some lines. A table's rows may lie below a line that crosses
// theirs, so the lines without a wide space count only if most of all begin in the midst of a sentence.
func isRunningText(lines []group) bool {
	var all, spread []segment
	small := 0
	for _, line := range lines {
		if all = append(all, line.segments...); len(line.segments) > 1 {
			spread = append(spread, line.segments...)
		}
		if unicode.IsLower(firstLetter(line.segments[0].text())) {
			small++
		}
	}
	if 2*small > len(lines) {
		spread = all
	}
	return len(columnsOf(nil, spread)) == 1
}

// spreadWords returns the words of a band if it is one line whose spaces are all about as wide, without a rule in any. The
// lines of two columns have narrow spaces and a wide one.
func (l *layout) spreadWords(band group) (words []word) {
	for i, s := range band.segments {
		before := band.segments[max(0, i-1)].box
		if i > 0 && (!isLevel(before, s.box) || s.box.Min.X < before.Max.X || l.isRuledBetween(before, s.box)) {
			return nil
		}
		words = append(words, s.words...)
	}
	if spaces := spacesIn(words); len(spaces) == 0 || 2*slices.Max(spaces) > 3*slices.Min(spaces) {
		return nil
	}
	return words
}
