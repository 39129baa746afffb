package fingerprint

import (
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// Releases up to 0.1.2 marked no parts, short sentences or spaces, and 0.1.1 no other spellings. They have erased the text,
// so the rest can be learned only when a load brings it again. Their marks have kinds of their own, and each is in doubt
// until the set also has a mark of today for the same text. Till then, new text that could be part of it is doubted.

const (
	// longestLabel is by how many folded bytes plain prose may fall short of a marked sentence, and be doubted.
	longestLabel = 24
	// mostRespelt is how many bytes a sentence may have lost with its accents, note letters and footnote marks.
	mostRespelt = 4
)

// current returns a mark as it is made today.
func (m mark) current() mark {
	switch m.kind() {
	case earlierAnywhere:
		return m.as(anywhere)
	case earlierSentence:
		return m.as(sentence)
	case earlierChunk:
		return m.as(wholeChunk)
	}
	return m
}

// inDoubt returns the earlier releases' marks whose parts are unknown.
func (m Marks) inDoubt() []mark {
	return slices.DeleteFunc(m.list(), func(each mark) bool {
		return each == each.current() || m.hasAs(each, anywhere, sentence, figures, wholeChunk)
	})
}

// hasAs reports whether the set has a mark's text in one of some kinds.
func (m Marks) hasAs(text mark, kinds ...byte) bool {
	return slices.ContainsFunc(kinds, func(kind byte) bool {
		each := text.as(kind)
		return m.has(each[:])
	})
}

// LackParts reports whether some marks are in doubt.
func (m Marks) LackParts() bool { return len(m.inDoubt()) > 0 }

// Settled returns the marks that would end all doubt.
func (m Marks) Settled() Marks {
	marks := m.inDoubt()
	for i, each := range marks {
		marks[i] = each.current()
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
		own := newMark(fold(chunk.GetText()), anywhere)
		if own.length() == 0 {
			own = wordless(chunk)
		}
		if doubted.hasAs(own, earlierAnywhere, earlierChunk) {
			whole = append(whole, chunk)
		}
		for text := range sentencesOf(headingLine.ReplaceAllString(chunk.GetText(), "")) {
			if own := markPassage(text, kindOf(text)); doubted.hasAs(own, earlierSentence, earlierAnywhere) {
				missing = append(append(missing, own), markParts(text)...)
				missing = append(append(missing, markSkeletons(text)...), markRows(text, func() map[string]bool { return nil })...)
			}
		}
	}
	if len(whole) == 0 {
		return setOf(missing).Without(m)
	}
	_, elsewhere := doubted.Find(whole)
	return Join(setOf(missing), Mark(whole, nil), space.Mark(whole), doubted.Without(elsewhere).Settled()).Without(m)
}

// NotServed returns the marks whose text some chunks lack.
func (m Marks) NotServed(served []*picketv1.Chunk) Marks {
	found := servedAmong(m.list(), served)
	return setOf(slices.DeleteFunc(m.list(), func(each mark) bool { return found[each] }))
}

// Doubted returns the positions of the chunks with something that may be part of a mark in doubt, and isn't served already.
func (m Marks) Doubted(chunks, served []*picketv1.Chunk) []uint32 {
	return m.doubted(chunks, served, true)
}

// DoubtedInPut is Doubted for a plain put, which is refused whole and can never end the doubt. It doubts prose only if
// that may be another spelling of a marked sentence.
func (m Marks) DoubtedInPut(chunks, served []*picketv1.Chunk) []uint32 {
	return m.doubted(chunks, served, false)
}

func (m Marks) doubted(chunks, served []*picketv1.Chunk, anyProse bool) []uint32 {
	d := m.newDoubt()
	if d == nil {
		return nil
	}
	d.anyProse = anyProse
	novel := Novel(chunks, served)
	isSameSpace := false
	for i, chunk := range chunks {
		_, isNew := slices.BinarySearch(novel, uint32(i))
		isSameSpace = isSameSpace || !isNew && isOnlyAVector(chunk)
	}
	var all []mark
	parts := map[uint32][]mark{}
	for _, i := range novel {
		for text := range sentencesOf(headingLine.ReplaceAllString(chunks[i].GetText(), "")) {
			parts[i] = append(parts[i], d.partsOf(text)...)
		}
		all = append(all, parts[i]...)
	}
	harmless := servedAmong(all, served)
	return slices.DeleteFunc(novel, func(i uint32) bool {
		if isOnlyAVector(chunks[i]) {
			return !d.mayBeVector || isSameSpace
		}
		return !slices.ContainsFunc(parts[i], func(part mark) bool { return !harmless[part] })
	})
}

// A doubt is what the marks in doubt still tell of their text.
type doubt struct {
	// sentences is the marks that may be those of a sentence or a row, shortest first.
	sentences []mark
	// mayHaveShort says that some chunk was more than one sentence.
	mayHaveShort, mayBeVector bool
	// anyProse says that prose is doubted by its length alone.
	anyProse bool
}

// newDoubt returns nil if no mark is in doubt.
func (m Marks) newDoubt() *doubt {
	marks := m.inDoubt()
	if len(marks) == 0 {
		return nil
	}
	firstSentence := map[int]int{} // lengths, by their openings
	for _, each := range slices.Backward(m.ofKind(earlierSentence).list()) {
		firstSentence[each.opening()] = each.length()
	}
	d := &doubt{}
	for _, each := range marks {
		first := firstSentence[each.opening()]
		switch {
		case each.kind() == earlierChunk:
			d.mayBeVector = true
		case each.kind() == earlierSentence:
			d.sentences = append(d.sentences, each)
		case first == 0 || first > each.length():
			d.sentences, d.mayHaveShort = append(d.sentences, each), true
		case first < each.length(): // a chunk, whose sentences have marks of their own
			d.mayHaveShort = true
		}
	}
	return d
}

// between returns the sentences whose lengths are in a range.
func (d *doubt) between(shortest, longest int) []mark {
	byLength := func(m mark, length int) int { return m.length() - length }
	from, _ := slices.BinarySearchFunc(d.sentences, shortest, byLength)
	to, _ := slices.BinarySearchFunc(d.sentences, longest+1, byLength)
	return d.sentences[from:to]
}

// partsOf returns what of a new sentence could have been in a marked one. A row's cell could if it is shorter. Prose must
// also make up all but a label of it, and not be its correction: that begins and ends as it does, so it has lost no label.
func (d *doubt) partsOf(text string) (parts []mark) {
	whole := markPassage(text, kindOf(text))
	if d.mayHaveShort && d.anyProse {
		parts = setOf(markShortSentences(text)).ofKind(wholeSentence).list()
	}
	if len(d.sentences) == 0 || whole.length() < shortSentence {
		return parts
	}
	fields := markFields(text)
	if longest := d.sentences[len(d.sentences)-1].length(); len(fields) > 0 && hasFields(text) {
		return append(parts, slices.DeleteFunc(fields, func(field mark) bool { return field.length() >= longest })...)
	}
	for _, part := range append(fields, whole) {
		fits := func(old mark) bool {
			isCorrection := old.kind() == earlierSentence && whole.kind() == sentence && old.opening() == whole.opening()
			if !isCorrection {
				return d.anyProse
			}
			return part == whole && old.length()-whole.length() <= mostRespelt
		}
		if slices.ContainsFunc(d.between(part.length()+1, part.length()+longestLabel), fits) {
			parts = append(parts, part)
		}
	}
	return parts
}

// hasFields reports whether a sentence is plainly a row, or has a label on a line of its own.
func hasFields(text string) bool {
	text = strings.TrimSpace(text[len(numberingOf(text)):])
	at := labelLine.FindStringSubmatch(text)
	return strings.ContainsFunc(text, isCellBreak) || namedLine.MatchString(text) || at != nil && !goesOn(at[1])
}
