package extract

import (
	"cmp"
	"image"
	"slices"
)

// Struck letters aren't read, but they take room in their line, and that room is no gutter unless it is a whole column.

func byLeftEdge(a, b image.Rectangle) int { return cmp.Compare(a.Min.X, b.Min.X) }

// freeSpace is the widest part of the space between two words that has no struck letter.
func (l *layout) freeSpace(a, b image.Rectangle) (widest int) {
	from, to := min(a.Max.X, b.Max.X), max(a.Min.X, b.Min.X)
	for _, letter := range l.struck {
		if letter.Max.X > from && letter.Min.X < to && isLevel(a.Union(b), letter) {
			widest, from = max(widest, letter.Min.X-from), letter.Max.X
		}
	}
	return max(widest, to-from)
}

// withStruck widens a segment's box by the struck words that it begins and ends with.
func (l *layout) withStruck(box image.Rectangle) image.Rectangle {
	take := func(letter image.Rectangle) {
		if isLevel(box, letter) && space(box, letter) < l.height && !l.isRuledBetween(box, letter) {
			box.Min.X, box.Max.X = min(box.Min.X, letter.Min.X), max(box.Max.X, letter.Max.X)
		}
	}
	for _, letter := range l.struck {
		take(letter)
	}
	for _, letter := range slices.Backward(l.struck) {
		take(letter)
	}
	return box
}

// struckBetween returns the room that struck letters take between two words of a line.
func (l *layout) struckBetween(a, b image.Rectangle) (room image.Rectangle) {
	if b.Min.X-a.Max.X < l.height || !isLevel(a, b) {
		return room
	}
	for _, letter := range l.struck {
		if letter.Max.X > a.Max.X && letter.Min.X < b.Min.X && isLevel(a.Union(b), letter) {
			room = room.Union(letter)
		}
	}
	return room
}

// freeStruckColumns forgets struck words that have more than spaces beside them, and line up over several rows.
func (l *layout) freeStruckColumns(words []word) {
	const leastRows = 3
	if len(l.struck) == 0 {
		return
	}
	var boxes, cells []image.Rectangle
	for i, w := range words {
		if boxes = append(boxes, w.box()); i == 0 {
			continue
		}
		a, b := boxes[i-1], boxes[i]
		if room := l.struckBetween(a, b); !room.Empty() && space(a, b)-room.Dx() > l.height*5/4 {
			cells = append(cells, room)
		}
	}
	isNear := func(a, b int) bool { return max(a-b, b-a) <= l.height/4 }
	for _, cell := range cells {
		rows := 0
		for _, other := range cells {
			linesUp := isNear(cell.Min.X, other.Min.X) || isNear(cell.Max.X, other.Max.X) || isNear(middleOf(cell).X, middleOf(other).X)
			if !linesUp || slices.ContainsFunc(boxes, cell.Union(other).Overlaps) {
				continue
			}
			if rows++; rows == leastRows {
				l.struck = slices.DeleteFunc(l.struck, func(letter image.Rectangle) bool { return middleOf(letter).In(cell) })
				break
			}
		}
	}
}

// withNumbersApart keeps the numbers on both sides of struck words from reading as one.
func (l *layout) withNumbersApart(words []word) []word {
	for i := len(words) - 1; i > 0 && len(l.struck) > 0; i-- {
		if !l.struckBetween(words[i-1].box(), words[i].box()).Empty() {
			words = slices.Concat(words[:i], apart(words[:i], segment{words: words[i:]}), words[i:])
		}
	}
	return words
}
