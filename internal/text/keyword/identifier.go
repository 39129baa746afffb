package keyword

import (
	"math/bits"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
)

// An identifier is a chain of words with only punctuation between them, and with a digit or an @ in it, such as
// CLM-2026-004417, 512(f) or ana@larkmoor.example. One rule, fitOf, says how a piece of a chain stands in it:
//
//   - It is whole if a reader would see it there: CLM-2026-004417 in Ref:CLM-2026-004417.pdf.
//   - It is partial if the identifier goes on: CLM-2026-004417 in CLM-2026-004417-B. That ranks below every whole one.
//   - It is absent if it would mean something else: 4.2 in 1.4.2, or ana@larkmoor.example in jo.ana@larkmoor.example.
//
// A text is indexed under each of its chains, and each piece that is not absent. A query asks for each of its chains, and
// for the whole pieces that are left without a label or an ending. So whatever a query asks for, the same text has.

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
	// longerThanACode is the letters of a word, or the digits of a serial number, that are no short code as CLM or 2026 is.
	longerThanACode = 5
	// These marks may stand within an address, before its @ and after it.
	mailboxMarks, domainMarks = ".-_+'", ".-"
	// pathMarks stand between the names in a path or a link.
	pathMarks = "/:"
)

// join says how the word is joined to the one before it.
func (w *word) join(text string, before *word) {
	gap, wrapped := text[before.end:w.start], false
	if len(gap) > 1 || gap == "\n" {
		gap, wrapped = cutLineEnd(gap)
	}
	w.joiner, w.dashed, w.abbreviated = joinerOf(gap, wrapped, before, w), gap == dash, abbreviationMark(text, before, w)
}

func joinerOf(gap string, wrapped bool, before, w *word) byte {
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
	case dash:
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
		case "'":
			ws[i].joiner = '\''
		}
		if !ws[i].isJoinedBy(mailboxMarks) {
			return
		}
	}
}

func (w *word) isJoinedBy(marks string) bool { return strings.IndexByte(marks, w.joiner) >= 0 }

// addressLabel is the exact hash of the word that may run into an address, as in Email.ana@larkmoor.example.
var addressLabel = xxh3.HashString("email")

// cutsAddress reports whether the piece of a chain from one word to another has an @, and only part of its address.
func cutsAddress(ws []word, from, to int) bool {
	start, end := from+1, to
	for start < to && ws[start].isJoinedBy(mailboxMarks) {
		start++
	}
	for end > from+1 && ws[end].isJoinedBy(domainMarks) {
		end--
	}
	followsLabel := from == 1 && ws[from].joiner == '.' && ws[0].exact == addressLabel && !ws[0].keepsLabel
	return ws[start].joiner == '@' && ws[from].isJoinedBy(mailboxMarks) && !followsLabel ||
		ws[end].joiner == '@' && !isVersion(ws[end:to+1]) && continuesDomain(ws[to+1:]) && !endsFileName(ws[to:])
}

// isVersion reports whether what follows an @ is like 4.17.21, v2 or 2x, and so is no domain.
func isVersion(ws []word) bool {
	return !slices.ContainsFunc(ws, func(w word) bool { return w.digits == 0 || w.letters > 1 })
}

// extensions has the exact hashes of the usual ends of files' names, but for those of countries' domains.
var extensions = hashesOf(`pst ost olm nsf mbox mbx eml emlx msg vcf ics pdf doc docx rtf odt txt xls xlsx
		xlsm ods csv tsv ppt pptx odp htm html xml json jsonl yaml yml log dat bak tmp zip rar 7z tar gz tgz bz2 xz zst
		png jpg jpeg gif svg tif tiff webp heic bmp mp3 mp4 wav pem crt cer key pub asc gpg p12 pfx`)

// labels has the exact hashes of the words that announce a number, whichever mark follows them.
var labels = hashesOf(`ref reference id no nr num number claim claims policy invoice order account case file ticket
		clause section article schedule page tel phone fax vin iban`)

// shortLabels are labels only before a dot, and in small letters: s.512 is a section, but S.512 a bill.
const shortLabels = "spv"

func hashesOf(list string) map[uint64]bool {
	hashes := map[uint64]bool{}
	for word := range strings.FieldsSeq(list) {
		hashes[meaningOf(word, false).exact] = true
	}
	return hashes
}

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

// markRange sets dashed in the middle of a chain whose halves are written alike, as in 4.2-4.7 or 2026-03-01/2027-02-28.
// If the halves have the same mark as the middle, they must be dates, since 1234-5678-9012-3456 is one number.
func markRange(chain []word) {
	from, to := chain[:len(chain)/2], chain[len(chain)/2:]
	if len(from) != len(to) || !to[0].isJoinedBy("-/") {
		return
	}
	for i := range from {
		if (from[i].digits == 0) != (to[i].digits == 0) || i > 0 && from[i].joiner != to[i].joiner {
			return
		}
	}
	switch {
	case len(from) == 1:
		to[0].dashed = to[0].dashed || to[0].amount && from[0].letters == 0
	case !hasJoiner(from, to[0].joiner), isDate(from) && isDate(to):
		to[0].dashed = true
	}
}

// isDate reports whether some words are a day, a month and a year of four digits, in any order.
func isDate(ws []word) bool {
	isYear := func(w word) bool { return w.digits == 4 && w.letters == 0 }
	return len(ws) == 3 && ws[1].digits <= 2 && (isYear(ws[0]) && ws[2].digits <= 2 || ws[0].digits <= 2 && isYear(ws[2]))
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
// 1.4.2. Only a hyphen, a dash, a dot or a dump's mark does, and only if the piece has the same mark in it.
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
	return slices.ContainsFunc(piece[1:], func(w word) bool { return w.joiner == after.joiner && w.dashed == after.dashed })
}

func isIdentifier(chain []word) bool {
	for i := range chain {
		if len(chain) > 1 && (chain[i].digits > 0 || i > 0 && chain[i].joiner == '@') {
			return true
		}
	}
	return false
}

// isSuffix reports whether a word is a short code that varies the identifier before it, as -B, /2 and (a) do.
func isSuffix(w *word) bool {
	return w.isJoinedBy("-/_.(") && !w.dashed && int(w.letters)+int(w.digits) <= 2
}

// A fit is how a piece stands in its chain.
type fit uint8

const (
	absent fit = iota
	partial
	whole
)

// fitOf returns how the piece from one word to another stands in a chain whose dumps are marked.
func fitOf(chain []word, from, to int) fit {
	piece := chain[from : to+1]
	if !isIdentifier(piece) || cutsAddress(chain, from, to) {
		return absent
	}
	hasMore, isAddress := to+1 < len(chain), hasJoiner(piece, '@')
	cutBefore := from > 0 && runsOn(piece, &chain[from-1], &chain[from])
	cutAfter := hasMore && runsOn(piece, &chain[to], &chain[to+1])
	switch {
	case cutBefore && (isAddress || chain[from].inDump || !isCode(piece)), cutAfter && (isAddress || chain[to+1].inDump):
		return absent
	case cutBefore, cutAfter, hasMore && !isAddress && isSuffix(&chain[to+1]):
		return partial
	}
	return whole
}

func hasJoiner(piece []word, joiner byte) bool {
	return slices.ContainsFunc(piece[1:], func(w word) bool { return w.joiner == joiner })
}

// appendIdentifiers appends the identifiers in the chain from first to last: all of it, and its pieces.
func appendIdentifiers(occurrences []occurrence, text string, ws []word, first, last int) []occurrence {
	chain := ws[first : last+1]
	if !isIdentifier(chain) {
		return occurrences
	}
	occurrences = append(occurrences, compound(ws, first, last))
	markRange(chain)
	if markDumps(chain); !ws[last].inDump {
		occurrences = appendUnsuffixed(occurrences, text, ws, first, last)
	}
	add := func(from, to int) {
		if from == first && to == last {
			return
		}
		fit := fitOf(chain, from-first, to-first)
		if fit == absent {
			return
		}
		piece := compound(ws, from, to)
		piece.partial = fit == partial
		if occurrences = append(occurrences, piece); fit == whole {
			occurrences = appendUnsuffixed(occurrences, text, ws, from, to)
		}
	}
	for from := first; from < last; from++ {
		if ws[from].inDump && ws[from+1].inDump && ws[from].joiner == ws[from+1].joiner {
			continue // every piece from here is absent
		}
		for to := from + 1; to <= min(last, from+maxPiece-1); to++ {
			add(from, to)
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

// cutSuffix takes a suffix from the end of a word: one letter after a digit, or after three digits up to three letters
// and two digits, as in 778812R1. It returns how many letters and digits that has.
func cutSuffix(word string) (letters, digits int) {
	isLetter := func(r rune) bool { return r|0x20 >= 'a' && r|0x20 <= 'z' }
	isDigit := func(r rune) bool { return '0' <= r && r <= '9' }
	lettered := strings.TrimRightFunc(word, isDigit)
	bare := strings.TrimRightFunc(lettered, isLetter)
	letters, digits = len(lettered)-len(bare), len(word)-len(lettered)
	switch serial := len(bare) - len(strings.TrimRightFunc(bare, isDigit)); {
	case serial > 0 && letters == 1 && digits == 0, serial >= 3 && letters <= 3 && digits <= 2:
		return letters, digits
	}
	return 0, 0
}

// appendUnsuffixed appends a code without the suffix that runs on from its number, as in HP-778812A, if it has one.
func appendUnsuffixed(occurrences []occurrence, text string, ws []word, first, last int) []occurrence {
	if ws[last].letters == 0 || ws[last].digits == 0 {
		return occurrences
	}
	w := ws[last]
	letters, digits := cutSuffix(text[w.start:w.end])
	if letters == 0 {
		return occurrences
	}
	ws[last].exact = xxh3.HashString(fold(text[w.start : int(w.end)-letters-digits]))
	ws[last].letters, ws[last].digits = w.letters-uint8(letters), w.digits-uint8(digits)
	if isCode(ws[first:last+1]) && !hasJoiner(ws[first:last+1], '@') {
		bare := compound(ws, first, last)
		bare.partial = true
		occurrences = append(occurrences, bare)
	}
	ws[last] = w
	return occurrences
}

// coresOf returns what a query's identifier names, if that is less than all of it: each of its names, without a label and
// an ending. A core is a first and a last word.
func coresOf(text string, chain []word) (cores [][2]int) {
	markDumps(chain)
	markRange(chain)
	last := len(chain) - 1
	for _, end := range namesIn(chain) {
		from, to := end[0], end[1]
		for i := end[0]; i < to && chain[i].digits == 0; i++ {
			if isLabel(text, &chain[i], chain[i+1:to+1]) && isCore(chain, i+1, to) {
				from = i + 1
			}
		}
		for i := end[1]; i > from && chain[i].digits == 0; i-- {
			if isEnding(chain[from:i], &chain[i]) && isCore(chain, from, i-1) {
				to = i - 1
			}
		}
		if to-from < min(last, maxPiece) {
			cores = append(cores, [2]int{from, to})
		}
	}
	return cores
}

// namesIn returns the stretches of a chain that are identifiers in their own right: the ends of a range, or the codes in
// a path or a list that begin with letters, as HP-778812 does. Otherwise it returns the whole chain.
func namesIn(chain []word) (names [][2]int) {
	last := len(chain) - 1
	if at := slices.IndexFunc(chain, func(w word) bool { return w.dashed }); at > 0 &&
		(last == 1 && chain[0].letters|chain[1].letters == 0 || fitOf(chain, 0, at-1) == whole && fitOf(chain, at, last) == whole) {
		return [][2]int{{0, at - 1}, {at, last}}
	}
	for from, to := 0, 0; to <= last; to++ {
		if to < last && !chain[to+1].isJoinedBy(pathMarks+"_") {
			continue
		}
		if chain[from].digits == 0 && isCode(chain[from:to+1]) && fitOf(chain, from, to) != absent {
			names = append(names, [2]int{from, to})
		}
		from = to + 1
	}
	if len(names) == 0 || hasJoiner(chain, '@') {
		return [][2]int{{0, last}}
	}
	return names
}

// isCore reports whether a piece is an identifier of its own in its chain, or a lone number. An address's core is the address.
func isCore(chain []word, from, to int) bool {
	switch {
	case hasJoiner(chain, '@') && !hasJoiner(chain[from:to+1], '@'):
		return false
	case from == to:
		return chain[from].digits > 0
	}
	fit := fitOf(chain, from, to)
	return fit == whole || fit == partial && from > 0 && labels[chain[from-1].exact]
}

// isLabel reports whether a word only says what follows it, as in Ref:7, No.7, claim-HP-7 or claims/7. The HP of HP-7 and
// of HP/7, and the MOTOR of MOTOR/2026/7, are part of the identifier.
func isLabel(text string, w *word, rest []word) bool {
	switch mark := rest[0].joiner; {
	case mark == ':', mark == '.' && (w.letters > 1 || strings.Contains(shortLabels, text[w.start:w.end])):
		return true
	case labels[w.exact] && (mark != '-' || w.letters >= longerThanACode || rest[0].letters > 0 || len(rest) == 1):
		return true // but the REF of REF-2026-17 tells one series from another
	case rest[0].letters > 0 && len(rest) > 1:
		return w.letters >= longerThanACode || w.isPlain() && (mark != '-' || rest[0].isPlain())
	default:
		return w.letters >= longerThanACode && mark != '-' && !hasJoiner(rest, mark)
	}
}

// isEnding reports whether a word after an identifier is no part of it, as in HP-7.pdf or HP-7_signed.
func isEnding(before []word, w *word) bool {
	if w.joiner == '.' && (extensions[w.exact] || hasJoiner(before, '@')) {
		return extensions[w.exact]
	}
	if w.joiner == '(' && w.letters > 3 { // and not 512(iii)
		return before[len(before)-1].digits >= longerThanACode
	}
	if w.joiner == '-' { // the HOME of POL-2026-HOME tells policies apart, but a serial number needs no help
		return w.letters >= longerThanACode && before[len(before)-1].digits >= longerThanACode
	}
	return w.isPlain() && w.isJoinedBy("._/:") && !hasJoiner(before, w.joiner)
}

// compound makes the words from first to last one term.
func compound(ws []word, first, last int) occurrence {
	hash := ws[first].exact
	for _, w := range ws[first+1 : last+1] {
		hash = joined(hash, w.joiner, w.exact)
	}
	return occurrence{term: Term(hash), first: int32(first), last: int32(last)}
}

// joined returns the hash of two things with a mark between them.
func joined(before uint64, mark byte, after uint64) uint64 { return mix(before+uint64(mark)) ^ after }

// mix spreads every bit of x over the result.
func mix(x uint64) uint64 {
	high, low := bits.Mul64(x^0xa0761d6478bd642f, 0x9e3779b97f4a7c15)
	high, low = bits.Mul64(high^low, 0xe7037ed1a0b428db)
	return high ^ low
}
