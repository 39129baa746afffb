package extract

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

var (
	sentenceEnd = regexp.MustCompile(`[.!?]["'”’)]*(\s|$)|[。！？]`)
	finished    = regexp.MustCompile(`([.!?:;]["'”’)]*|[。！？])$`)
)

func isFinished(text string) bool { return finished.MatchString(text[max(0, len(text)-16):]) }

// finishSentences gives each sentence that a page break cuts to the page where it begins.
func finishSentences(paragraphs []Paragraph) (whole []Paragraph) {
	for _, p := range paragraphs {
		if last := len(whole) - 1; p.continues && last >= 0 && !whole[last].Row && !isFinished(whole[last].Text) {
			moveSentenceEnd(&p, &whole[last])
		}
		if p.Text != "" {
			whole = append(whole, p)
		}
	}
	return whole
}

// joinPages is for a format that doesn't say where a sentence goes on from one page to the next. It takes one to do
// so where a page's text is unfinished, and the next page's begins with a small letter.
func joinPages(paragraphs []Paragraph) []Paragraph {
	const leastWords = 4
	isFurniture := furnitureOf(paragraphs)
	var last *Paragraph
	for i := range paragraphs {
		p := &paragraphs[i]
		if isFurniture[i] {
			continue
		}
		// A footnote begins with its mark, and needn't have a full stop.
		if last != nil && last.Page+1 == p.Page && !last.Row && !p.Row && unicode.IsLower(firstLetter(p.Text)) &&
			!isFinished(last.Text) && strings.Count(last.Text, " ") >= leastWords-1 && !footnote.MatchString(last.Text) {
			moveSentenceEnd(p, last)
		}
		last = p
	}
	return slices.DeleteFunc(paragraphs, func(p Paragraph) bool { return p.Text == "" })
}

var footnote = regexp.MustCompile(`^(\pN+[ \pL]|[*†‡])`)

// furnitureOf finds page numbers, headers and footers: what stands at the edge of several pages, but for its digits.
func furnitureOf(paragraphs []Paragraph) map[int]bool {
	const edge = 2 // paragraphs
	atEdges := map[string][]int{}
	for i, p := range paragraphs {
		if i < edge || i+edge >= len(paragraphs) || paragraphs[i-edge].Page != p.Page || paragraphs[i+edge].Page != p.Page {
			words := strings.Join(strings.FieldsFunc(p.Text, func(r rune) bool { return !unicode.IsLetter(r) }), " ")
			atEdges[words] = append(atEdges[words], i)
		}
	}
	found := map[int]bool{}
	for words, positions := range atEdges {
		for _, i := range positions {
			found[i] = words == "" || len(positions) > 1
		}
	}
	return found
}

// moveSentenceEnd moves the start of one paragraph, up to its first full stop, to the end of another.
func moveSentenceEnd(from, to *Paragraph) {
	end := len(from.Text)
	if found := sentenceEnd.FindStringIndex(from.Text); found != nil {
		end = found[1]
	}
	to.Text = joinLines(to.Text, strings.TrimSpace(from.Text[:end]))
	to.pieces = slices.Concat(to.pieces, from.pieces)
	from.Text = strings.TrimSpace(from.Text[end:])
}

func joinLines(first, second string) string { return first + lineJoint(first, second) + second }

// lineJoint returns what stands for the end of a line that was wrapped.
func lineJoint(first, second string) string {
	last, size := utf8.DecodeLastRuneInString(first)
	previous, _ := utf8.DecodeLastRuneInString(first[:len(first)-size])
	if last == '-' && isAlphanumeric(previous) && isAlphanumeric(firstLetter(second)) || BreaksWord(first, second) {
		return ""
	}
	return " "
}

// BreaksWord reports whether a line ends, and the next begins, in a script that puts no spaces between words.
func BreaksWord(first, second string) bool {
	last, _ := utf8.DecodeLastRuneInString(first)
	return isUnspaced(last) && isUnspaced(firstLetter(second))
}

func isUnspaced(r rune) bool {
	return r >= utf8.RuneSelf &&
		(unicode.In(r, unicode.Han, unicode.Hiragana, unicode.Katakana) || strings.ContainsRune("ー、。，；：！？（）「」", r))
}

func isAlphanumeric(r rune) bool { return unicode.IsLetter(r) || unicode.IsDigit(r) }

func firstLetter(text string) rune {
	first, _ := utf8.DecodeRuneInString(text)
	return first
}

func endsInDigit(text string) bool {
	last, _ := utf8.DecodeLastRuneInString(text)
	return unicode.IsDigit(last)
}
