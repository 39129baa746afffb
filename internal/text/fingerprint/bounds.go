package fingerprint

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"larkmoor.example/picket/internal/base/lazy"
	"larkmoor.example/picket/internal/schema/markset"
)

// Languages and formats have many ways to end a sentence or a cell, and the rest of this package knows few. So text is also
// marked, and searched, in a reading that has a full stop and a space, or a bar, for all of them.

// withPlainBounds returns that reading, or the text itself if its bounds are plain already.
func withPlainBounds(text string) string {
	parted := withPlainTags(text)
	bare := withoutDecorations(parted, inlineDecorations)
	if plain := withPlainStops(withPlainCells(strings.Map(plainBreak, bare))); plain != bare || parted != text {
		return plain
	}
	return text
}

// plainBreak respells the ends of lines, ASCII's separators, and the rules that tables are drawn with.
func plainBreak(r rune) rune {
	switch {
	case r == '\v', r == '\x1e', r == '\u0085', r == '\u2028', r == '\u2029':
		return '\n'
	case r < ' ' && !unicode.IsSpace(r), r == '｜', '─' <= r && r <= '╿':
		return '|'
	}
	return r
}

const tagPattern = `<(/?)([a-zA-Z][\w:-]*)(?:\s[^<>]*)?/?>`

var (
	tag    = lazy.NewRegexp(tagPattern)
	tagRun = lazy.NewRegexp(`(?:\s*` + tagPattern + `)+\s*`)
	// inlineTags stand within a sentence. Any other element is a block, or else a cell, as the fields of XML are.
	inlineTags = wordSet(`a abbr b bdi bdo big cite code data del dfn em font i ins kbd mark q s samp small span strike strong sub sup time tt u var
		emphasis emph bold italic underline hi sc monospace literal phrase ph xref ulink uicontrol superscript subscript`)
	blockTags  = wordSet(`p div li ul ol dl hr tr row table caption blockquote pre section article h1 h2 h3 h4 h5 h6`)
	headingTag = lazy.NewRegexp(`(?i)<h[1-6][\s>]`)
)

// withPlainTags puts the strongest of their breaks in place of adjacent tags.
func withPlainTags(text string) string {
	if !strings.Contains(text, "<") {
		return text
	}
	closed := wordSet("td th") // an unknown tag that is never closed is a placeholder, such as <name>
	for _, found := range tag.FindAllStringSubmatch(text, -1) {
		if found[1] != "" {
			closed[strings.ToLower(found[2])] = true
		}
	}
	var hasHeaders, hasData bool // of the row so far
	return tagRun.ReplaceAllStringFunc(text, func(run string) string {
		var endsHeader, endsBlock, endsCell, endsLine, isInRow, endsRow bool
		for _, found := range tag.FindAllStringSubmatch(run, -1) {
			name := strings.ToLower(found[2])
			if name == "tr" {
				endsRow, endsHeader, hasHeaders, hasData = true, endsHeader || hasHeaders && !hasData, false, false
			}
			hasHeaders, hasData = hasHeaders || name == "th", hasData || name == "td"
			isInRow, endsLine = isInRow || name == "th" || name == "td", endsLine || name == "br"
			endsBlock, endsCell = endsBlock || blockTags[name], endsCell || closed[name] && !inlineTags[name]
		}
		switch {
		case endsHeader:
			return "\n" + plainRule + "\n"
		case headingTag.MatchString(run):
			return "\n\n# "
		case endsRow, endsBlock && !isInRow:
			return "\n\n"
		case endsCell:
			return plainBar
		case endsLine:
			return "\n"
		}
		return run
	})
}

func firstRune(text string) rune {
	r, _ := utf8.DecodeRuneInString(text)
	return r
}

func lastRune(text string) rune {
	r, _ := utf8.DecodeLastRuneInString(text)
	return r
}

// Thai and Lao have only a space between sentences. They also put one around names and figures, which are shorter,
// and before "in the amount of".
var (
	spaceAsStop       = lazy.NewRegexp(`([\p{Thai}\p{Lao}]{24}) +([\p{Thai}\p{Lao}])`)
	spaceBeforeAmount = lazy.NewRegexp(` +((?:เป็น(?:จำนวน|เงิน|เวลา)+|จำนวน|ไม่เกิน|ภายใน|ในอัตรา) ?\p{Nd})`)
)

// withPlainStops respells the ends of sentences that sentenceBreak misses.
func withPlainStops(text string) string {
	if strings.Contains(text, "\xe0\xb8") || strings.Contains(text, "\xe0\xba") { // which begin their letters
		text = spaceAsStop.ReplaceAllString(spaceBeforeAmount.ReplaceAllString(text, "$1"), "$1\n\n$2")
	}
	var out strings.Builder
	copied, end := 0, 0
	for i, r := range text {
		if i < end || !markset.IsStop(r) {
			continue
		}
		after := strings.TrimLeftFunc(text[i:], func(r rune) bool { return markset.IsStop(r) || markset.IsCloser(r) })
		end = len(text) - len(after)
		if stop := text[i:end]; !isPlainStop(stop, after) && isEnd(text[max(0, i-nearby):i], stop, after[:min(len(after), nearby)]) {
			out.WriteString(text[copied:i] + ". ")
			copied = end
		}
	}
	return out.String() + text[copied:]
}

// nearby is how many bytes on each side of a sign are looked at.
const nearby = 64

func isPlainStop(stop, after string) bool {
	last := lastRune(strings.TrimRight(stop, `"'”’)*_`))
	return strings.ContainsRune("。！？", last) ||
		strings.ContainsRune(".!?", last) && (after == "" || strings.ContainsAny(after[:1], " \t\n\f\r"))
}

var (
	// A stop that touches the next word ends a sentence only between two plain words: not in an address, a file's name or initials.
	plainLastWord  = lazy.NewRegexp(`(?:(?:^|[\s\pZ|])[^\s./@]*[\pL\pM\d][\pL\pM\d%\p{Pe}\p{Pf}"]|\p{Lo}\pM*)$`)
	plainFirstWord = lazy.NewRegexp(`^[\p{Ps}¿¡]?(?:\p{Lo}|\p{Lu}[\pL\pM'’-]*[,:;.!?]?(?:[\s\pZ]|$))`)
	// Nor does it within a name, such as "St.Mary's" or "ASP.NET", or a sum such as "CHF 1200.-".
	nameStart = lazy.NewRegexp(`(?:^|[\s(])(?:St|Mt|Ph|Mrs?|Ms|Dr|Prof)$`)
	nameEnd   = lazy.NewRegexp(`^(?:NET|COM|Ltd|LTD|Inc|KG)\b`)
	wholeSum  = lazy.NewRegexp(`(?:` + currencyCode + `|Fr\.|\p{Sc})\pZ?\d[\d'’,.]*$`)
	// longLastWord is too long for most abbreviations, and raisedNumber is a footnote's mark.
	longLastWord = lazy.NewRegexp(`(?:\p{Ll}{4}|\d{3})$`)
	raisedNumber = lazy.NewRegexp(`^\d{1,3}(?:,\d{1,2})*[\pZ]`)
)

// isEnd takes a stop with its closers, and the text around it.
func isEnd(before, stop, after string) bool {
	sign, words := firstRune(stop), strings.TrimLeftFunc(after, unicode.IsSpace)
	next := firstRune(words)
	switch {
	case unicode.Is(unicode.Ps, lastRune(before)): // words are left out
		return false
	case sign == '…':
		return words != "" && !unicode.IsLower(next)
	case unicode.IsDigit(lastRune(before)) && unicode.IsDigit(firstRune(after)):
		return false
	case sign >= utf8.RuneSelf:
		return true
	case words != after || after == "" || unicode.Is(unicode.Cf, lastRune(stop)):
		return !unicode.IsLower(next) && !unicode.IsDigit(next) || stop != "." || longLastWord.MatchString(before)
	case unicode.IsDigit(next):
		return stop != string(sign) && raisedNumber.MatchString(after)
	case unicode.In(next, unicode.Pd, unicode.Terminal_Punctuation) || next == '•' || next == '\\':
		return longLastWord.MatchString(before) && (!unicode.Is(unicode.Pd, next) || !wholeSum.MatchString(before) ||
			unicode.IsUpper(firstRune(strings.TrimLeft(after, "-–— "))))
	case stop == "." && isWithinName(before, after):
		return false
	}
	return plainLastWord.MatchString(before) && plainFirstWord.MatchString(after)
}

func isWithinName(before, after string) bool {
	return nameEnd.MatchString(after) || nameStart.MatchString(before) && !opensSentence(after)
}

// opensSentence reports whether a text begins with a word such as "The", which is no name.
func opensSentence(text string) bool {
	first, _, _ := strings.Cut(text, " ")
	return openers[first] || joiners[strings.ToLower(first)] && unicode.IsUpper(firstRune(first))
}
