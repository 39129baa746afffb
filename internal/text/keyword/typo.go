package keyword

import (
	"cmp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

const (
	// MaxTypos bounds the words of a query that are corrected.
	MaxTypos = 3
	// MaxCorrections bounds the words that each may become.
	MaxCorrections = 3
	// MaxCorrectedTerms is the most terms of a query that is corrected, so that it is never cut afterwards.
	MaxCorrectedTerms = KeptTerms - MaxTypos*(MaxCorrections-1)
	// A shorter word is one slip from too many others, and a longer one has too many slips to try.
	shortestTypo, longestTypo = 4, 24
)

// A Spelling is a folded word and its term.
type Spelling struct {
	Word string
	Term Term
}

// eachLooseWord calls do with the words of a text that could be typos: those of letters alone, outside its phrases and
// identifiers. It returns the normal form of the text, in which they lie from start to end.
func eachLooseWord(text string, do func(s Spelling, start, end int)) string {
	var normal normalText
	normal.normalize(text)
	r := NewReader()
	defer r.Close()
	for part, quoted := range splitQuotes(normal.text) {
		stretch := normal.text[part.start:part.end]
		ws := r.readQuery(stretch)
		for i := 0; i < len(ws) && !quoted && r.ofText.text == stretch; i++ {
			w := &ws[i]
			folded := fold(stretch[w.start:w.end])
			if letters := utf8.RuneCountInString(folded); shortestTypo <= letters && letters <= longestTypo && !w.stop && !w.spaceless &&
				!strings.ContainsFunc(folded, func(r rune) bool { return !unicode.In(r, unicode.L, unicode.M) }) {
				do(Spelling{folded, w.term}, part.start+int(w.start), part.start+int(w.end))
			}
		}
	}
	return normal.text
}

// IsCorrectable reports whether a query, as it was typed, is short enough to have its typos corrected.
func (q *Query) IsCorrectable() bool {
	return len(q.Terms) <= MaxCorrectedTerms || q.Terms[MaxCorrectedTerms].isSynonym() // synonyms come last
}

// Unsampled returns the words of a query's text that could be typos, and that its samples lack. samples may be nil.
func (q *Query) Unsampled(text string, samples []Sample) (suspects []Spelling) {
	var lacked []Term
	sample := 0 // the first is of AnyChunk
	for _, t := range q.Terms {
		if t.stop || t.isSynonym() {
			continue
		}
		if sample++; !t.Required && !t.identifier && !t.hasSynonyms && (samples == nil || samples[sample].Size == 0) {
			lacked = append(lacked, t.Term)
		}
	}
	if len(lacked) == 0 {
		return nil
	}
	eachLooseWord(text, func(s Spelling, _, _ int) {
		if slices.Contains(lacked, s.Term) && !slices.Contains(suspects, s) {
			suspects = append(suspects, s)
		}
	})
	return suspects
}

// Respell returns a text with other words in place of some that Unsampled has returned.
func Respell(text string, corrections map[string][]string) string {
	var places []stretch
	var meant []string
	text = eachLooseWord(text, func(s Spelling, start, end int) {
		if words := corrections[s.Word]; len(words) > 0 {
			places, meant = append(places, stretch{start, end}), append(meant, strings.Join(words, " "))
		}
	})
	for i, place := range slices.Backward(places) {
		text = text[:place.start] + meant[i] + text[place.end:]
	}
	return text
}

// MarkCorrections notes which terms of a respelt query the one that was typed lacks.
func (q *Query) MarkCorrections(typed *Query) {
	q.typedSlice = typed.Slice()
	for i := range q.Terms {
		q.Terms[i].standIn = typed.find(q.Terms[i].Term) < 0
	}
}

// alphabets have the folded letters that a slip may leave out or replace. A word of another script has only its own.
var alphabets = []string{"abcdefghijklmnopqrstuvwxyz", "αβγδεζηθικλμνξοπρστυφχψω", "абвгдежзиклмнопрстуфхцчшщъыьэюяєіґ"}

// Neighbours returns the words that are one slip from a folded one: two letters swapped, or one added, left out or replaced.
// Stop words are not among them.
func Neighbours(typed string) (neighbours []Spelling) {
	alphabet := typed
	if i := slices.IndexFunc(alphabets, func(letters string) bool { return strings.ContainsAny(typed, letters) }); i >= 0 {
		alphabet = alphabets[i]
	}
	seen := map[string]bool{typed: true}
	add := func(word string) {
		if !seen[word] && stopWords[word] == 0 {
			seen[word], neighbours = true, append(neighbours, Spelling{word, meaningOf(word, false).term})
		}
	}
	for at, letter := range typed {
		before, after := typed[:at], typed[at+utf8.RuneLen(letter):]
		if next, size := utf8.DecodeRuneInString(after); size > 0 {
			add(before + string(next) + string(letter) + after[size:])
		}
		add(before + after)
		for _, other := range alphabet {
			add(before + string(other) + after)
			add(before + string(other) + typed[at:])
		}
	}
	for _, other := range alphabet {
		add(typed + string(other))
	}
	return neighbours
}

// HasWord reports whether the chunk or its title has a folded word in that very form.
func (r *Reader) HasWord(folded string) bool {
	return (&phrase{exact: []uint64{meaningOf(folded, false).exact}}).isIn(r)
}

// CompareCounts orders samples by how many chunks they were drawn from.
func CompareCounts(a, b Sample) int { return cmp.Compare(a.count(), b.count()) }

// WordOf returns a folded word as a vocabulary has it, and whether one of any format would.
func WordOf(folded string) (listed Word, ok bool) {
	w := word{meaning: meaningOf(folded, false), end: int32(len(folded))}
	if w.digits > 0 || !w.isListed(folded) {
		return Word{}, false
	}
	return w.listed(folded), true
}
