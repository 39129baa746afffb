package keyword

import (
	"math/bits"
	"slices"
	"strings"
	"unicode"
)

// An identifier is a chain of words with only punctuation between them, and with a digit or an @ in it, such as
// CLM-2026-004417, 512(f) or ana@larkmoor.example. A query's identifier matches only as a whole. A text's also matches
// in the pieces that a reader would see in it: 512(f) in 512(f)(1), and CLM-2026-004417 in CLM-2026-004417.pdf.

const (
	// adjoining is the joiner of two characters of a script without spaces.
	adjoining = ' '
	// maxPiece bounds the words in a piece of a longer identifier, unless the piece is a whole name in a path or a link.
	maxPiece = 8
	// maxEnding bounds the words that may follow a longer piece in a name, as in _signed(2).tar.gz.
	maxEnding = 4
	// leastDump is how many codes, with the same mark between each, make a dump such as 3f:a0:9c:... It is one
	// identifier, as 1.4.2 is. Its pieces would be seven terms for every three bytes.
	leastDump = 13
	// These marks may stand within an address, before its @ and after it.
	mailboxMarks, domainMarks = ".-_+'", ".-"
	// pathMarks stand between the names in a path or a link.
	pathMarks = "/:"
)

func joinerOf(text string, before, w *word) byte {
	gap, wrapped := text[before.end:w.start], false
	if len(gap) > 1 || gap == "\n" {
		gap, wrapped = cutLineEnd(strings.TrimFunc(gap, isInvisible))
	}
	if before.spaceless || w.spaceless {
		// Whatever reflows a text turns a line's end into a space.
		if before.spaceless && w.spaceless && (gap == "" || gap == " ") {
			return adjoining
		}
		return 0
	}
	switch gap {
	case "-", "/", "_":
		return gap[0]
	case "\u2010", "\u2011", "\u2012", "\u2013", "\u2212", "\uff0d": // hyphens, short dashes and the minus sign
		return '-'
	}
	switch {
	case wrapped:
	case gap == "." || gap == ":" || gap == "(" || gap == "@":
		return gap[0]
	case gap == ")(":
		return '('
	case gap == "," && before.amount && w.letters == 0 && w.digits == 2: // a decimal comma
		return '.'
	}
	return 0
}

// joinMailbox joins the last words, which an @ follows, by the marks that join words only in an address.
func joinMailbox(text string, ws []word) {
	for i := len(ws) - 1; i > 0 && !ws[i-1].spaceless; i-- {
		switch text[ws[i-1].end:ws[i].start] {
		case "+":
			ws[i].joiner = '+'
		case "'", "’":
			ws[i].joiner = '\''
		}
		if !ws[i].isJoinedBy(mailboxMarks) {
			return
		}
	}
}

func (w *word) isJoinedBy(marks string) bool { return strings.IndexByte(marks, w.joiner) >= 0 }

// cutsAddress reports whether the piece of a chain from one word to another has an @, and only part of its address.
func cutsAddress(ws []word, from, to int) bool {
	start, end := from+1, to
	for start < to && ws[start].isJoinedBy(mailboxMarks) {
		start++
	}
	for end > from+1 && ws[end].isJoinedBy(domainMarks) {
		end--
	}
	return ws[start].joiner == '@' && ws[from].isJoinedBy(mailboxMarks) ||
		ws[end].joiner == '@' && !isVersion(ws[end:to+1]) && continuesDomain(ws[to+1:]) && !endsFileName(ws[to:])
}

// isVersion reports whether what follows an @ is like 4.17.21, v2 or 2x, and so is no domain.
func isVersion(ws []word) bool {
	return !slices.ContainsFunc(ws, func(w word) bool { return w.digits == 0 || w.letters > 1 })
}

// extensions has the exact hashes of the usual ends of files' names, but for those of countries' domains.
var extensions = func() map[uint64]bool {
	hashes := map[uint64]bool{}
	for extension := range strings.FieldsSeq(`pst ost olm nsf mbox mbx eml emlx msg vcf ics pdf doc docx rtf odt txt xls xlsx
		xlsm ods csv tsv ppt pptx odp htm html xml json jsonl yaml yml log dat bak tmp zip rar 7z tar gz tgz bz2 xz zst
		png jpg jpeg gif svg tif tiff webp heic bmp mp3 mp4 wav pem crt cer key pub asc gpg p12 pfx`) {
		hashes[meaningOf(extension, false).exact] = true
	}
	return hashes
}()

// continuesDomain reports whether the words after a domain belong to it. A file's extensions don't, and a last number is
// a footnote's mark.
func continuesDomain(ws []word) bool {
	for len(ws) > 0 && ws[0].joiner == '.' && extensions[ws[0].exact] {
		ws = ws[1:]
	}
	if len(ws) == 0 || !ws[0].isJoinedBy(domainMarks) {
		return false
	}
	return ws[0].letters > 0 || ws[0].joiner == '-' || len(ws) > 1 && ws[1].isJoinedBy(domainMarks)
}

// endsFileName reports whether a domain's last label is followed by the rest of a file's name, as in example.001.pst or
// example-old.pst. No top-level domain is a number or has a hyphen.
func endsFileName(ws []word) (ends bool) {
	for i := 1; ws[0].joiner == '.' && i < len(ws) && ws[i].isJoinedBy(domainMarks); i++ {
		if ws[i].joiner == '.' && ws[i].letters > 0 {
			if ends = extensions[ws[i].exact]; !ends {
				break
			}
		}
	}
	return ends
}

// markDumps sets inDump in a chain's words.
func markDumps(chain []word) {
	for i := range chain {
		chain[i].inDump = false
	}
	start := 0
	for end := 1; end <= len(chain); end++ {
		codes := end < len(chain) && !chain[end-1].isPlain() && !chain[end].isPlain()
		if codes && chain[end].joiner == chain[start+1].joiner {
			continue
		}
		for i := start + 1; i < end && end-start >= leastDump; i++ {
			chain[i].inDump = true
		}
		if start = end; codes {
			start-- // only the mark has changed
		}
	}
}

func isInvisible(r rune) bool {
	return r > unicode.MaxASCII && unicode.In(r, unicode.Cf, unicode.Variation_Selector)
}

// cutLineEnd returns the gap between two words without the line's end that it ends in, and whether there is one.
// An empty line is more than a line's end.
func cutLineEnd(gap string) (mark string, wrapped bool) {
	mark, indent, wrapped := strings.Cut(gap, "\n")
	if !wrapped || strings.Trim(indent, " \t") != "" {
		return gap, false
	}
	return strings.TrimRight(mark, " \t\r"), true
}

// chainEnd returns the last word of the chain that word i is in.
func chainEnd(ws []word, i int) int {
	for i+1 < len(ws) && ws[i+1].joiner != 0 {
		i++
	}
	return i
}

// isPlain reports whether a word reads as one of the language, and not as part of a code.
func (w *word) isPlain() bool { return w.digits == 0 && w.letters >= 3 }

// runsOn reports whether the mark between two words makes a piece next to it part of something longer, as 4.2 is of
// 1.4.2. Only a hyphen, a dot or a dump's mark does, and only if the piece has the same mark in it.
func runsOn(piece []word, before, after *word) bool {
	switch {
	case after.inDump:
	case after.joiner == '-':
		if after.isPlain() || before.isPlain() && after.letters > 0 && after == &piece[0] {
			return false
		}
	case after.joiner == '.':
		if before.digits == 0 || after.digits == 0 {
			return false
		}
	default:
		return false
	}
	return slices.ContainsFunc(piece[1:], func(w word) bool { return w.joiner == after.joiner })
}

func isIdentifier(chain []word) bool {
	for i := range chain {
		if len(chain) > 1 && (chain[i].digits > 0 || i > 0 && chain[i].joiner == '@') {
			return true
		}
	}
	return false
}

// appendIdentifiers appends the identifiers in the chain from first to last: the whole, and its pieces.
func appendIdentifiers(occurrences []occurrence, ws []word, first, last int) []occurrence {
	if !isIdentifier(ws[first : last+1]) {
		return occurrences
	}
	occurrences = append(occurrences, compound(ws, first, last))
	markDumps(ws[first : last+1])
	// add reports whether a longer piece could start at the same word.
	add := func(from, to int) bool {
		piece := ws[from : to+1]
		if from > first && runsOn(piece, &ws[from-1], &ws[from]) {
			return false
		}
		whole, ends := from == first && to == last, to == last || !runsOn(piece, &ws[to], &ws[to+1])
		if !whole && ends && isIdentifier(piece) && !cutsAddress(ws, from, to) {
			occurrences = append(occurrences, compound(ws, from, to))
		}
		return true
	}
	for from := first; from < last; from++ {
		for to := from + 1; to <= min(last, from+maxPiece-1); to++ {
			if !add(from, to) {
				break
			}
		}
		if last-from >= maxPiece && (from == first || ws[from].isJoinedBy(pathMarks)) {
			end := from
			for end < last && !ws[end+1].isJoinedBy(pathMarks) {
				end++
			}
			for to := max(end-maxEnding, from+maxPiece); to <= end; to++ {
				add(from, to)
			}
		}
	}
	return occurrences
}

// compound makes the words from first to last one term.
func compound(ws []word, first, last int) occurrence {
	hash := ws[first].exact
	for _, w := range ws[first+1 : last+1] {
		hash = mix(hash+uint64(w.joiner)) ^ w.exact
	}
	return occurrence{term: Term(hash), first: int32(first), last: int32(last)}
}

// mix spreads every bit of x over the result.
func mix(x uint64) uint64 {
	high, low := bits.Mul64(x^0xa0761d6478bd642f, 0x9e3779b97f4a7c15)
	high, low = bits.Mul64(high^low, 0xe7037ed1a0b428db)
	return high ^ low
}
