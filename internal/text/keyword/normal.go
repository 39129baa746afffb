package keyword

import (
	"slices"
	"sort"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"larkmoor.example/picket/internal/text/words"
)

// Queries, titles and texts are all normalized here before anything parts them into words, so the rest of the package
// knows one spelling of each mark. The form is NFKC, without invisible characters, and with ASCII for the digits and
// marks that have it. Case and accents stay until a word is folded, since a query's capitals tell its names.

const (
	// dash stands for the en dash, which may be a hyphen or join the ends of a range.
	dash = "–"
	// groupSpace stands for any space between two digits that doesn't break, and so may part thousands.
	groupSpace = "\u00a0"
)

// plainMarks has the marks that are typed as another, and that NFKC leaves apart from it or takes apart.
var plainMarks = func() map[rune]string {
	marks := map[rune]string{}
	for plain, others := range map[string]string{
		"-": "‐‒−⁃˗֊־", dash: "―", "'": "‘’‚‛′ʼ´", `"`: "“”„‟″〝〞〟", "/": "⁄∕", ".": "٫", ",": "٬",
		"\n": "\u0085\u2028", "\n\n": "\u2029",
	} {
		for _, r := range others {
			marks[r] = plain
		}
	}
	return marks
}()

// spacingVoiceMarks has the combining form of the marks that half-width kana leave beside them when they are widened one by one.
var spacingVoiceMarks = strings.NewReplacer("゛", "\u3099", "゜", "\u309a")

// A normalText is a text in its normal form, with the way back to the text as it was written.
type normalText struct {
	text  string
	edits []edit
	// seams are the places that may have been meant to part two words, though the normal form joins them: a zero-width
	// space, non-joiner or word joiner, the byte order mark between two files that were put together, and a space or wide
	// comma between digits.
	seams []int32
	room  []byte
}

// An edit is a stretch of a normal text that was written otherwise. The stretch may be empty.
type edit struct{ start, end, writtenStart, writtenEnd int32 }

// normalize makes n the normal form of a text. It copies nothing if the text has that form already.
func (n *normalText) normalize(written string) {
	n.text, n.edits, n.seams = written, n.edits[:0], n.seams[:0]
	out, copied := n.room[:0], 0
	for at := skipASCII(written, 0); at < len(written); at = skipASCII(written, at) {
		end := at + norm.NFKC.NextBoundaryInString(written[at:], true)
		if next := firstRune(written[end:]); (next == '゛' || next == '゜') && words.IsSpaceless(firstRune(written[at:])) {
			end += utf8.RuneLen(next)
		}
		before := byte(0)
		if copied < at {
			before = written[at-1]
		} else if len(out) > 0 {
			before = out[len(out)-1]
		}
		normal, seam := normalForm(written[at:end], before, written[end:])
		if seam {
			n.seams = append(n.seams, int32(len(out)+at-copied))
		}
		if normal != written[at:end] {
			out = append(out, written[copied:at]...)
			n.edits = append(n.edits, edit{int32(len(out)), int32(len(out) + len(normal)), int32(at), int32(end)})
			out, copied = append(out, normal...), end
		}
		at = end
	}
	if len(n.edits) > 0 {
		out = append(out, written[copied:]...)
		n.text, n.room = string(out), out
		clear(out) // an idle reader keeps no text
	}
}

// skipASCII returns the first place from at that holds no ASCII, or the end.
func skipASCII(text string, at int) int {
	for ; at+32 <= len(text); at += 32 {
		if s := text[at:][:32]; (eightBytes(s)|eightBytes(s[8:])|eightBytes(s[16:])|eightBytes(s[24:]))&highBits != 0 {
			break
		}
	}
	for at < len(text) && text[at] < utf8.RuneSelf {
		at++
	}
	return at
}

// normalForm returns the form of one character with its marks, and whether it is a seam. It is given the byte of the
// normal text before it, and the written text after it.
func normalForm(char string, before byte, after string) (normal string, seam bool) {
	r := firstRune(char)
	switch {
	case r == '\u00ad' && strings.HasPrefix(strings.TrimLeft(after, " \t\r"), "\n"):
		return "-", false // a soft hyphen shows at a line's end
	case isInvisible(r):
		return "", r == '\u200b' || r == '\u200c' || (r == '\u2060' || r == '\ufeff') && before > ' '
	case isSuperscript(r), r == '™', r == '℠': // NFKC would make them part of the word before
		return char, false
	case unicode.IsDigit(r):
		return digitOf(r), false
	case r == '\u00a0', r == '\u2007', r == '\u2009', r == '\u202f', r == '，':
		if seam = before-'0' <= 9 && unicode.IsDigit(firstRune(after)); seam && r != '，' {
			return groupSpace, true
		}
	case (r == 'ー' || r == 'ｰ') && before < utf8.RuneSelf && words.InWord(rune(before)):
		return "-", false // a Japanese keyboard gives the long-vowel mark for a hyphen
	case plainMarks[r] != "":
		return plainMarks[r], false
	}
	if normal = char; utf8.RuneLen(r) < len(char) { // most have no marks, and replacing is slow
		normal = spacingVoiceMarks.Replace(char)
	}
	if normal = norm.NFKC.String(normal); normal == char {
		return char, false
	}
	if !unicode.In(r, unicode.Letter, unicode.Mark, unicode.Nl, subscripts) && strings.ContainsFunc(normal, words.InWord) {
		normal = " " + normal + " " // so that 1½ is not 11/2, nor №7 one word
	}
	for _, part := range normal {
		if plain := plainMarks[part]; plain != "" {
			normal = strings.ReplaceAll(normal, string(part), plain)
		}
	}
	return normal, seam
}

var subscripts = &unicode.RangeTable{R16: []unicode.Range16{{Lo: '₀', Hi: '₉', Stride: 1}}}

func isInvisible(r rune) bool {
	return unicode.In(r, unicode.Cf, unicode.Variation_Selector, unicode.Other_Default_Ignorable_Code_Point)
}

// digitOf returns the ASCII for a digit of any script. Unicode has each set of ten in a row, from its zero.
func digitOf(r rune) string {
	value := 0
	for unicode.IsDigit(r - rune(value) - 1) {
		value++
	}
	return "0123456789"[value%10:][:1]
}

// writtenStart returns the byte at which the text was written that starts at a byte of the normal one.
func (n *normalText) writtenStart(at int32) int {
	next := sort.Search(len(n.edits), func(i int) bool { return n.edits[i].start > at })
	if next == 0 {
		return int(at)
	}
	if e := n.edits[next-1]; at >= e.end {
		return int(e.writtenEnd + at - e.end)
	}
	return int(n.edits[next-1].writtenStart)
}

// writtenEnd is writtenStart for the end of a stretch.
func (n *normalText) writtenEnd(at int32) int {
	next := sort.Search(len(n.edits), func(i int) bool { return n.edits[i].start >= at })
	if next == 0 {
		return int(at)
	}
	e := n.edits[next-1]
	return int(e.writtenEnd + max(0, at-e.end))
}

// apart returns a stretch of the text with a space at each seam within a word. A number stays whole, since its pieces
// would be other numbers.
func (n *normalText) apart(start, end int) string {
	var spaced strings.Builder
	for _, seam := range n.seams {
		at := int(seam)
		if at <= start || at >= end {
			continue
		}
		before, _ := utf8.DecodeLastRuneInString(n.text[:at])
		if after := firstRune(n.text[at:]); words.InWord(before) && words.InWord(after) && (!unicode.IsDigit(before) || !unicode.IsDigit(after)) {
			spaced.WriteString(n.text[start:at] + " ")
			start = at
		}
	}
	return spaced.String() + n.text[start:end]
}

// seamsIn returns the seams within a word.
func (n *normalText) seamsIn(w *word) []int32 {
	first, _ := slices.BinarySearch(n.seams, w.start+1)
	end, _ := slices.BinarySearch(n.seams, w.end)
	return n.seams[first:end]
}
