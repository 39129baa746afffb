package fingerprint

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/lazy"
	"larkmoor.example/picket/internal/schema/markset"
)

// What looks like one sentence may be several things: the cells of a row, or a label and the paragraph under it. Any of
// them can change while the others stay. So each part that says something is marked by itself too, beside the whole.

// A part without a full stop says something if it has so many words. A shorter one is a state, a name or an amount.
// A whole cell needs fewer, since its bounds are sure. What follows only a guess at a label needs more, even with a full stop.
const statementWords, cellWords, remarkWords = markset.StatementWords, 3, markset.RemarkWords

var (
	// openers have a capital only where a sentence begins.
	openers = wordSet(`The This That These Those There An It Its He His She Her They Their If When Where While After Before`)
	// No sentence ends with one of joiners.
	joiners = wordSet(`the a an of to and or in on at by for from with as under that than is are any each your our its their`)
)

func wordSet(words string) map[string]bool {
	set := map[string]bool{}
	for word := range strings.FieldsSeq(words) {
		set[word] = true
	}
	return set
}

// markParts marks a sentence's fields, and what lies before, between and after the likely starts of sentences in its cells.
func markParts(whole string) []mark {
	marks := markFields(whole)
	for cell := range strings.FieldsFuncSeq(whole, isCellBreak) {
		from, starts := 0, likelyStarts(cell)
		for i, start := range starts {
			marks = appendPart(marks, whole, cell[from:start], statementWords)
			if from = start; isNearAnEnd(i, len(starts)) {
				marks = appendPart(marks, whole, cell[start:], statementWords)
			}
		}
		for _, start := range append(startsAfterLabel(cell), subjectStarts(cell)...) {
			if markset.CountWords(cell[start:]) >= remarkWords {
				marks = appendPart(marks, whole, cell[start:], remarkWords)
			}
		}
	}
	return marks
}

// markFields marks the parts of a sentence that its layout sets apart.
func markFields(whole string) (marks []mark) {
	cells := strings.FieldsFunc(strings.TrimSpace(whole), isCellBreak)
	hasStatement := slices.ContainsFunc(cells, markset.IsStatement)
	for cell := range strings.FieldsFuncSeq(whole, isCellBreak) {
		isInRow := len(cell) < len(whole)
		if marks = appendPart(marks, whole, cell, cellWords); isInRow && !hasStatement && isTerse(cell) {
			marks = append(marks, markset.NewMark(fold(cell), markset.WholeSentence))
		}
		from, starts := 0, fieldStarts(cell, isInRow)
		for i, start := range starts {
			// A field's name stays when its value is corrected.
			if field := cell[from:start]; !strings.HasSuffix(strings.TrimRight(field, "*_ \r\n"), ":") {
				marks = appendPart(marks, whole, field, remarkWords)
			}
			if from = start; isNearAnEnd(i, len(starts)) {
				marks = appendPart(marks, whole, cell[start:], statementWords)
			}
		}
	}
	return marks
}

func appendPart(marks []mark, whole, part string, fewestWords int) []mark {
	if len(part) == len(whole) || !markset.EndsWithStop(part) && markset.CountWords(part) < fewestWords {
		return marks
	}
	if m := markPassage(part, kindOf(part)); m.Length() >= markset.ShortSentence && markset.CountWords(part) > 1 {
		return append(marks, m)
	}
	return marks
}

// fieldBreak is a gap between columns, a dash or a colon, and namedLine begins with the name of a field.
// labelLine is a first line that is too short to have been wrapped. Readers of files put a paragraphBreak within a cell.
var (
	fieldBreak     = lazy.NewRegexp(`\S(?: {2,}| -{1,2} | ?— ?| – |:[*_]*\s+)`)
	namedLine      = lazy.NewRegexp(`\n *\pL+: `)
	labelLine      = lazy.NewRegexp(`^\s*(?:\S+ +){0,2}(\S+) *\r?\n`)
	paragraphBreak = lazy.NewRegexp(`; \p{Lu}`)
	capitalised    = lazy.NewRegexp(`^\p{Lu}\p{Ll}`)
)

// fieldStarts returns where the layout begins a field, whatever its first letter.
func fieldStarts(text string, isInRow bool) (starts []int) {
	if !strings.ContainsAny(text, ";:\n–—") && !strings.Contains(text, "  ") && !strings.Contains(text, "- ") {
		return nil // the patterns are slow
	}
	if isInRow {
		for _, at := range paragraphBreak.FindAllStringIndex(text, -1) {
			starts = append(starts, at[0]+len("; "))
		}
		// Without outer bars, only a line's end parts a row's last cell from the next row's first.
		if end := strings.LastIndexByte(text, '\n'); end > 0 && !markset.EndsWithStop(text) && !goesOn(lastWord(text[:end])) {
			starts = append(starts, end+1)
		}
	}
	if strings.Contains(text, "\n") {
		if at := labelLine.FindStringSubmatchIndex(text); at != nil && !goesOn(text[at[2]:at[3]]) {
			starts = append(starts, at[1])
		}
		for _, at := range namedLine.FindAllStringIndex(text, -1) {
			starts = append(starts, at[0]+1)
		}
	}
	for _, at := range fieldBreak.FindAllStringIndex(text[:endOfFieldBreaks(text)], -1) {
		starts = append(starts, at[1])
	}
	slices.Sort(starts)
	return slices.Compact(starts)
}

// endOfFieldBreaks returns a position that no match of fieldBreak goes past.
func endOfFieldBreaks(text string) int {
	last := max(strings.LastIndex(text, "  "), strings.LastIndexByte(text, ':'), strings.LastIndex(text, "- "),
		strings.LastIndex(text, "–"), strings.LastIndex(text, "—"))
	return len(text) - len(strings.TrimLeftFunc(text[max(0, last):], func(r rune) bool { return !unicode.IsLetter(r) && !isDigit(r) }))
}

// startsAfterLabel returns where a capital follows the first few words. Some formats have only a space for a tab, or
// between a cell's lines, so those words may be a label.
func startsAfterLabel(text string) (starts []int) {
	previous, end, words := "", 0, 0
	for word := range strings.FieldsSeq(text) {
		start := end + strings.Index(text[end:], word)
		first, _ := utf8.DecodeRuneInString(withoutEmphasis(word))
		if previous != "" && !goesOn(strings.ToLower(previous)) && unicode.IsUpper(first) && !isQuantity(text, start) {
			starts = append(starts, start)
		}
		if words++; words > statementWords {
			break
		}
		previous, end = word, start+len(word)
	}
	return starts
}

// hasInnerCapital reports whether a word after a text's first may begin with a capital.
func hasInnerCapital(text string) bool {
	return strings.ContainsFunc(strings.TrimLeftFunc(text, func(r rune) bool { return !unicode.IsSpace(r) }), unicode.IsUpper)
}

// withoutEmphasis leaves out the signs before a word's first letter.
func withoutEmphasis(word string) string {
	return strings.TrimLeftFunc(word, func(r rune) bool { return r == '*' || r == '_' || r == '"' || r == '“' })
}

func lastWord(text string) string {
	text = strings.TrimSpace(text)
	return text[strings.LastIndexAny(text, " \n")+1:]
}

// goesOn reports whether a sentence can't end with a word.
func goesOn(word string) bool { return joiners[word] || strings.HasSuffix(word, ",") }

// mostLabels is from how many of its first and last starts a cell is known to its end. From the others it is known only up to the next.
const mostLabels = 3

func isNearAnEnd(i, starts int) bool { return i < mostLabels || i >= starts-mostLabels }

func isCellBreak(r rune) bool { return r == '|' || r == '¦' || r == '\t' }

// likelyStarts returns where a sentence may begin though no full stop comes before. That is at a line that doesn't begin with
// a small letter, or at a word that only a sentence's start would give a capital, unless the words before plainly go on.
func likelyStarts(text string) (starts []int) {
	if !hasInnerCapital(text) && !strings.Contains(text, "\n") {
		return nil
	}
	previous, end := "", 0
	for word := range strings.FieldsSeq(text) {
		start := end + strings.Index(text[end:], word)
		bare := withoutEmphasis(word)
		first, _ := utf8.DecodeRuneInString(bare)
		beginsLine := strings.Contains(text[end:start], "\n")
		afterLabel := strings.HasSuffix(strings.TrimRight(previous, "*_"), ":")
		if previous != "" && !goesOn(previous) && (beginsLine && !unicode.IsLower(first) || afterLabel && unicode.IsUpper(first) || openers[bare]) {
			starts = append(starts, start)
		}
		previous, end = word, start+len(word)
	}
	return starts
}

// markShortSentences marks the finished sentences that are too short to be looked for inside others. Text is searched for
// those by marking it in the same way.
func markShortSentences(text string) (marks []mark) {
	for whole := range sentencesOf(text) {
		if !markset.EndsWithStop(whole) {
			continue
		}
		cells := strings.FieldsFunc(strings.TrimSpace(whole), isCellBreak)
		last := cells[len(cells)-1]
		parts := []string{whole, last}
		if starts := likelyStarts(last); len(starts) > 0 {
			parts = append(parts, last[starts[len(starts)-1]:])
		}
		for _, part := range slices.Compact(parts) {
			if m, ok := markShort(part); ok {
				marks = append(marks, m)
			}
		}
	}
	return marks
}

// markShort tells a statement, such as "Quillon lied.", from what may be an abbreviation or a single word.
func markShort(text string) (_ mark, isShort bool) {
	// A word with fewer letters, such as "No" or "Open", is too common to say anything.
	const fewestLetters = 5
	words := strings.Fields(text)
	if len(words) == 0 || len(words) >= markset.ShortSentence {
		return mark{}, false
	}
	folded := fold(text)
	if len(folded) < fewestLetters || len(folded) >= markset.ShortSentence || markset.CountWords(text) == 0 {
		return mark{}, false
	}
	first, _ := utf8.DecodeRuneInString(strings.TrimLeft(words[0], `*_"“`))
	last, _ := utf8.DecodeRuneInString(words[len(words)-1])
	if markset.CountWords(text) > 1 && unicode.IsUpper(first) && unicode.IsLower(last) {
		return markset.NewMark(folded, markset.WholeSentence), true
	}
	return markset.NewMark(folded, markset.WholeValue), true
}

// markPairs marks each two words that punctuation or the layout sets apart, but for headings. A terse cell is found among those.
func markPairs(text string) (marks []mark) {
	if strings.Contains(text, "#") {
		text = headingLine.ReplaceAllString(text, "")
	}
	isBreak := func(r rune) bool { return isCellBreak(r) || strings.ContainsRune("\n.!?:;", r) }
	for field := range strings.FieldsFuncSeq(text, isBreak) {
		if markset.CountWords(field) == 2 {
			marks = append(marks, markset.NewMark(fold(field), markset.WholeSentence))
		}
	}
	return marks
}

func (f *finder) findShortSentences(chunks []*picketv1.Chunk) {
	if !f.hasShort {
		return
	}
	for i, chunk := range chunks {
		// The full stops finish what a cell or the chunk leaves unfinished.
		text := strings.ReplaceAll(chunk.GetText(), "|", ". ")
		short := markShortSentences(strings.ReplaceAll(strings.TrimRight(text, " \n."), "\n\n", ".\n\n") + ".")
		for _, own := range append(short, markPairs(chunk.GetText())...) {
			for _, m := range []mark{own.As(markset.WholeSentence), own.As(markset.WholeValue)} {
				if f.wanted.has(m) {
					f.found[m] = true
					f.hit[i] = f.hit[i] || m.Kind() == markset.WholeSentence || f.where == inLabel
				}
			}
		}
	}
}
