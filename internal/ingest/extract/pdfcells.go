package extract

import (
	"image"
	"slices"
)

// Cells that neither a rule nor a wide space parts are told by what stands around them.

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
