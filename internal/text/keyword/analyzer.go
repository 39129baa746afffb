package keyword

import (
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/blevesearch/snowballstem"
	"github.com/blevesearch/snowballstem/english"
	"github.com/zeebo/xxh3"
	"golang.org/x/text/unicode/norm"

	"larkmoor.example/picket/internal/text/words"
)

// A Term is the hash of a word's stem, of an identifier, or of two adjacent characters of a script without spaces.
// Terms are stored, so any change to them needs a new version of the postings' format.
type Term uint64

// A word is a run of letters and digits, an amount, or one character of a script that is written without spaces.
type word struct {
	meaning
	start, end int32 // in bytes
	ties
	// inDump says that it and the word before are in a dump.
	inDump bool
}

// ties are how a word stands to those around it. Most words have none.
type ties struct {
	// joiner is the punctuation that alone stands between it and the word before, or 0.
	joiner byte
	// abbreviated is the mark by which it and the word before are letters of an abbreviation, or 0.
	abbreviated byte
	// dashed says that its joiner is a hyphen that was written as a dash, or that it stands between the ends of a range.
	dashed bool
	// mayBeAmount says that it would begin an amount if it stood alone.
	mayBeAmount bool
	// keepsLabel says that it is not cut from a code or an address that runs on from it. See Reader.KeepLabels.
	keepsLabel bool
}

// A meaning is what follows from a word's spelling.
type meaning struct {
	exact           uint64 // the hash of that form
	term            Term
	digits, letters uint8 // how many bytes, up to 255
	code            code
	stop, spaceless bool
	// amount says that it was written with thousands or a fraction of zero, and rejoined that only a second reading has it.
	amount, rejoined bool
	// fraction says that it is another spelling of an amount's fraction, which is no term by itself.
	fraction bool
}

// An occurrence is a term at one place in a text. It covers the words from first to last.
type occurrence struct {
	term        Term
	first, last int32
	// partial says that it is only a part of a longer identifier.
	partial bool
}

// An analyzed text has its words at their places in the normal form. Its slices are reused.
type analyzed struct {
	normalText
	reading
	// second is the other way to read the text, and is nearly always empty.
	second reading
	// skipped counts the words that a skim has left out of the reading.
	skipped int
}

// An analyzer splits texts into terms. It is large, and worth reusing.
type analyzer struct {
	// These remember recent words, since stemming one takes as long as the rest of the work on fifty.
	known   [1 << 13][4]knownWord
	unusual map[string]meaning
	// ambiguous says that the current text may have a second reading.
	ambiguous bool
	// keepsLabels is set by Reader.KeepLabels.
	keepsLabels bool
}

// maxUnusual bounds the words other than short ones that an analyzer remembers.
const maxUnusual = 1 << 14

// maxStemmed is more bytes than any English word has.
const maxStemmed = 40

// analyze skims the text, unless skimmer is nil.
func (a *analyzer) analyze(written string, skimmer *Skimmer, into *analyzed) {
	into.normalize(written)
	if a.ambiguous = len(into.seams) > 0; a.ambiguous {
		skimmer = nil // any word may be two
	}
	into.words, into.skipped = a.appendWords(into.words[:0], into.text, skimmer)
	into.findOccurrences(into.text)
	into.second = reading{into.second.words[:0], into.second.occurrences[:0]}
	if a.ambiguous {
		a.readAgain(into, true)
	}
}

// findOccurrences lists one for each word, in order, and then those of identifiers and of pairs.
func (r *reading) findOccurrences(text string) {
	ws := r.words
	occurrences := slices.Grow(r.occurrences[:0], len(ws))[:len(ws)]
	for i := range ws {
		w, o := &ws[i], &occurrences[i]
		o.term, o.first, o.last, o.partial = w.term, int32(i), int32(i), false
		if w.letters == 1 && endsSpeltAmpersand(text, ws, i) {
			occurrences = append(occurrences, speltAmpersand(ws, i))
		}
		if w.digits|w.joiner|w.abbreviated == 0 {
			continue
		}
		if isCode(ws[i : i+1]) {
			occurrences[i].partial = i+1 < len(ws) && isSuffix(&ws[i+1])
			occurrences = appendUnsuffixed(occurrences, text, ws, i, i)
		}
		if ws[i].abbreviated != 0 {
			occurrences = append(occurrences, abbreviation(text, ws, i))
		}
		switch {
		case i == 0:
		case ws[i].joiner == adjoining:
			occurrences = append(occurrences, compound(ws, i-1, i))
		case ws[i].joiner != 0 && ws[i-1].joiner == 0:
			occurrences = appendIdentifiers(occurrences, text, ws, i-1, chainEnd(ws, i))
		}
	}
	r.occurrences = occurrences
}

func (a *analyzer) appendWords(ws []word, text string, skimmer *Skimmer) (_ []word, skipped int) {
	for at := 0; at < len(text); {
		if !mayStartWord[text[at]] {
			at++
			continue
		}
		if skimmer != nil {
			if end, count := skimmer.skip(ws, text, at); count > 0 {
				ws = append(ws, word{meaning: unread, start: int32(at), end: int32(end)})
				at, skipped = end, skipped+count-1
				continue
			}
		}
		spelling, length := readShort(text[at:])
		ws = slices.Grow(ws, 1)[:len(ws)+1] // appending a word would copy it before it is written
		w := &ws[len(ws)-1]
		w.start, w.ties = int32(at), ties{keepsLabel: a.keepsLabels}
		if length == 0 {
			w.meaning, length = a.readUnusual(text[at:])
			w.end = int32(at + length)
			ws, at = a.settleLast(text, ws)
			continue
		}
		// Nearly every word has letters, and follows a space that follows a word or a stop.
		standsAlone := at >= 2 && text[at-1] == ' ' && partsWords[text[at-2]]
		w.meaning = *a.recall(spelling, text[at:at+length])
		at += length
		w.end = int32(at)
		if !standsAlone || w.letters == 0 || w.letters == 1 && text[w.start-2] == '.' || w.digits > 0 {
			ws, at = a.settleLast(text, ws)
		} else {
			at++ // what ends a short word starts none
		}
	}
	return ws, skipped
}

// settleLast drops the last word if it has no meaning, or else joins it to its neighbors. It returns where to read on.
func (a *analyzer) settleLast(text string, ws []word) (settled []word, end int) {
	last := len(ws) - 1
	w := &ws[last]
	if w.letters|w.digits == 0 || w.letters == 3 && isEscapedAmpersand(text, w) {
		return ws[:last], int(w.end)
	}
	if last > 0 {
		w.join(text, &ws[last-1])
		a.ambiguous = a.ambiguous || text[w.start-1] <= ' ' && isBroken(text, &ws[last-1], w) ||
			w.joiner != 0 && gluedLabel(text, &ws[last-1]) > 0
	}
	if w.joiner == '@' {
		joinMailbox(text, ws[:last])
	}
	if w.letters == 0 {
		extendAmount(text, ws)
		a.ambiguous = a.ambiguous || w.mayBeAmount || otherFraction(text, ws) != "" || isList(text, w)
	} else {
		a.ambiguous = a.ambiguous || isGlued(text, w)
	}
	return ws, int(w.end)
}

var mayStartWord = func() (table [256]bool) {
	for c := range table {
		table[c] = c >= utf8.RuneSelf || words.InWord(rune(c))
	}
	return table
}()

// partsWords has the bytes that, with a space after them, leave the next word without ties. An ampersand may end in a semicolon.
var partsWords = func() (table [256]bool) {
	for c := range table {
		table[c] = c > ' ' && c != '&' && c != ';'
	}
	return table
}()

// readUnusual reads the word that a text starts with. If there is none, it reads a character, which has no meaning.
func (a *analyzer) readUnusual(text string) (m meaning, length int) {
	first, firstSize := utf8.DecodeRuneInString(text)
	spaceless := words.IsSpaceless(first)
	if spaceless {
		length = norm.NFKC.NextBoundaryInString(text, true)
	}
	for !spaceless && length < len(text) {
		r, size := utf8.DecodeRuneInString(text[length:])
		if !words.InWord(r) || isSuperscript(r) {
			break
		}
		length += size
	}
	if length == 0 {
		a.ambiguous = a.ambiguous || isSuperscript(first)
		return meaning{}, firstSize
	}
	m, known := a.unusual[text[:length]]
	if !known {
		m = meaningOf(fold(text[:length]), spaceless)
	}
	if !known && length <= maxStemmed {
		if a.unusual == nil || len(a.unusual) == maxUnusual {
			a.unusual = map[string]meaning{}
		}
		a.unusual[strings.Clone(text[:length])] = m
	}
	return m, length
}

func meaningOf(folded string, spaceless bool) meaning {
	digits := 0
	for i := range len(folded) {
		if folded[i]-'0' <= 9 {
			digits++
		}
	}
	m := meaning{
		exact: xxh3.HashString(folded), digits: uint8(min(digits, 255)), letters: uint8(min(len(folded)-digits, 255)),
		spaceless: spaceless,
	}
	m.term = Term(m.exact)
	if digits == 0 && !spaceless {
		m.term = Term(xxh3.HashString(stemOf(folded)))
	}
	m.code = codeOf(m.term, folded)
	if stop := stopWords[folded]; stop != 0 {
		m.code, m.stop = code{stem: stop}, true
	}
	return m
}

func stemOf(folded string) string {
	if len(folded) > maxStemmed {
		return folded
	}
	env := snowballstem.NewEnv(folded)
	english.Stem(env)
	return env.Current()
}
