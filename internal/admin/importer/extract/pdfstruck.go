package extract

import (
	"cmp"
	"image"
	"slices"
)

// Struck letters aren't read, but they take room in their line, and that room is no gutter.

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
