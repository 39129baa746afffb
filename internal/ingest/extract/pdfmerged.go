package extract

import (
	"cmp"
	"image"
	"slices"
)

// Where its text stands doesn't tell which rows and columns a merged cell takes, so such a table is read by its rules.

// A ruledCell is the segments that four rules enclose.
type ruledCell struct {
	group
	frame image.Rectangle
}

// A ruledTable has only the cells that hold text. Its columns and rows are where those begin.
type ruledTable struct {
	cells       []ruledCell
	lefts, tops []int
	// slack is how far apart two rules may be, and still be one edge.
	slack int
}

// rules are a page's thin lines, each in one piece. Those that run down are transposed, so that they too run across.
type rules struct{ across, down []image.Rectangle }

func transposed(r image.Rectangle) image.Rectangle {
	return image.Rect(r.Min.Y, r.Min.X, r.Max.Y, r.Max.X)
}

// joinedRules makes one of the level rules that are drawn end to end.
func joinedRules(pieces []image.Rectangle) (whole []image.Rectangle) {
	inOrder := func(a, b image.Rectangle) int {
		return cmp.Or(cmp.Compare(middleOf(a).Y, middleOf(b).Y), byLeftEdge(a, b))
	}
	for _, piece := range slices.SortedFunc(slices.Values(pieces), inOrder) {
		if last := len(whole) - 1; last >= 0 && middleOf(whole[last]).Y == middleOf(piece).Y && piece.Min.X <= whole[last].Max.X {
			whole[last].Max.X = max(whole[last].Max.X, piece.Max.X)
		} else {
			whole = append(whole, piece)
		}
	}
	return whole
}

// rulesAround returns the nearest rules above and below an area's middle that run its whole width.
func rulesAround(level []image.Rectangle, area image.Rectangle) (above, below image.Rectangle, found bool) {
	for _, rule := range level {
		switch {
		case rule.Min.X > area.Min.X || rule.Max.X < area.Max.X:
		case middleOf(rule).Y <= middleOf(area).Y:
			above = rule
		default:
			return above, rule, !above.Empty()
		}
	}
	return above, below, false
}

// frameOf returns the cell that some text stands in, and how far that cell's rules reach. Both are empty if there is none.
func (r rules) frameOf(text image.Rectangle) (frame, reach image.Rectangle) {
	const corner = 3 // pixels by which two rules may fail to meet
	left, right, hasSides := rulesAround(r.down, transposed(text.Inset(corner)))
	from, to := middleOf(left).Y, middleOf(right).Y
	top, bottom, hasEnds := rulesAround(r.across, image.Rect(from+corner, text.Min.Y, to-corner, text.Max.Y))
	frame = image.Rect(from, middleOf(top).Y, to, middleOf(bottom).Y)
	if !hasSides || !hasEnds || max(left.Min.X, right.Min.X) > frame.Min.Y+corner || min(left.Max.X, right.Max.X) < frame.Max.Y-corner {
		return image.Rectangle{}, image.Rectangle{}
	}
	return frame, top.Union(bottom).Union(transposed(left.Union(right)))
}

// tableAt returns the table that some segments begin with, and how many of them it has.
func (r rules) tableAt(segments []segment, slack int) (t ruledTable, count int) {
	var area image.Rectangle
	for _, s := range segments {
		frame, reach := r.frameOf(s.box)
		i := slices.IndexFunc(t.cells, func(c ruledCell) bool { return c.frame.Overlaps(frame.Inset(slack / 2)) })
		if frame.Empty() || i >= 0 && t.cells[i].frame != frame || count > 0 && !reach.Inset(-slack/2).Overlaps(area) {
			break
		}
		if i < 0 {
			i, t.cells = len(t.cells), append(t.cells, ruledCell{frame: frame})
			t.lefts, t.tops = append(t.lefts, frame.Min.X), append(t.tops, frame.Min.Y)
		}
		t.cells[i].group = t.cells[i].with(group{[]segment{s}, s.box})
		area, count = area.Union(reach), count+1
	}
	edges := func(places []int) []int {
		return slices.CompactFunc(distinct(places), func(a, b int) bool { return max(a-b, b-a) <= slack })
	}
	t.lefts, t.tops, t.slack = edges(t.lefts), edges(t.tops), slack
	return t, count
}

// placeOf returns the columns and rows that a cell takes.
func (t ruledTable) placeOf(c ruledCell) image.Rectangle {
	between := func(edges []int, from, to int) (first, end int) {
		next, _ := slices.BinarySearch(edges, from+1)
		end, _ = slices.BinarySearch(edges, to-t.slack)
		return next - 1, max(next, end)
	}
	left, right := between(t.lefts, c.frame.Min.X, c.frame.Max.X)
	top, bottom := between(t.tops, c.frame.Min.Y, c.frame.Max.Y)
	return image.Rect(left, top, right, bottom)
}

// isMerged reports whether a cell spans others' rows or columns, and the rules part all cells. They don't if one frame
// holds several rows or columns, as on an invoice. Nor is it true of a form whose boxes keep to no columns.
func (t ruledTable) isMerged() bool {
	hasSpan, filled, rows := false, make([]int, len(t.tops)), make([]group, len(t.tops))
	for _, c := range t.cells {
		if isInterleaved([]group{c.group}) || len(columnsOf(nil, c.segments)) > 1 || len(c.segments) > mostInCell {
			return false
		}
		place := t.placeOf(c)
		hasSpan = hasSpan || place.Dy() > 1 || place.Dx() > 1 && place.Dx() < len(t.lefts)
		for y := place.Min.Y; y < place.Max.Y; y++ {
			filled[y]++
		}
		if place.Dy() == 1 && len(c.segments) > 1 {
			rows[place.Min.Y] = rows[place.Min.Y].with(c.group)
		}
	}
	holdsRows := func(row group) bool { return len(row.segments) > 2 && isListOfRows(row) == yes }
	return hasSpan && slices.Max(filled)+1 >= len(t.lefts) && !slices.ContainsFunc(rows, holdsRows)
}

// isRowAbove is for a table that has rules only between its rows. It reports whether one parts a segment from a band, of
// which only a merged first cell reaches down beside it.
func (l *layout) isRowAbove(band group, s segment) bool {
	var rest image.Rectangle
	for _, other := range band.segments[1:] {
		rest = rest.Union(other.box)
	}
	if rest.Empty() || band.segments[0].box.Max.X > min(rest.Min.X, s.box.Min.X) {
		return false
	}
	// An underline runs beneath only one of the cells.
	return !slices.ContainsFunc(band.segments[1:], func(other segment) bool {
		_, isRuled := l.ruleBelow(rest, image.Rect(other.box.Min.X, s.box.Min.Y, other.box.Max.X, s.box.Max.Y))
		return !isRuled
	}) && len(columnsOf(nil, band.segments[1:])) > 1 && l.rewords()
}

// writePage writes the tables that have merged cells, and leaves the rest to writeSegments.
func (l *layout) writePage(segments []segment) {
	down := make([]image.Rectangle, len(l.down))
	for i, rule := range l.down {
		down[i] = transposed(rule)
	}
	r, written := rules{joinedRules(l.across), joinedRules(down)}, 0
	for i := 0; i < len(segments) && len(down) > 0; {
		t, count := r.tableAt(segments[i:], l.height*2/3)
		if t.isMerged() && l.rewords() {
			l.writeSegments(segments[written:i])
			l.writeRuled(t)
			written = i + count
		}
		i += max(count, 1)
	}
	l.writeSegments(segments[written:])
}

// writeRuled repeats a cell in each row that it spans, and puts it in the first of its columns, as in other formats.
func (l *layout) writeRuled(t ruledTable) {
	l.endLines()
	rows, columns := make([][]cell, len(t.tops)), make([]image.Rectangle, len(t.lefts))
	for y := range rows {
		rows[y] = make([]cell, len(t.lefts))
	}
	ownCells := make([][]group, len(t.tops))
	for _, c := range t.cells {
		if place := t.placeOf(c); place.Dy() == 1 {
			ownCells[place.Min.Y] = append(ownCells[place.Min.Y], c.group)
		}
	}
	mayBeTwo := make([]bool, len(t.tops))
	for y, own := range ownCells {
		mayBeTwo[y] = l.mayBeTwoRows(own)
	}
	for _, c := range t.cells {
		place := t.placeOf(c)
		text := l.cellOf(c.group, place.Dy() == 1 && mayBeTwo[place.Min.Y])
		for y := place.Min.Y; y < place.Max.Y; y++ {
			rows[y][place.Min.X], text = text, text.repeated()
		}
		if place.Dx() == 1 {
			columns[place.Min.X] = columns[place.Min.X].Union(c.box)
		}
	}
	for _, cells := range rows {
		l.addRow(cells, false)
	}
	l.carried, l.lastColumns = nil, slices.DeleteFunc(columns, image.Rectangle.Empty)
}
