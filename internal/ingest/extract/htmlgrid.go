package extract

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"
)

// A gridSpan is the lines between which an item lies on one axis, as they are written.
type gridSpan struct{ from, to string }

// gridSpans reports false for an item that the grid places, which it does where there is room.
func (s *style) gridSpans() (spans [2]gridSpan, isPlaced bool) {
	parts := func(name string) []string {
		return append(strings.Split(strings.Join(s.values[name], ""), "/"), "", "", "")
	}
	area := parts("grid-area")
	if area[1] == "" && !isLength(area[0]) { // a name stands for both axes
		area[1] = area[0]
	}
	for i, axis := range []string{"grid-row", "grid-column"} {
		own := parts(axis)
		spans[i] = gridSpan{cmp.Or(parts(axis + "-start")[0], own[0], area[i]), cmp.Or(parts(axis + "-end")[0], own[1], area[i+2])}
		if from := spans[i].from; from == "" || from == "auto" || strings.HasPrefix(from, "span") {
			return spans, false
		}
	}
	return spans, true
}

// holdsStartOf knows a line that has a name only by that name.
func (g gridSpan) holdsStartOf(other gridSpan) bool {
	from, _ := strconv.Atoi(g.from)
	start, _ := strconv.Atoi(other.from)
	count, isCount := strings.CutPrefix(g.to, "span")
	to, _ := strconv.Atoi(count)
	if isCount {
		to += from
	} else if to < 0 {
		to = math.MaxInt
	}
	return g.from == other.from || 0 < from && from < start && start < to
}

// stackedIn returns the positions of a grid's items that share a cell with an opaque one in front of them.
func (c *cascade) stackedIn(grid *style, children []*style) map[int]bool {
	if !hasAny(grid.values["display"], "grid", "inline-grid") {
		return nil
	}
	type item struct {
		place, layer int
		spans        [2]gridSpan
	}
	var items []item
	for i, s := range children {
		if spans, isPlaced := s.gridSpans(); isPlaced {
			z, _ := strconv.Atoi(s.value("z-index")) // "auto" is 0
			if z *= 2; s.isPositioned() {
				z++
			}
			items = append(items, item{i, z, spans})
		}
	}
	slices.SortStableFunc(items, func(a, b item) int { return cmp.Compare(a.layer, b.layer) })
	meet := func(a, b gridSpan) bool { return a.holdsStartOf(b) || b.holdsStartOf(a) }
	stacked := map[int]bool{}
	for i, front := range items {
		if s := children[front.place]; s.isOpaque(s.fill()) {
			for j := 0; j < i && c.step(); j++ {
				if back := items[j]; meet(front.spans[0], back.spans[0]) && meet(front.spans[1], back.spans[1]) {
					stacked[back.place] = true
				}
			}
		}
	}
	return stacked
}
