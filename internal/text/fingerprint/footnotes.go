package fingerprint

import (
	"slices"
	"sort"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/lazy"
	"larkmoor.example/picket/internal/schema/markset"
)

// In plain text nothing tells a footnote's mark from any other small number. So marked text
// is also found where it has gained such numbers. Where a number has changed, it is new text.
const (
	footnoteDigits = 3
	// mostFootnotes bounds how many numbers one mark is tried without. Those that touch a word are all left out anyway.
	mostFootnotes = 3
)

// Plain digits are a footnote's mark, which may go or change, where they touch the end of a word or of its punctuation.
// After a word that takes a number, as in "tier2" or "art.5", they are a code.
var (
	plainMark = lazy.NewRegexp(`(\pL*\p{Ll}{3}[.,;:!?"'”’)]*)[1-9]\d{0,2}(?:,\d{1,2})*([.,;:!?"'”’)]*(?:\s|$))`)
	code      = lazy.NewRegexp(`^(?i:` + takesACode + `)\d`)
)

const takesACode = `art\.|para\.|sec\.|annex|band|category|class|clause|code|form|grade|group|item|level|` +
	`option|part|phase|plan|schedule|section|stage|step|tier|type|version|zone`

// A code stands without an article, as in "in tier2". In "under the plan3" the word is a plain noun, which may have a footnote.
var (
	mayBeCode  = lazy.NewRegexp(`(\pL+)([ \n]+(?i:` + takesACode + `))[1-9]\d{0,2}(?:,\d{1,2})*\b`)
	codeWords  = wordSet(strings.ReplaceAll(takesACode, "|", " "))
	beforeCode = wordSet(`and or of in into to from for by at on as under over with within without per see than is are`)
)

// withoutMarksOnNouns leaves out the digits after those words, where they are plain nouns.
func withoutMarksOnNouns(text string) string {
	if !hasDigitOnWord(text) {
		return text
	}
	return mayBeCode.ReplaceAllStringFunc(text, func(found string) string {
		if parts := mayBeCode.FindStringSubmatch(found); !beforeCode[strings.ToLower(parts[1])] && !strings.HasSuffix(parts[2], ".") {
			return parts[1] + parts[2]
		}
		return found
	})
}

// hasDigitOnWord reports whether a digit touches a word that takes a code.
func hasDigitOnWord(text string) bool {
	touched, takesCode := false, false
	for i := 1; i < len(text); i++ {
		if before := text[i-1]; isDigit(rune(text[i])) && !isDigit(rune(before)) && before != ' ' {
			word := text[len(strings.TrimRightFunc(text[:i], unicode.IsLetter)):i]
			touched, takesCode = touched || isSmall(rune(before)), takesCode || codeWords[strings.ToLower(word)]
		}
	}
	return touched && takesCode
}

// A letter in brackets is a note's mark too, unless it follows such a word, or a number.
var (
	noteLetter = lazy.NewRegexp(`(\pL+\p{Ll}[.,;:!?"'”’]*)(?: ?\((?:[a-z]|` + roman + `)\)| ?\[[a-z]\]|\(\d{1,2}\)|[ᵃᵇᶜᵈᵉᶠᵍʰ])$`)
	cited      = lazy.NewRegexp(`^(?i:(?:sub)?(?:article|paragraph|point|rule|` + takesACode + `)s?) ?[(\[]`)
)

// withoutNoteLetters gives the pattern, which is slow, only what comes just before a bracket closes or a letter is raised.
func withoutNoteLetters(text string) string {
	const ends, reach = ")]ᵃᵇᶜᵈᵉᶠᵍʰ", 32
	if !strings.ContainsAny(text, ")]") && !strings.Contains(text, "\xe1") && !strings.Contains(text, "ʰ") {
		return text
	}
	var out strings.Builder
	for {
		at := strings.IndexAny(text, ends)
		if at < 0 {
			return out.String() + text
		}
		_, size := utf8.DecodeRuneInString(text[at:])
		start, end := max(0, at-reach), at+size
		keep := end
		if found := noteLetter.FindStringSubmatchIndex(text[start:end]); found != nil && !cited.MatchString(text[start+found[0]:end]) {
			keep = start + found[3]
		}
		out.WriteString(text[:keep])
		text = text[end:]
	}
}

// mayEndWithMark is false of decimals that plainly go on, as in "2.5 metres" or "4.10:".
func mayEndWithMark(decimals string) bool {
	rest := strings.TrimLeft(decimals, "0123456789")
	goesOn := len(rest) > 1 && (rest[0] == ' ' && isSmall(rune(rest[1])) || rest[0] > ' ' && rest[0] != ',')
	return len(rest) < len(decimals) && !goesOn
}

// statementBytes is enough for the words of a statement.
const statementBytes = 128

// withoutMarksOnFigures leaves out the decimals that may end a sentence and pass a test, which gets the text around them too.
func withoutMarksOnFigures(text string, test func(before, digits, after string) bool) string {
	if !anyAfter(text, ".", mayEndWithMark) {
		return text
	}
	var out strings.Builder
	copied := 0
	for _, at := range markOnFigure.FindAllStringSubmatchIndex(text, -1) {
		before, after := text[max(0, at[0]-statementBytes):at[2]], text[at[3]:]
		if test(before, text[at[2]:at[3]], after[:min(len(after), statementBytes)]) && beginsAnew(after) {
			out.WriteString(text[copied:at[2]])
			copied = at[3]
		}
	}
	return out.String() + text[copied:]
}

// endsAStatement is the test for comparing files.
func endsAStatement(before, _, _ string) bool {
	cells := strings.FieldsFunc(before, isCellBreak)
	return markset.IsStatement(cells[len(cells)-1])
}

// A figure needsNoUnit if it has a currency's sign or is a year. After any other, a capital may begin "Swiss francs".
var (
	needsNoUnit = lazy.NewRegexp(`(?:\p{Sc} ?[\d,]+|\b(?:19|20)\d\d)\.$`)
	hundreds    = lazy.NewRegexp(`\d{3}\.$`)
)

// areUnlikeDecimals is the test for retracted text, in which other decimals are usually the correction. It needs
// another sentence to begin on the line, or else a lone digit on a sum of money or a large figure.
func areUnlikeDecimals(before, digits, after string) bool {
	isLone, isWhole := len(digits) == 1, needsNoUnit.MatchString(before)
	if isLone && (isWhole || hundreds.MatchString(before)) {
		return true
	}
	next := strings.TrimLeft(restOfLine(after), ` "'“‘„«([*_`)
	words := strings.Fields(next)
	switch first, _ := utf8.DecodeRuneInString(next); {
	case len(words) < 2:
		return false
	case openers[words[0]]:
		return true
	case currency.MatchString(next), unit.MatchString(next):
		return false
	case capitalised.MatchString(next), words[0] == "I", words[0] == "A":
		return (isLone || isWhole) && (markset.EndsWithStop(next) || markset.IsStatement(next))
	default:
		return isLone && (unicode.IsUpper(first) || isDigit(first)) && markset.IsStatement(next)
	}
}

const currencyCode = `USD|EUR|GBP|CHF|JPY|CNY|CAD|AUD|NZD|INR|SEK|NOK|DKK`

// currency is a code, or a name with which its line or sentence ends.
var currency = lazy.NewRegexp(`^(?:(?:` + currencyCode + `)\b|` +
	`(?:\p{Lu}\S* ){0,2}(?i:dollars|euros?|pounds|sterling|francs|yen|yuan|rupees|pesos|kron[eo]r)(?:\.|\s*\n|\s*$))`)

// restOfLine returns a text up to the end of its cell or line. A line that breaks off between two words goes on in the next.
func restOfLine(text string) string {
	end := 0
	for line := range strings.Lines(text) {
		cell := strings.IndexFunc(line, isCellBreak)
		if end == 0 && cell >= 0 {
			return line[:cell]
		}
		first, _ := utf8.DecodeRuneInString(strings.TrimLeft(line, ` "'“‘(`))
		if end > 0 && (cell >= 0 || !unicode.IsLetter(first)) {
			break
		}
		if end += len(line); strings.TrimSpace(line) == "" || markset.EndsWithStop(line) {
			break
		}
	}
	return text[:end]
}

func withoutPlainMarks(text string) string {
	return withoutMarksWhere(text, func(_, _ string) bool { return true })
}

// likelyMark is a plain word with a number below 100, or with any after its punctuation. The group is that punctuation.
var likelyMark = lazy.NewRegexp(`^[^\pL\d]*[\pL'’–—-]+(?:["'”’)]*\d{1,2}(?:,\d{1,2})*[^\pL\d]*|([^\pL\d]+)\d+(?:,\d+)*)$`)

// isLikelyMark tells a footnote's mark from the end of a reference, such as "claim470", "claims.leeds.17" or "ref.17 is".
// Within a document any may be a mark. Between files, a reference is often all that tells two letters' sentences apart.
func isLikelyMark(word, rest string) bool {
	parts := likelyMark.FindStringSubmatch(word)
	return parts != nil && (!strings.ContainsAny(parts[1], ".:") || beginsAnew(rest))
}

// withoutMarksWhere leaves out the marks of the words that pass a test, which also gets the text after them.
// It gives the patterns, which are slow, only the words in which a digit could be a mark.
func withoutMarksWhere(text string, test func(word, rest string) bool) string {
	const spaces = " \t\n\f\r"
	var out strings.Builder
	copied := 0
	for i := 1; i < len(text); i++ {
		if before := text[i-1]; !isDigit(rune(text[i])) || isDigit(rune(before)) || before == ' ' || before == '-' {
			continue
		}
		start := max(copied, strings.LastIndexAny(text[:i], spaces)+1)
		for i < len(text) && strings.IndexByte(spaces, text[i]) < 0 {
			i++
		}
		if !isDigit(lastRune(strings.TrimRight(text[start:i], `.,;:!?"'”’)`))) {
			continue
		}
		word, isMarked := withoutMarkAfterSign(text[start:i], text[i:])
		if !isMarked && !test(word, text[i:]) {
			continue
		}
		if !isMarked {
			word = plainMark.ReplaceAllStringFunc(word, withoutPlainMark)
		}
		out.WriteString(text[copied:start])
		out.WriteString(word)
		copied = i
	}
	if copied == 0 {
		return text
	}
	return out.String() + text[copied:]
}

// After a short word, an abbreviation or a figure, only punctuation shows that digits are a mark. The groups are what stays.
const markDigits = `[1-9]\d?(?:,\d{1,2})*`

var (
	markAnywhere = lazy.NewRegexp(`^([^\pL\d]*(?:(?i:ltd|inc|co|corp|plc|llc|llp|bros|etc|jr|sr|\pL(?:\.\pL)+)\.[,;)]?|Ltd|Inc|` +
		`\pL{2,}["”’)]*[,;"”)]|(?:19|20)\d\d,|\d+(?:,\d{3})+,|[\d.,]*\d[%)”][.,;]?))` + markDigits + `([.,;]?)$`)
	markAtTheEnd = lazy.NewRegexp(`^((?:[^\pL\d]*(?:\pL{2,}|[\d.,]*\d(?:k|m|bn|p|st|nd|rd|th))|(?:19|20)\d\d)["”’)]*\.["”’)]*)` +
		markDigits + `$`)
	beforeNumber = wordSet(`no nos nr pp cl ch ss id rs art para sec fig vol ref reg rev ver sch tab apt ext
		jan feb mar apr jun jul aug sep oct nov dec`)
)

// withoutMarkAfterSign takes a word, and the text after it.
func withoutMarkAfterSign(word, rest string) (_ string, isMarked bool) {
	if !strings.ContainsAny(word, `,;"”)%`) && !strings.Contains(word, "Ltd") && !strings.Contains(word, "Inc") &&
		!strings.Contains(strings.TrimSuffix(word, "."), ".") {
		return word, false // the patterns are slow
	}
	if parts := markAnywhere.FindStringSubmatch(word); parts != nil {
		return parts[1] + parts[2], true
	}
	if parts := markAtTheEnd.FindStringSubmatch(word); parts != nil && beginsAnew(rest) && !beforeNumber[string(fold(parts[1]))] {
		return parts[1], true
	}
	return word, false
}

// beginsAnew reports whether a sentence may have ended before some text. A small letter may begin only a cell or a row.
func beginsAnew(rest string) bool {
	words := strings.TrimLeftFunc(rest, unicode.IsSpace)
	if next, _ := utf8.DecodeRuneInString(words); !unicode.IsLower(next) {
		return true
	}
	gap := rest[:len(rest)-len(words)]
	if strings.Contains(gap, "\n") {
		gap, _, _ = strings.Cut(words, "\n")
	}
	return strings.ContainsFunc(gap, isCellBreak)
}

// markOnFigure's group is the mark.
var markOnFigure = lazy.NewRegexp(`\d\.(` + markDigits + `)(?:\s|$)`)

func withoutPlainMark(word string) string {
	if code.MatchString(word) {
		return word
	}
	return plainMark.ReplaceAllString(word, "$1$2")
}

// A span is part of the folded text.
type span struct{ start, end int }

// smallNumbers returns the numbers that could be footnotes' marks, in order.
func (f *folded) smallNumbers() (numbers []span) {
	isNumericAt := func(i int) bool { return i >= 0 && i < len(f.text) && isNumeric(rune(f.text[i])) }
	for start := 1; start < len(f.text); start++ {
		if first := rune(f.text[start]); !isDigit(first) || first == '0' || f.gaps[start] == inNumber {
			continue
		}
		end := start + 1
		for f.gaps[end] == inNumber {
			end++
		}
		// After another number, it may be a group of thousands or one cell of many.
		continues := isNumericAt(start-1) && (end-start == footnoteDigits || isNumericAt(end))
		if end-start <= footnoteDigits && !continues {
			numbers = append(numbers, span{start, end})
		}
	}
	return numbers
}

// without returns the text but for some spans, which are in order. It knows where chunks end, but not sentences.
// No mark is found in it from or to the middle of a word.
func (f *folded) without(spans []span) *folded {
	rest, from := &folded{text: make([]byte, 0, len(f.text)), gaps: make([]gap, 0, len(f.gaps))}, 0
	for _, end := range f.ends {
		for ; len(spans) > 0 && spans[0].start < end; spans = spans[1:] {
			rest.text, rest.gaps = append(rest.text, f.text[from:spans[0].start]...), append(rest.gaps, f.gaps[from:spans[0].start]...)
			from = spans[0].end
		}
		rest.text, rest.gaps = append(rest.text, f.text[from:end]...), append(rest.gaps, f.gaps[from:end]...)
		rest.ends, from = append(rest.ends, len(rest.text)), end
	}
	for i, each := range rest.gaps {
		if each == inWord {
			rest.gaps[i] = inNumber
		}
	}
	rest.gaps = append(rest.gaps, betweenWords)
	return rest
}

// findFootnoted looks for marked text that has small numbers among its words: a few, or any number if it had none.
func (f *finder) findFootnoted() {
	numbers := f.smallNumbers()
	if len(numbers) > mostFootnotes {
		bare := *f
		bare.folded = f.without(numbers)
		bare.findWhole()
	}
	for start := 0; start < len(f.text) && len(numbers) > 0; start++ {
		if numbers[0].start <= start {
			numbers = numbers[1:]
		}
		if f.gaps[start] == betweenWords {
			f.skipNumbers(start, nil, start, numbers, mostFootnotes)
		}
	}
}

// skipNumbers tries the marks that begin at start, have the text in head, and go on at resume.
// It then leaves out each of the later numbers in turn, and so on, up to most of them.
func (f *finder) skipNumbers(start int, head []byte, resume int, later []span, most int) {
	opening := f.text[resume:]
	if len(head) > 0 {
		opening = slices.Concat(head, opening[:min(len(opening), markset.OpeningSize)])
	}
	within := func(length int) int {
		return sort.Search(len(later), func(i int) bool { return len(head)+later[i].start-resume >= length })
	}
	reach := markset.OpeningSize
	for _, size := range f.inner.sizes {
		// findWhole has tried a short mark as it stands, and it needs no further reach.
		if size < markset.OpeningSize && (size <= len(head) || len(head) == 0 && f.left >= 0) {
			continue
		}
		hash := markset.OpeningOf(opening[:min(len(opening), size)])
		for _, length := range f.inner.lengthsOf(size, hash) {
			end := resume + length - len(head)
			if !f.inner.lookUp(size, hash).skippable[length] || end <= resume || end > len(f.text) {
				continue
			}
			numbers := within(length)
			if f.isOfIndex() && numbers > mostIndexedNumbers {
				continue
			}
			hasTooMany := numbers > 0 && (f.left < 0 || most == 0 && f.unskeletal[outline{hash, length}])
			if hasTooMany || skippingCost(numbers, most, length) > passageBudget {
				f.hitChunks(start, end)
				continue
			}
			if reach = max(reach, length); len(head) > 0 && f.affords(length, span{start, end}) {
				f.tryJoined(slices.Concat(head, f.text[resume:end]), span{start, end})
			}
		}
	}
	inReach := within(reach)
	if f.isOfIndex() && inReach > mostIndexedNumbers {
		return
	}
	for i := 0; i < inReach && most > 0; i++ {
		f.skipNumbers(start, slices.Concat(head, f.text[resume:later[i].start]), later[i].end, later[i+1:], most-1)
	}
}

// tryJoined takes what is left of a span without its footnotes.
func (f *finder) tryJoined(text []byte, whole span) {
	endsWord := f.gaps[whole.end] == betweenWords || f.gaps[whole.end] == inWord && isDigit(rune(f.text[whole.end]))
	m := markset.NewMark(text, markset.Anywhere)
	for _, m := range []mark{m, m.As(markset.Sentence)} {
		if endsWord && f.accepts(m, text, whole) {
			f.hitChunks(whole.start, whole.end)
		}
	}
}

// findUnfootnoted looks for text that was marked only with a footnote's mark, as the last release did, and has lost or
// changed that since. A digest can only be met exactly, so it tries each number after each word of a passage.
func (f *finder) findUnfootnoted(chunks []*picketv1.Chunk) {
	// The last release took a full stop with a digit after it for no end, so its marks may span sentences.
	const mostSentences = 3
	other := f
	if plain, changed := rewritten(chunks, withoutFootnoteMarks); changed {
		other = f.in(plain)
		other.hit = f.hit
	}
	lengths := make([]bool, len(other.text)+3) // a number has two digits at most
	for _, m := range f.marks {
		if m.Length() < len(lengths) && !lengths[m.Length()] {
			lengths[m.Length()] = isInner(m) && !f.found[m]
		}
	}
	start := 0
	for i, next := range other.sentenceEnds {
		all := [...]numerals{{first: 1, last: 9, digits: 1}, {first: 10, last: 99, digits: 2}}
		for _, end := range other.sentenceEnds[i:min(i+mostSentences, len(other.sentenceEnds))] {
			for j := range all {
				if lengths[end-start+all[j].digits] {
					other.tryNumbers(span{start, end}, &all[j])
				}
			}
		}
		start = next
	}
}

var superscripts = lazy.NewRegexp(`[⁰¹²³⁴-⁹]+`)

// mayHaveSuperscripts looks for the bytes that those begin with.
func mayHaveSuperscripts(text string) bool {
	return strings.Contains(text, "\xc2") || strings.Contains(text, "\xe2\x81")
}

func withoutFootnoteMarks(text string) string {
	if mayHaveSuperscripts(text) {
		text = superscripts.ReplaceAllString(text, "")
	}
	return withoutPlainMarks(text)
}

// rewritten returns the chunks' texts as a function makes them, if any is different.
func rewritten(chunks []*picketv1.Chunk, rewrite func(string) string) (others []*picketv1.Chunk, changed bool) {
	for i, chunk := range chunks {
		text := rewrite(chunk.GetText())
		if !changed && text != chunk.GetText() {
			others, changed = make([]*picketv1.Chunk, len(chunks)), true
			for j, same := range chunks[:i] {
				others[j] = &picketv1.Chunk{Text: same.GetText()}
			}
		}
		if changed {
			others[i] = &picketv1.Chunk{Text: text}
		}
	}
	return others, changed
}

// numerals are the numbers of one length, as they are tried in the passages that have one start.
type numerals struct {
	first, last, digits int
	// opening has the ways to put one inside the opening with which some mark opens so. They serve every later passage too
	// if isShared, which says that the passage that they were found in fills an opening.
	opening  []insertion
	isShared bool
}

// An insertion is a number at a place in a passage, and the lengths of the marks that open as the passage then does.
type insertion struct {
	at, number int
	lengths    []int
}

// tryNumbers tries a passage with each of some numbers after each of its words.
func (f *finder) tryNumbers(passage span, n *numerals) {
	text := f.text[passage.start:passage.end]
	size := len(text) + n.digits
	if !n.isShared {
		n.opening, n.isShared = f.insertionsInOpening(passage, n), len(text) >= markset.OpeningSize
	}
	var numbered []byte
	for _, each := range n.opening {
		if slices.Contains(each.lengths, size) {
			numbered = withNumber(numbered, text, each.at, each.number)
			f.tryJoined(numbered, passage)
		}
	}
	if len(text) < markset.OpeningSize || !slices.Contains(f.lengthsOpeningAs(text), size) {
		return
	}
	for at := markset.OpeningSize; at <= len(text); at++ {
		if !f.takesNumber(passage, at) {
			continue
		}
		if !f.affords((n.last-n.first+1)*size, passage) {
			return
		}
		for number := n.first; number <= n.last; number++ {
			numbered = withNumber(numbered, text, at, number)
			f.tryJoined(numbered, passage)
		}
	}
}

func (f *finder) insertionsInOpening(passage span, n *numerals) (found []insertion) {
	text := f.text[passage.start:min(passage.end, passage.start+markset.OpeningSize)]
	// All are written before any is hashed, since a processor stalls on reading a word of which it has just written a byte.
	var numbered [100][markset.OpeningSize + 8]byte
	for at := 1; at <= len(text) && at < markset.OpeningSize; at++ {
		if !f.takesNumber(passage, at) {
			continue
		}
		withNumber(numbered[0][:0], text, at, n.first)
		for number := n.first; number <= n.last; number++ {
			numbered[number] = numbered[0]
			numbered[number][at] = byte('0' + number/10)
			numbered[number][at+n.digits-1] = byte('0' + number%10)
		}
		for number := n.first; number <= n.last; number++ {
			if lengths := f.lengthsOpeningAs(numbered[number][:len(text)+n.digits]); len(lengths) > 0 {
				found = append(found, insertion{at, number, lengths})
			}
		}
	}
	return found
}

// takesNumber reports whether a place in a passage ends a word. Beside another number, one would make a different figure.
func (f *finder) takesNumber(passage span, at int) bool {
	at += passage.start
	return f.gaps[at] == betweenWords && !isNumeric(rune(f.text[at-1])) && (at == passage.end || !isNumeric(rune(f.text[at])))
}

func (f *finder) lengthsOpeningAs(text []byte) []int {
	opening := text[:min(len(text), markset.OpeningSize)]
	return f.inner.lengthsOf(len(opening), markset.OpeningOf(opening))
}

func withNumber(buffer, text []byte, at, number int) []byte {
	return append(strconv.AppendInt(append(buffer[:0], text[:at]...), int64(number), 10), text[at:]...)
}

// falseDecimals may be a footnote's mark after a full stop, since no other stop and no more of their sentence follows.
var falseDecimals = lazy.NewRegexp(`(\d\.)\d{1,3}(\s+[^\s\p{Ll}]|\s*$| *\t|\s*\n[^\n|\t]*[|\t])`)

func withoutDecimals(text string) string {
	if !anyAfter(text, ".", mayEndWithMark) {
		return text
	}
	return falseDecimals.ReplaceAllString(text, "$1$2")
}

// findBeforeDecimals looks for a marked sentence that ends with a number, which its footnote's mark seems to continue.
func (f *finder) findBeforeDecimals(chunks []*picketv1.Chunk) {
	parted, changed := rewritten(chunks, withoutDecimals)
	if !changed {
		return
	}
	other := f.in(parted)
	other.hit, other.onlySentences, other.unskeletal = f.hit, true, nil
	other.findWhole()
	other.findFootnoted()
}
