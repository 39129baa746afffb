package extract

import (
	"image"
	"math"
	"slices"
	"unicode"
)

// withFractions puts a slash between two words that stand above and below a short bar in the middle of a line.
func (l *layout) withFractions(words []word) []word {
	for i := 0; i+1 < len(words) && len(l.across) > 0; i++ {
		above, below := words[i].box(), words[i+1].box()
		both := above.Union(below)
		if space(above, below) >= 0 || below.Min.Y < above.Max.Y || below.Min.Y > above.Max.Y+2*above.Dy() {
			continue
		}
		bar, found := l.ruleBelow(above, below)
		if !found || bar.Dx() > both.Dx()+above.Dy() {
			continue
		}
		for _, j := range []int{i - 1, i + 2} {
			if j < 0 || j >= len(words) {
				continue
			}
			if beside := words[j].box(); isLevel(beside, bar) && space(beside, bar) < 2*both.Dy() {
				if slices.ContainsFunc(l.down, bar.Overlaps) && l.rewords() { // it is the edge of a cell
					break
				}
				words[i].reading = []string{term(words[i].text()) + "/" + term(words[i+1].text())}
				words[i].letters = []image.Rectangle{image.Rect(both.Min.X, beside.Min.Y, both.Max.X, beside.Max.Y)}
				words[i+1].reading, words[i+1].letters, words[i+1].startsLine = nil, words[i].letters, false
				break
			}
		}
	}
	return words
}

func (p *pdfPage) addRound(corners []point) {
	var area image.Rectangle
	for _, c := range corners {
		area = area.Union(image.Rectangle{Min: pixelAt(c), Max: pixelAt(c + 1 + 1i)})
	}
	if max(area.Dx()-area.Dy(), area.Dy()-area.Dx()) <= 1 {
		p.rounds = append(p.rounds, area)
	}
}

// dotsInRings finds the marks of radio buttons that are chosen. A bullet has no ring.
func dotsInRings(rounds []image.Rectangle, height int) []image.Rectangle {
	return slices.DeleteFunc(slices.Clone(rounds), func(dot image.Rectangle) bool {
		return dot.Dx() < height/3 || !slices.ContainsFunc(rounds, func(ring image.Rectangle) bool {
			return dot.In(ring) && 5*dot.Dx() <= 4*ring.Dx() && ring.Dx() <= 3*height
		})
	})
}

// mayBeWord reports whether a picture that is too large for a sign is as low as a line, and a sentence runs up to it or on from it.
func (l *layout) mayBeWord(picture image.Rectangle, words []word) bool {
	if picture.Dx() <= 2*l.height || picture.Dy() < l.height/2 || picture.Dy() > 4*l.height ||
		slices.ContainsFunc(words, func(w word) bool { return middleOf(w.box()).In(picture) }) { // it is a background or a scan
		return false
	}
	return slices.ContainsFunc(words, func(w word) bool {
		box := w.box()
		if !isLevel(box, picture) || space(box, picture) >= l.height {
			return false
		}
		if box.Min.X < picture.Min.X {
			return !sentenceEnd.MatchString(w.text())
		}
		return !unicode.IsUpper(firstLetter(w.text()))
	})
}

// withDrawnSigns leaves a gap for each tick, cross, minus or small picture that stands beside a word, and is no letter.
func (l *layout) withDrawnSigns(words []word, p *drawnPage) []word {
	const mostSigns = 300 // more are a drawing
	signs := slices.DeleteFunc(slices.Clone(p.images), func(area image.Rectangle) bool {
		return min(area.Dx(), area.Dy()) < l.height/3 || max(area.Dx(), area.Dy()) > 2*l.height
	})
	// Older readings passed over these.
	later := slices.DeleteFunc(slices.Clone(p.images), func(area image.Rectangle) bool { return !l.mayBeWord(area, p.words) })
	if len(p.rounds) <= mostSigns {
		later = append(later, dotsInRings(p.rounds, l.height)...)
	}
	for _, s := range p.strokes {
		width, height := math.Abs(real(s.to-s.from)), math.Abs(imag(s.to-s.from))
		if size := float64(l.height); min(width, height) > size/3 && max(width, height) < 2*size {
			signs = append(signs, s.bounds)
		}
	}
	dashes := slices.DeleteFunc(slices.Clone(l.across), func(rule image.Rectangle) bool { return rule.Dx() > 3*l.height/2 })
	if len(signs)+len(dashes) > mostSigns {
		return words
	}
	add := func(sign image.Rectangle, isBeside func(w word) bool) {
		isTaken := func(w word) bool {
			return middleOf(sign).In(w.box().Inset(-1)) || w.text() == gap && w.box().Overlaps(sign)
		}
		if slices.ContainsFunc(p.struckLetters, sign.Overlaps) || !p.hasContrast(sign) {
			return
		}
		if i := slices.IndexFunc(words, isBeside); i >= 0 && !slices.ContainsFunc(words, isTaken) {
			l.doubt("a sign that is drawn, and is no letter,")
			area := image.Rect(sign.Min.X, words[i].box().Min.Y, sign.Max.X, words[i].box().Max.Y)
			words = withAnswer(words, []word{{reading: []string{gap}, letters: []image.Rectangle{area}, startsLine: true}})
		}
	}
	if len(later) > 0 && len(later) <= mostSigns && l.rewords() {
		signs = append(signs, later...)
	}
	for _, sign := range signs {
		inRow := slices.ContainsFunc(l.down, func(rule image.Rectangle) bool { return rule.Dy() > l.height && isLevel(rule, sign) })
		add(sign, func(w word) bool { return isLevel(w.box(), sign) && (inRow || space(w.box(), sign) < 2*l.height) })
	}
	for _, dash := range dashes {
		add(dash, func(w word) bool {
			box, y := w.box(), middleOf(dash).Y
			return box.Min.Y+box.Dy()/4 < y && y < box.Max.Y-box.Dy()/4 && dash.Min.X < box.Min.X &&
				space(dash, box) < l.height/2 && unicode.IsDigit(firstLetter(w.text()))
		})
	}
	return words
}
