package fingerprint

import (
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/lazy"
	"larkmoor.example/picket/internal/schema/markset"
)

// Releases up to 0.1.2 marked no parts, short sentences or spaces, and 0.1.1 no other spellings. They have erased the text,
// so the rest can be learned only when a load brings it again. Their marks have kinds of their own, and each is in doubt
// until the set also has a mark of today for the same text. Till then, its document's new text is doubted.

// current returns a mark as it is made today.
func current(m mark) mark {
	switch m.Kind() {
	case markset.EarlierAnywhere:
		return m.As(markset.Anywhere)
	case markset.EarlierSentence:
		return m.As(markset.Sentence)
	case markset.EarlierChunk:
		return m.As(markset.WholeChunk)
	}
	return m
}

// earlierOutlines returns those of the marks that earlier releases made. Text that opens as one of them does, and has more
// small numbers than can be tried as footnotes, can't be ruled out.
func (m Marks) earlierOutlines() map[outline]bool {
	outlines := map[outline]bool{}
	for ; len(m) >= markset.MarkSize; m = m[markset.MarkSize:] {
		if each := mark(m); each.Kind() != current(each).Kind() {
			outlines[outline{each.Opening(), each.Length()}] = true
		}
	}
	return outlines
}

// HasEarlier reports whether an earlier release made some of the marks.
func (m Marks) HasEarlier() bool { return len(m.earlierOutlines()) > 0 }

// inDoubt returns the earlier releases' marks whose parts are unknown.
func (m Marks) inDoubt() []mark {
	return slices.DeleteFunc(m.list(), func(each mark) bool {
		return each == current(each) || m.hasCurrent(each)
	})
}

func (m Marks) hasCurrent(text mark) bool {
	return m.hasAs(text, markset.Anywhere, markset.Sentence, markset.Figures, markset.WholeChunk, markset.Anywhere|markset.Guessed, markset.Sentence|markset.Guessed, markset.Figures|markset.Guessed)
}

// hasAs reports whether the set has a mark's text in one of some kinds.
func (m Marks) hasAs(text mark, kinds ...byte) bool {
	return slices.ContainsFunc(kinds, func(kind byte) bool {
		each := text.As(kind)
		return m.has(each[:])
	})
}

// LackParts reports whether some marks are in doubt.
func (m Marks) LackParts() bool { return len(m.inDoubt()) > 0 }

// Settled returns the marks that would end all doubt. They take a vector for one of the present space.
func (m Marks) Settled(space Space) Marks {
	if m.newDoubt().vectors {
		return Union(asCurrent(m.inDoubt()), space.marks())
	}
	return asCurrent(m.inDoubt())
}

// SettledBy returns the marks that end the doubt about text which is served again. Reinstating it has left those of its
// marks in whose spelling no text is looked for.
func (m Marks) SettledBy(served []*picketv1.Chunk) Marks {
	var pieces []mark // those releases ended a sentence at every abbreviation
	for _, chunk := range served {
		for _, text := range markedSpellings(chunk) {
			for piece := range sentencesOf(headingLine.ReplaceAllString(text+"\n\n"+undecorated(text), "")) {
				pieces = append(pieces, markPassage(piece, markset.Sentence))
			}
		}
	}
	own := Union(Mark(served, nil), setOf(pieces))
	return asCurrent(slices.DeleteFunc(m.inDoubt(), func(each mark) bool { return !own.hasCurrent(each) }))
}

func asCurrent(marks []mark) Marks {
	for i, each := range marks {
		marks[i] = current(each)
	}
	return setOf(marks)
}

// Missing returns the marks that the set lacks of its text in doubt, where some chunks have that. What it lacks of
// other text was left out because it was served.
func (m Marks) Missing(chunks []*picketv1.Chunk, space Space) Marks {
	var whole []*picketv1.Chunk
	var missing []mark
	doubted := setOf(m.inDoubt())
	for _, chunk := range chunks {
		own := markset.NewMark(fold(chunk.GetText()), markset.Anywhere)
		if own.Length() == 0 {
			own = wordless(chunk)
		}
		if doubted.hasAs(own, markset.EarlierAnywhere, markset.EarlierChunk) {
			whole = append(whole, chunk)
		}
		for text := range sentencesOf(headingLine.ReplaceAllString(chunk.GetText(), "")) {
			if own := markPassage(text, kindOf(text)); doubted.hasAs(own, markset.EarlierSentence, markset.EarlierAnywhere) {
				missing = append(append(missing, own), markParts(text)...)
				if plain := withPlainBounds(text); plain != text {
					missing = append(missing, Mark([]*picketv1.Chunk{{Text: plain}}, nil).list()...)
				}
				missing = append(append(missing, markSkeletons(text)...), markRows(text)...)
			}
		}
	}
	if len(whole) == 0 {
		return setOf(missing).Without(m)
	}
	_, elsewhere := doubted.Find(slices.Concat(whole, earlierLayouts(whole)))
	return Join(setOf(missing), Mark(whole, nil), space.Mark(whole), asCurrent(doubted.Without(elsewhere).list())).Without(m)
}

var earlierNoteLetter = lazy.NewRegexp(`(\pL+\p{Ll}{2}[.,;:!?"'”’]*)(?: ?\((?:[a-z]|[ivx]{2,4})\)| ?\[[a-z]\]|\(\d{1,2}\)|[ᵃᵇᶜᵈᵉᶠᵍʰ])`)

// earlierDecorations differ in their Roman numerals.
var earlierDecorations = func() (earlier []decoration) {
	numerals := strings.NewReplacer("[a-z]|"+roman, "[a-z]|[ivx]{1,5}", roman, "[ivx]{1,5}|[IVX]{1,5}")
	for _, d := range decorations {
		earlier = append(earlier, decoration{d.mayMatch, lazy.NewRegexp(numerals.Replace(d.pattern.String()))})
	}
	return earlier
}()

// earlierLayouts returns some chunks as 0.1.1 and 0.1.2 also marked them. Each knew fewer decorations than the next.
func earlierLayouts(chunks []*picketv1.Chunk) (layouts []*picketv1.Chunk) {
	for _, chunk := range chunks {
		unnoted := plainMark.ReplaceAllStringFunc(chunk.GetText(), withoutPlainMark)
		unnoted = earlierNoteLetter.ReplaceAllStringFunc(unnoted, func(found string) string {
			if cited.MatchString(found) {
				return found
			}
			return earlierNoteLetter.ReplaceAllString(found, "$1")
		})
		for _, text := range []string{chunk.GetText(), unnoted} {
			layouts = append(layouts, &picketv1.Chunk{Text: withoutDecorations(text, earlierDecorations)})
		}
	}
	return layouts
}

// NotServed returns the marks whose text some chunks lack.
func (m Marks) NotServed(served []*picketv1.Chunk) Marks {
	if len(m) == 0 {
		return nil
	}
	found := servedAmong(m.sought(inText), served)
	return setOf(slices.DeleteFunc(m.list(), func(each mark) bool { return found[asSought(each)] }))
}

// Doubted returns the positions of the chunks that may have text of a mark in doubt. A mark doesn't tell a sentence from
// a row, nor its spelling, and a cell is retracted whatever words are added around it. So only what is served is beyond doubt.
func (m Marks) Doubted(chunks, served []*picketv1.Chunk) []uint32 {
	if !m.LackParts() {
		return nil
	}
	d, novel := m.newDoubt(), Novel(chunks, served)
	for i, chunk := range chunks {
		if _, isNew := slices.BinarySearch(novel, uint32(i)); !isNew && isOnlyAVector(chunk) {
			d.vectors = false // the space is the same
		}
	}
	var all []mark
	parts := map[uint32][]mark{}
	for _, i := range novel {
		parts[i] = d.partsOf(chunks[i].GetText())
		all = append(all, parts[i]...)
	}
	harmless := servedAmong(all, served)
	for _, chunk := range served {
		for _, part := range d.partsOf(chunk.GetText()) {
			harmless[part] = true
		}
	}
	return slices.DeleteFunc(novel, func(i uint32) bool {
		if isOnlyAVector(chunks[i]) {
			return !d.vectors
		}
		return !slices.ContainsFunc(parts[i], func(part mark) bool { return !harmless[part] })
	})
}

// A doubt says what the marks in doubt may fail to find.
type doubt struct{ anyText, shortSentences, vectors bool }

func (m Marks) newDoubt() (d doubt) {
	firstSentence := map[int]int{} // lengths, by their openings
	for _, each := range slices.Backward(m.ofKind(markset.EarlierSentence).list()) {
		firstSentence[each.Opening()] = each.Length()
	}
	for _, each := range m.inDoubt() {
		switch first := firstSentence[each.Opening()]; {
		case each.Kind() == markset.EarlierChunk:
			d.vectors = true
		case each.Kind() == markset.EarlierAnywhere && 0 < first && first < each.Length():
			d.shortSentences = true // a chunk, whose other sentences have marks of their own
		default:
			d.anyText = true
		}
	}
	return d
}

// partsOf marks the sentences and cells of a text that the doubt covers. A short one isn't looked for inside others.
func (d doubt) partsOf(text string) (parts []mark) {
	if d.shortSentences {
		parts = setOf(markShortSentences(text)).ofKind(markset.WholeSentence).list()
	}
	if !d.anyText {
		return parts
	}
	for whole := range sentencesOf(text) {
		for cell := range strings.FieldsFuncSeq(whole[len(numberingOf(whole)):], isCellBreak) {
			switch part := markPassage(cell, markset.Anywhere); {
			case !hasOwnWords(cell) && (len(cell) < len(whole) || markset.CountWords(cell) < 2): // a figure or a state
			case part.Length() < markset.ShortSentence:
				parts = append(parts, part.As(markset.WholeValue))
			default:
				parts = append(parts, part)
			}
		}
	}
	return parts
}
