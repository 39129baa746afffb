package extract

import (
	"image"
	"slices"
	"unicode/utf8"
)

// doubtMisplaced finds the words in which a letter is drawn between two that come before it. A printer's driver may
// draw a line in two bands, and then "7.6" comes as "76" and a point.
func doubtMisplaced(words []word) {
	var before []image.Rectangle
	for i, w := range words {
		if w.sight != seen || w.invisible {
			continue
		}
		const lookBack = 12 // letters
		for j, letter := range w.letters {
			before = before[max(0, len(before)-lookBack):]
			isPlain := w.reading[j] != "" && w.reading[j][0] < utf8.RuneSelf // an accent may come after its word
			for k := 1; k < len(before) && isPlain; k++ {
				left, right, middle := before[k-1], before[k], middleOf(letter)
				if left.Max.X <= middle.X && middle.X <= right.Min.X && right.Min.X-left.Max.X < left.Dy() &&
					isLevel(left, right) && max(left.Max.Y-letter.Max.Y, letter.Max.Y-left.Max.Y) <= 1 &&
					letter.Dx() <= right.Min.X-left.Max.X+2 {
					words[i].sight = doubtful
				}
			}
			before = append(before, letter)
		}
	}
}

// topDown turns round the rows of a table that is drawn from its last row to its first.
func (l *layout) topDown(segments []segment) []segment {
	const leastRows, leastWithColumns = 3, 2
	var lines []group
	for _, s := range segments {
		if last := len(lines) - 1; last < 0 || !isLevel(lines[last].box, s.box) {
			lines = append(lines, group{})
		}
		lines[len(lines)-1] = lines[len(lines)-1].with(group{[]segment{s}, s.box})
	}
	var ordered []segment
	for len(lines) > 0 {
		end := 1
		for end < len(lines) && l.follows(lines[end], lines[end-1]) {
			end++
		}
		rows := lines[:end]
		lines = lines[end:]
		withColumns := slices.DeleteFunc(slices.Clone(rows), func(row group) bool { return len(row.segments) < 2 })
		if len(rows) >= leastRows && len(withColumns) >= leastWithColumns {
			slices.Reverse(rows)
		}
		for _, row := range rows {
			for _, s := range row.segments {
				s.order = len(ordered)
				ordered = append(ordered, s)
			}
		}
	}
	return ordered
}

// carriedOver gives a page's first table the columns of the last on the page before, if it keeps to some of them.
// The others are empty on this page, and it may not repeat their heads.
func (l *layout) carriedOver(g grid) grid {
	isAligned := func(a, b image.Rectangle) bool {
		isNear := func(x, y int) bool { return 2*max(x-y, y-x) <= l.height }
		return isNear(a.Min.X, b.Min.X) || isNear(a.Max.X, b.Max.X) || isNear(middleOf(a).X, middleOf(b).X)
	}
	fits, last := len(g.columns) < len(l.carried), -1
	for _, column := range g.columns {
		i := columnAt(l.carried, column)
		fits, last = fits && i > last && isAligned(l.carried[i], column), i
	}
	var all []segment
	for _, band := range g.bands {
		all = append(all, band.segments...)
	}
	if columns := columnsOf(l.carried, all); fits && len(columns) == len(l.carried) {
		g.columns = columns
	}
	if len(g.bands) > 1 { // a single line may be a header or a footer
		l.carried, l.lastColumns = nil, g.columns
	}
	return g
}
