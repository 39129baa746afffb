package extract

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
)

const listLevels = 9

// wordLists counts a file's numbered paragraphs.
type wordLists struct {
	*wordStyles
	// Several lists may have one definition, and then count together.
	lists, definitions map[string]*element
	// counts has each level's last number, unless that level is to start afresh.
	counts map[*element]map[int]int
	// begun has the levels of lists that have had a paragraph.
	begun map[listLevel]bool
}

type listLevel struct {
	list  *element
	depth int
}

func newWordLists(numbering *element, styles *wordStyles) *wordLists {
	return &wordLists{
		wordStyles: styles, lists: numbering.by("numId"), definitions: numbering.by("abstractNumId"),
		counts: map[*element]map[int]int{}, begun: map[listLevel]bool{},
	}
}

func (l *wordLists) definitionOf(list *element) *element {
	definition := l.definitions[list.child("abstractNumId").value()]
	if link := definition.child("numStyleLink"); link != nil {
		linked := l.lists[l.inStyle(link.value(), "pPr", "numPr", "numId").value()]
		return l.definitions[linked.child("abstractNumId").value()]
	}
	return definition
}

func atDepth(parent *element, name string, depth int) *element {
	for _, e := range parent.children() {
		if e.name() == name && e.attribute("ilvl") == strconv.Itoa(depth) {
			return e
		}
	}
	return nil
}

func (l *wordLists) level(list *element, depth int) *element {
	return cmp.Or(atDepth(list, "lvlOverride", depth).child("lvl"), atDepth(l.definitionOf(list), "lvl", depth))
}

func (l *wordLists) start(list *element, depth int) int {
	return cmp.Or(atDepth(list, "lvlOverride", depth).child("startOverride"), l.level(list, depth).child("start")).number(0)
}

// count moves a list on by one paragraph, and returns the numbers of its levels.
func (l *wordLists) count(list *element, depth int) map[int]int {
	definition := l.definitionOf(list)
	if l.counts[definition] == nil {
		l.counts[definition] = map[int]int{}
	}
	counts, key := l.counts[definition], listLevel{list, depth}
	if !l.begun[key] && atDepth(list, "lvlOverride", depth).child("startOverride") != nil {
		delete(counts, depth)
	}
	l.begun[key] = true
	for i := range listLevels {
		switch _, isCounting := counts[i]; {
		case i <= depth && !isCounting:
			counts[i] = l.start(list, i)
		case i == depth:
			counts[i]++
		case i > depth && depth < l.level(list, i).child("lvlRestart").number(i):
			delete(counts, i)
		}
	}
	return counts
}

// label returns a paragraph's number, or false if its format isn't known.
func (l *wordLists) label(list *element, depth int) (string, bool) {
	level, counts := l.level(list, depth), l.count(list, depth)
	label := level.child("lvlText").value()
	if level.child("numFmt").value() == "bullet" {
		// A tick or a cross says something, and other bullets don't.
		if label = inFont(level.child("rPr", "rFonts").attribute("ascii"), label); strings.ContainsAny(label, "✓✔✗✘☐☑☒") {
			return label, true
		}
		return "", true
	}
	for i := range depth + 1 {
		format := l.level(list, i).find("numFmt").value()
		if format == "" || level.child("isLgl").isOn() {
			format = "decimal"
		}
		number, isKnown := numeral(counts[i], format)
		slot := fmt.Sprint("%", i+1)
		if !isKnown && strings.Contains(label, slot) {
			return "", false
		}
		label = strings.ReplaceAll(label, slot, number)
	}
	return label, true
}

// numberParagraph gives the open paragraph its automatic number. One whose mark is deleted or hidden has none.
func (w *wordReader) numberParagraph(p *element, at place) {
	list, mark := w.lists.lists[w.paragraphProperty(p, at, "numPr", "numId").value()], p.child("pPr")
	if list.child("abstractNumId") == nil || mark.child("rPr", "del") != nil || mark.child("rPr", "moveFrom") != nil ||
		w.runProperty(mark, at, "vanish").isOn() {
		return
	}
	depth := 0
	for i := range listLevels { // a level may name the style that it is for
		if style := w.lists.level(list, i).child("pStyle"); style != nil && style.value() == at.paragraphStyle {
			depth = i
		}
	}
	depth = min(max(w.paragraphProperty(p, at, "numPr", "ilvl").number(depth), 0), listLevels-1)
	label, isKnown := w.lists.label(list, depth)
	if !isKnown {
		w.doubt(listNumber)
	}
	w.size += len(label)
	label = w.tidy(label)
	first := len(w.Paragraphs) - 1
	if !w.isContinuation || first < 0 || w.Paragraphs[first].Row || !w.rewords() {
		w.label, w.isContinuation = label, false
		return
	}
	// Deleted marks have joined it to the paragraphs before, and its number stands before them all.
	for first > 0 && w.Paragraphs[first].continues {
		first--
	}
	w.Paragraphs[first].Text = strings.TrimSpace(label + " " + w.Paragraphs[first].Text)
}
