package extract

import (
	"image"
	"math"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// A layout writes one page. A PDF says only where its letters are, so lines, columns and tables are told from that.
type layout struct {
	*builder
	usual leading
	// height is that of most lines' tall letters.
	height int
	// across and down are the page's thin straight lines.
	across, down []image.Rectangle
	// struck has the letters that are struck out, from left to right. The older readings have none.
	struck []image.Rectangle
	// spelled has the page's words that have a hyphen.
	spelled map[string]bool
	// lines is the open paragraph.
	lines [][]word
	// showsLineEnds is set within a cell whose lines may be rows of their own.
	showsLineEnds bool
	// carried has the columns of the last table on the page before, until this page has one.
	carried []image.Rectangle
}

// mostStampWords is as many as a page's number, a date and a word such as "Received" make.
const mostStampWords = 12

// writeTo reports whether the page is a scan with no text but a stamp.
func (p *drawnPage) writeTo(b *builder) (isStampedScan bool) {
	var words []word
	if b.asPrevious {
		words = p.shownWords(p.words, func() {})
	} else {
		words = p.seenWords(b)
	}
	for _, what := range p.doubts {
		b.doubt(what)
	}
	if len(words) > 0 && p.hasUnreadPicture(words) {
		b.doubt(largePicture)
		isStampedScan = len(words) <= mostStampWords && len(p.fields) == 0
	}
	l := &layout{builder: b, spelled: map[string]bool{}, carried: b.lastColumns}
	b.lastColumns = nil
	l.findRules(p.strokes)
	words = l.withFractions(words)
	for _, field := range p.fields {
		words = withAnswer(words, p.answerOf(field, b))
	}
	var heights []int
	for _, w := range words {
		_, height := measure([]word{w})
		heights = append(heights, height)
		if text := w.text(); strings.Contains(text, "-") {
			l.spelled[strings.TrimFunc(text, unicode.IsPunct)] = true
		}
	}
	if slices.Sort(heights); len(heights) > 0 {
		l.height = heights[len(heights)*2/3]
		if words = l.withDrawnSigns(words, p); !b.asPrevious {
			l.joinSpacedLetters(words)
			l.struck = slices.SortedFunc(slices.Values(p.struckLetters), byLeftEdge)
			l.freeStruckColumns(words)
		}
		segments := l.segments(words)
		if !b.asPrevious {
			segments = l.topDown(segments)
		}
		l.usual = leadingIn(segments)
		l.writePage(segments)
		l.endLines()
	}
	return isStampedScan
}

// leadingIn measures from each segment to the next that is below it, since another column's may come between.
func leadingIn(segments []segment) leading {
	const mostColumns = 8
	var steps []int
	for i, s := range segments {
		later := segments[i+1 : min(i+1+mostColumns, len(segments))]
		if j := slices.IndexFunc(later, func(other segment) bool { return space(s.box, other.box) < 0 }); j >= 0 {
			above, _ := measure(s.words)
			below, _ := measure(later[j].words)
			steps = append(steps, below-above)
		}
	}
	return usualStep(steps)
}

func (l *layout) findRules(strokes []*stroke) {
	const thickest, shortest = 4, 5 // pixels
	for _, s := range strokes {
		width, height := math.Abs(real(s.to-s.from)), math.Abs(imag(s.to-s.from))
		switch {
		case s.thickness > thickest:
		case height < 1 && width >= shortest:
			l.across = append(l.across, s.bounds)
		case width < 1 && height >= shortest:
			l.down = append(l.down, s.bounds)
		}
	}
}

// isLevel reports whether two things stand on one line.
func isLevel(a, b image.Rectangle) bool {
	return 2*(min(a.Max.Y, b.Max.Y)-max(a.Min.Y, b.Min.Y)) >= min(a.Dy(), b.Dy())
}

// space is how far apart two things are from side to side. It is negative if one is above the other.
func space(a, b image.Rectangle) int { return max(b.Min.X-a.Max.X, a.Min.X-b.Max.X) }

// isRuledBetween reports whether a line runs down between two things.
func (l *layout) isRuledBetween(a, b image.Rectangle) bool {
	from, to, y := min(a.Max.X, b.Max.X), max(a.Min.X, b.Min.X), middleOf(b).Y
	return slices.ContainsFunc(l.down, func(rule image.Rectangle) bool {
		x := middleOf(rule).X
		return from <= x && x <= to && rule.Min.Y < y && y < rule.Max.Y
	})
}

// ruleBelow finds a line that runs across between two things.
func (l *layout) ruleBelow(above, below image.Rectangle) (rule image.Rectangle, found bool) {
	i := slices.IndexFunc(l.across, func(rule image.Rectangle) bool {
		y := middleOf(rule).Y
		return above.Max.Y-1 <= y && y <= below.Min.Y && space(rule, below) < 0
	})
	if i < 0 {
		return rule, false
	}
	return l.across[i], true
}

// A segment is a line, or as much of one as lies between two wide spaces.
type segment struct {
	words []word
	box   image.Rectangle
	// order counts the segments as they are drawn.
	order int
}

func (s segment) text() string {
	texts := make([]string, len(s.words))
	for i, w := range s.words {
		texts[i] = w.text()
	}
	return strings.Join(texts, " ")
}

var listMarker = regexp.MustCompile(`^([^\pL\pN]|\(?(\d{1,3}|\pL|[ivxIVX]{1,5})[.)]|\pL?\d{0,3}(\.\d{1,3})+\.?|\d{1,2}|o|\[\w+\])$`)

func (l *layout) segments(words []word) (all []segment) {
	var lines [][]word
	for len(words) > 0 {
		end := 1
		for end < len(words) && l.goesOn(words[end-1], words[end]) {
			end++
		}
		lines, words = append(lines, words[:end]), words[end:]
	}
	edges := l.cellEdgesIn(lines)
	for _, line := range lines {
		for _, part := range l.splitLine(line, edges) {
			s := segment{words: l.inReadingOrder(l.withNumbersApart(part)), box: l.withStruck(extent(part)), order: len(all)}
			// A dash or a blank to fill in has next to no height of its own.
			s.box.Min.Y = min(s.box.Min.Y, s.box.Max.Y-l.height*2/3)
			all = append(all, s)
		}
	}
	return all
}

func extent(words []word) (box image.Rectangle) {
	for _, w := range words {
		box = box.Union(w.box())
	}
	return box
}

// goesOn reports whether a word is on the line of the one before it.
func (l *layout) goesOn(before, w word) bool {
	a, b := before.box(), w.box()
	if w.startsLine {
		return isLevel(a, b) && b.Min.X >= a.Min.X
	}
	// PDFium may run on from one cell or column into the next, though that begins higher or lower.
	return max(b.Min.Y-a.Max.Y, a.Min.Y-b.Max.Y) < l.height/2 || space(a, b) < l.height
}

func spacesIn(line []word) []int {
	spaces := make([]int, len(line)-1)
	for i := range spaces {
		spaces[i] = space(line[i].box(), line[i+1].box())
	}
	return spaces
}

// splitLine cuts at rules, and at spaces that are wide, also beside the line's others: justified text has all wide.
// A space that is only wider than a word's counts if a cell begins there.
func (l *layout) splitLine(line []word, edges cellEdges) (parts [][]word) {
	_, height := measure(line)
	height = max(height, l.height)
	spaces := spacesIn(line)
	usual := append(slices.Sorted(slices.Values(spaces)), 0)[len(spaces)/6]
	start, isRuled := 0, false
	for i := range spaces {
		width := l.freeSpace(line[i].box(), line[i+1].box())
		isWide := width >= height && (width > 2*usual || width > 2*height || len(spaces) <= 2)
		isWide = isWide || 5*width >= 3*height && (2*width > 3*usual || len(spaces) == 1) &&
			l.beginsCell(edges, line[i+1].box()) && l.rewords()
		hasRule := l.isRuledBetween(line[i].box(), line[i+1].box())
		isIndent := i == start && width < 4*height && listMarker.MatchString(line[i].text()) &&
			unicode.IsLetter(firstLetter(strings.TrimLeft(line[i+1].text(), `"“‘(`)))
		isAnswer := line[i+1].id == 0 && strings.HasSuffix(line[i].text(), ":")
		if isRuled = isRuled || hasRule; hasRule || isWide && !isAnswer && (!isIndent || isRuled) {
			parts, start = append(parts, line[start:i+1]), i+1
		}
	}
	return append(parts, line[start:])
}

// addLines adds segments to the running text. Those that stand side by side make one line.
func (l *layout) addLines(segments []segment) {
	for i, s := range segments {
		last := len(l.lines) - 1
		if i > 0 && isLevel(segments[i-1].box, s.box) {
			l.lines[last] = slices.Concat(l.lines[last], apart(l.lines[last], s), s.words)
			continue
		}
		if last >= 0 && (l.usual.parts(l.lines[last], s.words) || space(l.withStruck(extent(l.lines[last])), s.box) > 4*l.height) {
			l.endLines()
		}
		l.lines = append(l.lines, s.words)
	}
}

// apart returns a bar to put between two numbers that a wide space parts.
func apart(line []word, next segment) []word {
	last := line[len(line)-1]
	if !endsInDigit(last.text()) || !unicode.IsDigit(firstLetter(next.text())) {
		return nil
	}
	return []word{{reading: []string{"|"}, letters: last.letters}}
}

// endLines writes the running text as a paragraph.
func (l *layout) endLines() {
	if len(l.lines) == 0 {
		return
	}
	right := 0
	for _, line := range l.lines {
		right = max(right, line[len(line)-1].box().Max.X)
	}
	for i, line := range l.lines {
		for j, w := range line {
			if w.id > 0 {
				l.cite(w.id)
			}
			switch {
			case w.joinsNext && j+1 < len(line):
				l.write(w.text())
			case j+1 < len(line) || i+1 == len(l.lines):
				l.write(strings.ReplaceAll(w.text(), brokenWord, "-") + " ")
			case l.showsLineEnds:
				l.write(withLineEnd(w, l.beforeNextLine(w, l.lines[i+1][0], right)))
			default:
				l.write(l.beforeNextLine(w, l.lines[i+1][0], right))
			}
		}
	}
	l.lines = nil
	l.endParagraph()
}

// beforeNextLine returns a line's last word, and what joins it to the next line. right is the paragraph's edge.
func (l *layout) beforeNextLine(last, next word, right int) string {
	room := right - last.box().Max.X
	if !l.asPrevious && l.isBrokenOff(last, next, room) {
		return last.text() + "\n"
	}
	return l.atLineEnd(last.text(), next.text(), room < 2*l.height)
}

// isBrokenOff reports whether a line was ended on purpose, as a heading or a label is: the next begins with a capital,
// and its first word would have fitted. Retracted text is then known without the heading above it.
func (l *layout) isBrokenOff(last, next word, room int) bool {
	text := last.text()
	return unicode.IsUpper(firstLetter(next.text())) && room > next.box().Dx()+2*l.height &&
		!strings.HasSuffix(text, brokenWord) && !strings.HasSuffix(text, "-")
}

var syllables = regexp.MustCompile(`^\pP*(\pL*\p{Ll}\x02\p{Ll}|\p{Lu}{2,}\x02\p{Lu}{2})\pL*($|[^\pL\pN])`)

// atLineEnd returns a line's last word, and what joins it to the next. A hyphen goes only if it just breaks a plain word.
func (l *layout) atLineEnd(last, next string, isFull bool) string {
	hyphenated := strings.ReplaceAll(last, brokenWord, "-")
	isPlain := syllables.MatchString(last+next) && !strings.ContainsFunc(next, unicode.IsDigit)
	switch {
	case isPlain && !l.spelled[strings.TrimFunc(hyphenated+next, unicode.IsPunct)]:
		return strings.TrimSuffix(last, brokenWord)
	case !isFull && BreaksWord(last, next):
		return last + " "
	}
	return hyphenated + lineJoint(hyphenated, next)
}
