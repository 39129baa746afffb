package extract

import (
	"image"
	"regexp"
	"slices"
	"unicode"
)

// Cells that neither a rule nor a wide space parts are told by what stands around them.

var bareAmount = regexp.MustCompile(`^[(−–-]?\p{Sc}? ?\d[\d,.]*( ?[%\p{Sc}])?\)?$`)

// isPairOfRows reports whether a band is two lines that run across, and no cells that wrap: an amount doesn't wrap, and
// a column has one on each line.
func (l *layout) isPairOfRows(band group) bool {
	lines, g := linesOf(band), grid{columns: columnsOf(nil, band.segments)}
	goesOn := func(s segment) bool { return unicode.IsLower(firstLetter(s.text())) }
	hasAmounts := func(stack group) bool {
		return len(stack.segments) == 2 && bareAmount.MatchString(stack.segments[0].text()) && bareAmount.MatchString(stack.last().text())
	}
	return len(lines) == 2 && len(lines[0].segments) > 1 && len(lines[1].segments) > 1 &&
		!slices.ContainsFunc(lines[1].segments, goesOn) && slices.ContainsFunc(g.rowOf(band), hasAmounts) && l.rewords()
}

// cellEdges has the parts of lines that follow a rule or a wide space, by where they begin.
type cellEdges map[int][]image.Rectangle

func (l *layout) cellEdgesIn(lines [][]word) cellEdges {
	edges := cellEdges{}
	for _, line := range lines {
		for _, part := range l.splitLine(line, nil)[1:] {
			box := extent(part)
			edges[box.Min.X] = append(edges[box.Min.X], box)
		}
	}
	return edges
}

// beginsCell reports whether a word begins where a cell of a line nearby does, but for the shape of its first letter.
func (l *layout) beginsCell(edges cellEdges, word image.Rectangle) bool {
	const linesNearby = 12
	isNearby := func(cell image.Rectangle) bool {
		return max(cell.Min.Y-word.Min.Y, word.Min.Y-cell.Min.Y) < linesNearby*l.height
	}
	for x := word.Min.X - 1 - l.height/8; x <= word.Min.X+1+l.height/8; x++ {
		if slices.ContainsFunc(edges[x], isNearby) {
			return true
		}
	}
	return false
}
