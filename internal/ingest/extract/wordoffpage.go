package extract

// mayBeOffPage reports whether the page may have no room for a shape that is in no other. Word may move it back, or cut it off.
func (m margins) mayBeOffPage(shape *element, inCell bool) bool {
	across, down := placingsOfDrawing(shape)
	if style := styleOfOldShape(shape); style["position"] == "absolute" {
		across, down = placingsOfOldShape(style)
	}
	if own, isKnown := m.sections[shape]; isKnown {
		m = own
	}
	if across.from == "column" && !m.hasColumns && !inCell {
		across.from = "margin"
	}
	return across.mayBeOff(m.left, m.right, m.width) || down.mayBeOff(m.top, m.bottom, m.height)
}

// mayBeOff takes the margins at the two ends of a side, and its length. Nothing is laid out, so a paragraph may be
// anywhere between the margins. A shape is off if most of it surely lies beyond an end, or if all of it may.
func (p placing) mayBeOff(first, last, length float64) bool {
	earliest, latest := first, length-last
	switch p.from {
	case "":
		return false
	case "page", "topMargin", "leftMargin":
		earliest, latest = 0, 0
	case "margin":
		latest = earliest
	case "rightMargin", "bottomMargin":
		earliest = latest
	case "insideMargin", "outsideMargin":
		earliest = 0
	}
	middle := p.offset + p.size/2
	return latest+middle < 0 || earliest+middle > length || earliest+p.offset+p.size < 0 || latest+p.offset > length
}
