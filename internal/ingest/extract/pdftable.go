package extract

import (
	"cmp"
	"image"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// A band is segments that are drawn one after another, and stand side by side: a line, a table's row, or a page's columns.
// A stack is segments above one another: a cell, or a column. Both are in the order in which they are drawn.
type group struct {
	segments []segment
	box      image.Rectangle
}

func (g group) with(other group) group {
	return group{append(slices.Clip(g.segments), other.segments...), g.box.Union(other.box)}
}

func (g group) last() segment { return g.segments[len(g.segments)-1] }

func (l *layout) bandsOf(segments []segment) (bands []group) {
	for _, s := range segments {
		y := middleOf(s.box).Y
		isInTheWay := func(other segment) bool { return space(other.box, s.box) < 0 && middleOf(other.box).Y >= y }
		first := len(bands)
		for first > 0 && bands[first-1].box.Max.Y > s.box.Min.Y+s.box.Dy()/5 && !slices.ContainsFunc(bands[first-1].segments, isInTheWay) &&
			!l.isRowAbove(bands[first-1], s) {
			first--
		}
		if first < len(bands) && bands[first].box.Min.Y > s.box.Max.Y+4*l.height { // such as a footer that is drawn first
			first = len(bands)
		}
		bands = append(bands, group{[]segment{s}, s.box})
		for _, other := range bands[first+1:] {
			bands[first] = bands[first].with(other)
		}
		bands = bands[:first+1]
	}
	var rows []group
	for _, band := range bands {
		if isListOfRows(band) == yes {
			rows = append(rows, linesOf(band)...)
		} else {
			rows = append(rows, band)
		}
	}
	return rows
}

// linesOf parts a band into lines, from the top down.
func linesOf(band group) (lines []group) {
	byHeight := func(a, b segment) int { return cmp.Compare(middleOf(a.box).Y, middleOf(b.box).Y) }
	for _, s := range slices.SortedStableFunc(slices.Values(band.segments), byHeight) {
		if last := len(lines) - 1; last < 0 || !isLevel(lines[last].box, s.box) {
			lines = append(lines, group{})
		}
		lines[len(lines)-1] = lines[len(lines)-1].with(group{[]segment{s}, s.box})
	}
	return lines
}

// isListOfRows says whether a band is a table that is drawn a column at a time: it has lines that run across,
// and none of its columns is running text. With only two lines, it may as well be one row whose cells wrap.
func isListOfRows(band group) truth {
	const leastRows, fewWords = 3, 3
	if len(band.segments) < leastRows {
		return truthOf(len(band.segments) == 2 && band.box.Dy() >= band.segments[0].box.Dy()+band.last().box.Dy())
	}
	g := grid{columns: columnsOf(nil, band.segments)}
	hasTerseColumn := no
	for i, stack := range g.rowOf(band) {
		words, small := 0, 0
		for _, s := range stack.segments {
			if words += len(s.words); unicode.IsLower(firstLetter(s.text())) {
				small++
			}
		}
		lines := len(stack.segments)
		if lines > 1 && (stack.isProse(g.columns[i]) != no || 2*small >= lines && small < lines) {
			return no
		}
		if isTerse := words <= fewWords*lines; isTerse && lines >= leastRows {
			hasTerseColumn = yes
		} else if isTerse && lines > 1 {
			hasTerseColumn = max(hasTerseColumn, maybe)
		}
	}
	lines := linesOf(band)
	across := slices.DeleteFunc(slices.Clone(lines), func(line group) bool { return len(g.rowOf(line).filled()) < 2 })
	return min(hasTerseColumn, truthOf(len(across) > 1 && 2*len(across) >= len(lines)))
}

// lineEndSign shows where a cell's line ends. Searches and fingerprints pass over it, as over punctuation.
const lineEndSign = "↵"

// mayBeTwoRows reports whether some cells may as well be two rows as one. Their text then shows its lines, and so
// claims neither.
func (l *layout) mayBeTwoRows(stacks []group) bool {
	var all group
	for _, stack := range stacks {
		all = all.with(stack)
	}
	return len(all.segments) > 2 && isListOfRows(all) == maybe && l.rewords()
}

// withLineEnd takes a line's last word with what joins it to the next line. A broken word stays whole.
func withLineEnd(last word, joined string) string {
	bare := strings.TrimRight(joined, " \n")
	switch {
	case bare != joined:
		return bare + " " + lineEndSign + joined[len(bare):]
	case strings.HasSuffix(last.text(), brokenWord), strings.HasSuffix(bare, "-"):
		return joined
	}
	return joined + lineEndSign
}

// columnsOf returns the areas that some segments take, from left to right. No segment crosses from one to another.
func columnsOf(known []image.Rectangle, segments []segment) (columns []image.Rectangle) {
	boxes := slices.Clone(known)
	for _, s := range segments {
		boxes = append(boxes, s.box)
	}
	slices.SortFunc(boxes, byLeftEdge)
	for _, box := range boxes {
		if last := len(columns) - 1; last >= 0 && box.Min.X < columns[last].Max.X {
			columns[last] = columns[last].Union(box)
		} else {
			columns = append(columns, box)
		}
	}
	return columns
}

func columnAt(columns []image.Rectangle, box image.Rectangle) int {
	return slices.IndexFunc(columns, func(column image.Rectangle) bool { return space(column, box) < 0 })
}

// A grid is bands that leave the same gutters free.
type grid struct {
	bands   []group
	columns []image.Rectangle
}

// widenedBy returns a grid's columns with one more band, or false if that doesn't keep to them.
func (g grid) widenedBy(band group) ([]image.Rectangle, bool) {
	columns := columnsOf(g.columns, band.segments)
	for i := 1; i < len(g.columns); i++ {
		if columnAt(columns, g.columns[i-1]) == columnAt(columns, g.columns[i]) {
			return nil, false
		}
	}
	return columns, true
}

// follows reports whether a band stands close below another.
func (l *layout) follows(above, below group) bool {
	return below.box.Min.Y > above.box.Min.Y && below.box.Min.Y-above.box.Max.Y < 6*l.height
}

// writeSegments writes running text as it is drawn, and whatever stands side by side as a table or as columns.
func (l *layout) writeSegments(segments []segment) {
	bands := l.bandsOf(segments)
	if !l.asPrevious {
		l.joinJustifiedLines(bands)
	}
	written := 0
	addLinesUpTo := func(end int) {
		for ; written < end; written++ {
			l.addLines(bands[written].segments)
		}
	}
	for i := 0; i < len(bands); i = max(i+1, written) {
		start, g := l.gridAround(bands[written:], i-written)
		if g = l.withSureGutters(g); len(g.columns) > 1 {
			addLinesUpTo(written + start)
			l.writeGrid(g)
			written += len(g.bands)
		}
	}
	addLinesUpTo(len(bands))
}

// gridAround returns the grid whose first band of several columns is at a position, and where that grid starts.
func (l *layout) gridAround(bands []group, first int) (start int, g grid) {
	if g.columns = columnsOf(nil, bands[first].segments); len(g.columns) < 2 {
		return 0, grid{}
	}
	end := first + 1
	for ; end < len(bands) && l.follows(bands[end-1], bands[end]); end++ {
		columns, fits := g.widenedBy(bands[end])
		if !fits {
			break
		}
		g.columns = columns
	}
	for start = first; start > 0 && l.follows(bands[start-1], bands[start]); start-- {
		columns, fits := g.widenedBy(bands[start-1])
		if !fits || columnAt(g.columns, bands[start-1].box) < 1 {
			break
		}
		g.columns = columns
	}
	g.bands = bands[start:end]
	return start, g
}

// withSureGutters joins columns that only a wide space in some line of running text has parted.
func (l *layout) withSureGutters(g grid) grid {
	for i := len(g.columns) - 1; i > 0; i-- {
		if !l.isGutter(g, i) {
			g = g.withoutGutter(i)
		}
	}
	return g
}

// withoutGutter joins a column to the one before it.
func (g grid) withoutGutter(i int) grid {
	g.columns = slices.Replace(slices.Clone(g.columns), i-1, i+1, g.columns[i-1].Union(g.columns[i]))
	return g
}

// isGutter reports whether a rule, several lines or a very wide space part a column from those before it.
func (l *layout) isGutter(g grid, i int) bool {
	parted := 0
	for _, band := range g.bands {
		r := g.rowOf(band)
		before, after := r[:i].filled(), r[i:].filled()
		if len(before) == 0 || len(after) == 0 {
			continue
		}
		left, right := before[len(before)-1], after[0]
		wide := 2 * l.height
		if unicode.IsLower(firstLetter(right.segments[0].text())) { // it may be a justified line
			wide *= 3
		}
		if space(left.box, right.box) > wide || l.isRuledBetween(left.box, right.box) {
			return true
		}
		parted += max(len(linesOf(left)), len(linesOf(right)))
	}
	return parted > 1 && 2*space(g.columns[i-1], g.columns[i]) > l.height
}

// A row has a stack for each column of its grid.
type row []group

func (g grid) rowOf(band group) row {
	r := make(row, len(g.columns))
	for _, s := range band.segments {
		i := max(columnAt(g.columns, s.box), 0)
		r[i] = r[i].with(group{[]segment{s}, s.box})
	}
	return r
}

func (r row) with(other row) row {
	both := make(row, len(r))
	for i := range r {
		both[i] = r[i].with(other[i])
	}
	return both
}

func (r row) filled() []group {
	return slices.DeleteFunc(slices.Clone(r), func(stack group) bool { return len(stack.segments) == 0 })
}

// joinColumns makes one of two columns that are a single one, whose cells are aligned in different ways.
func (l *layout) joinColumns(g grid) grid {
	isRuled := func(i int) bool { return l.isRuledBetween(g.columns[i-1], g.columns[i]) }
	hasRules := false
	for i := 1; i < len(g.columns); i++ {
		hasRules = hasRules || isRuled(i)
	}
	for i := 1; i < len(g.columns); i++ {
		// These count the rows that have a cell only on the left, only on the right, and on both sides.
		left, right, both := 0, 0, 0
		for _, band := range g.bands {
			switch r := g.rowOf(band); {
			case len(r[i-1].segments) > 0 && len(r[i].segments) > 0:
				both++
			case len(r[i-1].segments) > 0:
				left++
			case len(r[i].segments) > 0:
				right++
			}
		}
		head := g.rowOf(g.bands[0])
		isHeadApart := left == 1 && len(head[i-1].segments) > 0 || i > 1 && right == 1 && len(head[i].segments) > 0
		if both == 0 && !isRuled(i) && (hasRules || isHeadApart) {
			g = g.withoutGutter(i)
			i--
		}
	}
	return g
}

func (l *layout) writeGrid(g grid) {
	if g = l.joinColumns(g); !l.asPrevious {
		g = l.carriedOver(g)
	}
	rows := l.rowsOf(g)
	// Short lines after a table keep to its first column too.
	end := len(rows)
	for end > 1 && len(rows[end-1].filled()) == 1 && len(rows[end-1][0].segments) > 0 {
		end--
	}
	for _, r := range rows[:end] {
		l.writeRow(r, g, end == 1)
	}
	for _, r := range rows[end:] {
		l.addLines(r[0].segments)
	}
}

// mostInCell is in lines. More are a column of the page.
const mostInCell = 15

func (l *layout) cellOf(stack group, showsLineEnds bool) cell {
	return l.captureCell(func() {
		l.showsLineEnds = showsLineEnds
		l.addLines(stack.segments)
		l.endLines()
		l.showsLineEnds = false
	})
}

func (l *layout) writeRow(r row, g grid, isOnlyRow bool) {
	stacks, prose := r.filled(), l.isProse(r, g)
	isTall := slices.ContainsFunc(stacks, func(stack group) bool { return len(stack.segments) > mostInCell })
	l.endLines()
	switch {
	case prose == maybe && isInterleaved(stacks):
		l.doubt("text that may be either columns or a table")
	case len(stacks) > 1 && (isTall || isOnlyRow && prose == yes):
		slices.SortFunc(stacks, func(a, b group) int { return cmp.Compare(a.segments[0].order, b.segments[0].order) })
		for i, column := range stacks {
			l.endLines()
			l.isContinuation = i > 0 && prose == yes && unicode.IsLower(firstLetter(column.segments[0].text()))
			l.writeSegments(column.segments)
		}
	default:
		cells, mayBeTwo := make([]cell, len(r)), l.mayBeTwoRows(stacks)
		for i, stack := range r {
			cells[i] = l.cellOf(stack, mayBeTwo)
		}
		l.addRow(cells, false)
	}
}

// isInterleaved reports whether some stack is drawn a line at a time, between the lines of another.
func isInterleaved(stacks []group) bool {
	return slices.ContainsFunc(stacks, func(stack group) bool {
		return stack.last().order-stack.segments[0].order >= len(stack.segments)
	})
}

// rowsOf joins the bands that are the lines of one row.
func (l *layout) rowsOf(g grid) (rows []row) {
	for bands := g.bands; len(bands) > 0; {
		all, end := g.rowOf(bands[0]), 1
		for ; end < len(bands) && l.isNextLine(bands[end-1], bands[end]); end++ {
			all = all.with(g.rowOf(bands[end]))
		}
		if l.isProse(all, g) != no {
			rows, bands = append(rows, all), bands[end:]
			continue
		}
		for i, band := range bands[:end] {
			if r, last := g.rowOf(band), len(rows)-1; i > 0 && l.continues(rows[last], r, g) {
				rows[last] = rows[last].with(r)
			} else {
				rows = append(rows, r)
			}
		}
		bands = bands[end:]
	}
	return rows
}

// isNextLine reports whether neither a rule nor any extra space parts two bands.
func (l *layout) isNextLine(above, below group) bool {
	lowest := slices.MaxFunc(above.segments, func(a, b segment) int { return cmp.Compare(a.box.Max.Y, b.box.Max.Y) })
	highest := slices.MinFunc(below.segments, func(a, b segment) int { return cmp.Compare(a.box.Min.Y, b.box.Min.Y) })
	_, isRuled := l.ruleBelow(above.box, below.box)
	return !isRuled && !l.usual.parts(lowest.words, highest.words)
}

// continues reports whether a band only goes on with the cells of the row above it.
func (l *layout) continues(above, below row, g grid) bool {
	wrapped, wordy, cells := 0, 0, len(below.filled())
	for i, stack := range below {
		if len(stack.segments) == 0 || len(above[i].segments) == 0 {
			continue
		}
		last, next := above[i].last(), stack.segments[0]
		// In a box of its own, a cell is drawn in one go.
		if next.order == last.order+1 && l.isBoxed(above[i].box.Union(stack.box)) {
			return true
		}
		if wraps(last, next, g.columns[i]) && unicode.IsLower(firstLetter(next.text())) && len(last.words) > 1 &&
			!endsInDigit(last.text()) {
			wrapped++
		}
		if len(last.words) > 3 {
			wordy++
		}
	}
	return wrapped == cells && (cells < len(above.filled()) || wordy == cells)
}

// isBoxed reports whether rules run close above and below something.
func (l *layout) isBoxed(box image.Rectangle) bool {
	reach := image.Pt(0, box.Dy()+l.height)
	_, above := l.ruleBelow(box.Sub(reach), box)
	return above && len(l.down) > 0
}

// wraps reports whether a line is unfinished, and has no room for the first word of the next.
func wraps(line, next segment, column image.Rectangle) bool {
	room := column.Dx() - line.box.Dx()
	return !isFinished(line.text()) && (room < next.words[0].box().Dx()+line.box.Dy() || 4*room < column.Dx())
}

// isProse says whether each stack of several lines is running text, and there is such a stack.
func (l *layout) isProse(r row, g grid) truth {
	prose, hasLines := yes, false
	for i, stack := range r {
		if len(stack.segments) > 1 {
			prose, hasLines = min(prose, stack.isProse(g.columns[i])), true
		}
	}
	return min(prose, truthOf(hasLines))
}

// isProse is sure of lines that wrap, and go on with a small letter or end in a full stop.
func (g group) isProse(column image.Rectangle) truth {
	const leastWords, lettersPerWord = 3, 2
	words, unfinished, wrapped, small, hasStop := 0, 0, 0, 0, false
	for i, line := range g.segments {
		text := line.text()
		words, hasStop = words+len(line.words), hasStop || sentenceEnd.MatchString(text)
		if strings.ContainsFunc(text, isUnspaced) {
			words += utf8.RuneCountInString(text) / lettersPerWord
		}
		if i+1 == len(g.segments) || isFinished(text) {
			continue
		}
		unfinished++
		if next := g.segments[i+1]; wraps(line, next, column) {
			if wrapped++; unicode.IsLower(firstLetter(next.text())) {
				small++
			}
		}
	}
	lines, mostlyWraps := len(g.segments), 3*wrapped >= 2*unfinished
	isWordy := words > (leastWords+1)*lines
	switch {
	case words+1 < leastWords*lines || 3*unfinished < lines-1:
		return no
	case small > 0 && 2*small >= unfinished && (hasStop || isWordy),
		mostlyWraps && 2*unfinished >= lines && isFinished(g.last().text()):
		return yes
	case hasStop && wrapped > 1 && mostlyWraps && isWordy:
		return maybe
	}
	return no
}
