package keyword

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Some text can be read in two ways. A hyphen at a line's end may join two words or break one, and a superscript may be
// a footnote's mark or a power. The first reading takes the words apart and leaves superscripts out: "third party",
// "subsidence". The second puts them together: "insurance", "m2". A query is read in the second way.
// In a chunk, the second reading also spells a sum's fraction the other way, and reads an amount that runs on from a code.
// It takes apart a word that has seams, a number that may be a list, and the words of glued.go. A chunk matches by either
// reading, and a phrase may change between them at any word.

// A reading is a text's words, and the terms in them.
type reading struct {
	words       []word
	occurrences []occurrence
}

// superscripts has the raised digits, signs and letters. They are part of no word.
var superscripts = &unicode.RangeTable{LatinOffset: 3, R16: []unicode.Range16{
	{Lo: 'ª', Hi: 'ª', Stride: 1}, {Lo: '²', Hi: '³', Stride: 1}, {Lo: '¹', Hi: 'º', Stride: 1},
	{Lo: 'ʰ', Hi: 'ʸ', Stride: 1}, {Lo: 'ˡ', Hi: 'ˣ', Stride: 1}, {Lo: 'ᴬ', Hi: 'ᵡ', Stride: 1},
	{Lo: 'ᶛ', Hi: 'ᶿ', Stride: 1}, {Lo: '⁰', Hi: 'ⁿ', Stride: 1},
}}

func isSuperscript(r rune) bool { return unicode.Is(superscripts, r) }

// readAgain makes the second reading of a text. It has no words if it would be the same as the first, and it has only
// the occurrences that the first lacks.
func (a *analyzer) readAgain(t *analyzed, ofChunk bool) {
	text, ws, differs := t.text, t.second.words[:0], false
	t.second.words = ws
	onlyAsQuery := !ofChunk
	for i := 0; i < len(t.words); i++ {
		w := t.words[i]
		if ofChunk && w.joiner == 0 {
			onlyAsQuery = differsInQuery(text, t.words[i:chainEnd(t.words, i)+1])
		}
		count, broken := len(ws), i+1 < len(t.words) && isBroken(text, &w, &t.words[i+1])
		switch power, seams := powerOf(text, &w), t.seamsIn(&w); {
		case isGlued(text, &w) && (ofChunk || startsGroupedSum(text, &w)):
			ws = appendUnglued(ws, text, &w)
		case broken:
			i++
			w.meaning = meaningOf(fold(text[w.start:w.end]+text[t.words[i].start:t.words[i].end]), false)
			w.end, w.rejoined = t.words[i].end, true
		case power != "":
			w.meaning = meaningOf(raise(fold(text[w.start:w.end]), fold(power)), false)
			w.end, w.rejoined = w.end+int32(len(power)), true
		case onlyAsQuery: // the readings below are a chunk's alone, and never displace one that a query has
		case isList(text, &w):
			ws = a.appendParts(ws, text, &w, commasIn(text, &w))
		case len(seams) > 0:
			ws = a.appendParts(ws, text, &w, seams)
		case w.mayBeAmount:
			alone := []word{{meaning: w.meaning, start: w.start, end: w.end}}
			extendAmount(text, alone)
			alone[0].rejoined = true
			ws = append(ws, alone...)
		default:
			if other := otherFraction(text, t.words[:i+1]); other != "" {
				w.meaning = meaningOf(other, false)
				w.rejoined, w.fraction = true, true
			}
		}
		if len(ws) > count {
			differs = true
			for i+1 < len(t.words) && t.words[i+1].start < ws[len(ws)-1].end {
				i++
			}
			continue
		}
		if len(ws) > 0 && ws[len(ws)-1].rejoined && w.joiner == 0 {
			w.join(text, &ws[len(ws)-1])
		}
		ws, differs = append(ws, w), differs || w.rejoined
	}
	if !differs {
		return
	}
	t.second.words = ws
	t.second.findOccurrences(text)
	t.second.occurrences = slices.DeleteFunc(t.second.occurrences, func(o occurrence) bool {
		return ws[o.first].fraction || !slices.ContainsFunc(ws[o.first:o.last+1], func(w word) bool { return w.rejoined })
	})
}

// differsInQuery reports whether a query reads some word of a chain in the second way.
func differsInQuery(text string, chain []word) bool {
	for i := range chain {
		if powerOf(text, &chain[i]) != "" || i > 0 && isBroken(text, &chain[i-1], &chain[i]) {
			return true
		}
	}
	return false
}

// appendParts appends the words that a word has between some places in it.
func (a *analyzer) appendParts(ws []word, text string, w *word, places []int32) []word {
	first, start := len(ws), w.start
	for _, end := range append(slices.Clip(places), w.end) {
		parts, _ := a.appendWords(nil, text[start:end], nil)
		for _, part := range parts {
			part.start, part.end, part.rejoined = start+part.start, start+part.end, true
			ws = append(ws, part)
		}
		start = end
	}
	if len(ws) > first {
		ws[first].ties = w.ties
	}
	return ws
}

// isBroken reports whether two words may be the halves of one, with a hyphen and a line's end between them.
func isBroken(text string, w, next *word) bool {
	_, wrapped := cutLineEnd(text[w.end:next.start])
	return wrapped && next.joiner == '-' && w.digits == 0 && next.digits == 0 && !next.spaceless
}

// powerOf returns the superscript that follows a word, if the word is as short as a unit, a variable or a base.
func powerOf(text string, w *word) string {
	if w.spaceless || w.letters > 2 || w.letters == 0 && w.digits > 2 {
		return ""
	}
	rest := text[w.end:]
	return strings.TrimSuffix(rest, strings.TrimLeftFunc(rest, isSuperscript))
}

// raise spells a power as it would be typed: m² as m2, and 1ˢᵗ as 1st. But 10² is not 102.
func raise(base, power string) string {
	if last, _ := utf8.DecodeLastRuneInString(base); unicode.IsDigit(last) && leadingDigits(power) > 0 {
		return base + "^" + power
	}
	return base + power
}
