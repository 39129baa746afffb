package extract

import (
	"bytes"
	"fmt"
	"image"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// gap stands in the text for something that readers see, but that can't be read.
const gap = "[…]"

// These are the things that a doubt may say are left out.
const (
	maybeHidden   = "text that readers may not see"
	unknownSymbol = "a symbol that can't be read"
	unknownPart   = "a part that can't be read"
	embeddedPart  = "an embedded file, chart or frame"
	formulaPart   = "a part of a formula"
	formAnswer    = "an answer in a form"
	listNumber    = "the number of a clause"
	unclearJoin   = "a sentence in which a tracked change joins either two paragraphs or one term"
	largePicture  = "a large picture, which needs OCR if it is a scan,"
)

// A builder collects paragraphs.
type builder struct {
	Text
	draft
	heading bool
	// keepsSpaces is for text whose columns are made of spaces.
	keepsSpaces bool
	page, size  int
	cited       *citations
	// asPrevious makes it read as release 0.1.2 did. See previous.go.
	asPrevious bool
	// asRecent makes it word text as release 0.3.0 did, and isReworded says that it has been worded otherwise.
	asRecent, isReworded bool
	// outside counts the paragraphs before those that are being captured.
	outside int
	doubted []string
	// buttons are those of the pictures that are links.
	pictures, buttons int
	// lastColumns are those of the last table on a PDF's page.
	lastColumns []image.Rectangle
}

// A draft is the paragraph that is open.
type draft struct {
	text []byte
	// label goes before the text, if any comes.
	label          string
	firstPage      int
	pieces         []int
	hasWords       bool
	isSpoiled      bool
	isContinuation bool
	// endsTerm says that a digit or letter would be taken for part of the number before it.
	endsTerm bool
	// endsNumber says the same of a digit alone.
	endsNumber bool
	// endsPart says that a sentence may begin here, which needs a fingerprint of its own. endsHeading says that one does.
	endsPart, endsHeading bool
	// endsInPicture says that a picture has followed the text. If more text comes, it may stand for a sign or a word.
	endsInPicture bool
}

func (b *builder) write(text string) {
	if words := strings.TrimSpace(text); words != "" {
		if b.endsInPicture && (b.hasWords || unicode.IsDigit(firstLetter(words))) {
			b.doubt("a picture within a sentence")
			b.text = append(b.text, gap...)
		}
		if b.endsInPicture = false; !b.hasWords {
			b.hasWords, b.firstPage = true, b.page
		}
	}
	if b.endsPart && strings.TrimSpace(text) != "" {
		text, b.endsPart = b.partBreak(text)+text, false
	}
	if b.endsTerm && isAlphanumeric(firstLetter(text)) || b.endsNumber && unicode.IsDigit(firstLetter(text)) {
		text = " " + text
	}
	b.endsTerm, b.endsNumber = b.endsTerm && text == "", b.endsNumber && text == ""
	if b.size += len(text); b.size <= maxText {
		b.text = append(b.text, text...)
	}
}

var (
	// cutTerm matches two texts, with a NUL between them, if that has surely cut a word or a number, or comes before a stop.
	cutTerm = regexp.MustCompile(`\pL\x00\p{Ll}|\d[.,]?\x00\d|[\pL\pN]-\x00\S|[\p{Han}\p{Hiragana}\p{Katakana}]\x00\p{Lo}|\x00\s*[.,;:!?)]`)
	// cutSentence matches them if it lies between two words of one sentence.
	cutSentence = regexp.MustCompile(`\x00\s*\p{Ll}`)
	// cutsNoTerm matches them if a space, or a stop after a word, parts them anyway.
	cutsNoTerm = regexp.MustCompile(`(?:[\s\p{Zs}。！？、，]|[\pL\pN)"”’][.,;:!?]["'”’)]*)\x00|\x00[\s\p{Zs}]`)
)

// partBreak returns what stands between two parts of a paragraph. Where a sentence may begin after no stop, that is a
// tab, which gives each side a fingerprint of its own whatever its first letter. Where that might as well cut a term,
// as in "-500" or "AB12", the sentence is left out.
func (b *builder) partBreak(text string) string {
	join := string(b.text[max(0, len(b.text)-2*utf8.UTFMax):]) + "\x00" + text
	switch {
	case !b.endsHeading && cutTerm.MatchString(join):
		return ""
	case !b.endsHeading && !cutsNoTerm.MatchString(join):
		b.doubt(unclearJoin)
		return unsure
	case !b.endsHeading && cutSentence.MatchString(join), !b.isWithinSentence(), b.lastLetter() == '\t', text[0] == '\t':
		return " "
	}
	return "\t"
}

// cite notes that the open paragraph has the text of a piece of the file, which the earlier reader may have read too.
func (b *builder) cite(piece any) {
	b.pieces = append(b.pieces, b.cited.numberOf(piece))
}

func (b *builder) writeIf(shown truth, text string) {
	switch {
	case shown == yes || strings.TrimSpace(text) == "":
		b.write(text)
	case shown == maybe:
		if b.doubt(maybeHidden); !b.asPrevious {
			b.write(Unsure(text))
		}
	}
}

// lastLetter returns the end of the open paragraph.
func (b *builder) lastLetter() rune {
	last, _ := utf8.DecodeLastRune(b.text)
	return last
}

// isWithinSentence reports whether the open line has words after its last full stop.
func (b *builder) isWithinSentence() bool {
	last, _ := utf8.DecodeLastRune(bytes.TrimRight(b.text, " \u00a0"))
	return b.hasWords && !strings.ContainsRune("\n.!?。！？", last)
}

// doubt says that something is left out, once for each kind.
// It quotes no text, since that may be what its author blacked out.
func (b *builder) doubt(what string) {
	if slices.Contains(b.doubted, what) {
		return
	}
	where := fmt.Sprint("at paragraph ", b.outside+len(b.Paragraphs)+1)
	if b.page > 0 {
		where = fmt.Sprint("on page ", b.page)
	}
	b.doubtAt(what, where)
}

func (b *builder) doubtAt(what, where string) {
	if !slices.Contains(b.doubted, what) {
		b.doubted = append(b.doubted, what)
		b.Doubts = append(b.Doubts, what+" is left out, first "+where)
	}
}

// omit also leaves a gap, so that the words around it don't close up into another sentence.
func (b *builder) omit(what string) {
	b.doubt(what)
	b.write(gap)
}

// spoil leaves out the whole of the open paragraph.
func (b *builder) spoil(what string) {
	b.doubt(what)
	b.isSpoiled = true
}

func (b *builder) endParagraph() {
	d := b.draft
	b.draft = draft{}
	if d.isSpoiled {
		d.text, d.label = []byte(gap), ""
	}
	text := b.tidy(string(d.text))
	if !b.asPrevious && strings.Contains(text, unsure) {
		if !slices.Contains(b.doubted, spacedLetters) && !slices.Contains(b.doubted, unclearJoin) { // those say why already
			b.doubt(maybeHidden)
		}
		text = WithoutUnsure(text)
	}
	switch {
	case text == "":
		b.label, b.isContinuation = d.label, d.isContinuation
		return
	case d.label != "":
		text = d.label + " " + strings.TrimSpace(text)
	}
	b.Paragraphs = append(b.Paragraphs, Paragraph{
		Text: text, Heading: b.heading, Page: d.firstPage, pieces: d.pieces, continues: d.isContinuation,
	})
}

var unseen = strings.NewReplacer("\u00ad", "", "\u200b", "", "\ufeff", "", "\x00", "")

// tidy folds white space, but keeps line ends, and tabs between fields.
func (b *builder) tidy(text string) string {
	var lines []string
	for line := range strings.Lines(b.legible(unseen.Replace(text))) {
		line = strings.TrimRightFunc(line, unicode.IsSpace)
		if !b.keepsSpaces && !strings.Contains("\t"+line, "\t\t") {
			line = b.foldLine(line)
		}
		if line != "" {
			lines = append(lines, line)
		}
	}
	return strings.Join(lines, "\n")
}

func foldSpaces(text string) string { return strings.Join(strings.Fields(text), " ") }

// foldFields is foldSpaces for each field between tabs. One that is retracted is then known when its neighbour changes.
func foldFields(line string) string {
	var fields []string
	for field := range strings.SplitSeq(line, "\t") {
		if field = foldSpaces(field); field != "" {
			fields = append(fields, field)
		}
	}
	return strings.Join(fields, "\t")
}

func (b *builder) foldLine(line string) string {
	if b.asPrevious {
		return foldSpaces(line)
	}
	return foldFields(line)
}

// legible puts a gap for each run of characters that mean nothing without their font.
func (b *builder) legible(text string) string {
	if !strings.ContainsFunc(text, isIllegible) {
		return text
	}
	b.doubt(unknownSymbol)
	const mark = "\ufffd"
	marked := strings.Map(func(r rune) rune {
		if isIllegible(r) {
			return utf8.RuneError
		}
		return r
	}, text)
	return strings.ToValidUTF8(strings.ReplaceAll(marked, mark, "\xff"), gap)
}

func isIllegible(r rune) bool {
	return r == utf8.RuneError || unicode.IsControl(r) && !unicode.IsSpace(r) || r >= '\ue000' && unicode.Is(unicode.Co, r)
}

// capture returns the paragraphs that read writes, and leaves the open one as it was.
func (b *builder) capture(read func()) []Paragraph {
	before, open, heading := b.Paragraphs, b.draft, b.heading
	b.Paragraphs, b.draft, b.heading = nil, draft{}, false
	b.outside += len(before)
	read()
	b.endParagraph()
	captured := b.Paragraphs
	b.Paragraphs, b.draft, b.heading = before, open, heading
	b.outside -= len(before)
	return captured
}

// inline returns the text that read writes, for the caller to put into the open paragraph.
func (b *builder) inline(read func()) string {
	all := oneLine(b.capture(read))
	b.pieces = append(b.pieces, all.pieces...)
	return all.Text
}

// add puts finished paragraphs after the open one.
func (b *builder) add(paragraphs ...Paragraph) {
	b.endParagraph()
	b.Paragraphs = append(b.Paragraphs, paragraphs...)
}

func (b *builder) finish() (Text, error) {
	b.endParagraph()
	b.Paragraphs = slices.DeleteFunc(b.Paragraphs, func(p Paragraph) bool {
		return strings.Trim(strings.ReplaceAll(p.Text, gap, ""), "| \t\n") == ""
	})
	switch isEmpty := len(b.Paragraphs) == 0; {
	case b.size > maxText:
		return Text{}, errTooLarge
	case isEmpty && b.pictures > 0 && !slices.ContainsFunc(b.doubted, func(what string) bool { return what != largePicture }):
		return Text{}, ErrScan
	case isEmpty && len(b.Doubts) > 0:
		return Text{}, fmt.Errorf("%w: %s", ErrUnclear, strings.Join(b.Doubts, "; "))
	}
	b.Paragraphs = finishSentences(b.Paragraphs)
	return b.Text, nil
}
