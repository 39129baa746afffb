package extract

import (
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"
)

// These are the characters of the font Symbol, from the codes 0x20 and 0xA1 on.
var (
	symbolLow  = []rune(" !∀#∃%&∋()∗+,−./0123456789:;<=>?≅ΑΒΧΔΕΦΓΗΙϑΚΛΜΝΟΠΘΡΣΤΥςΩΞΨΖ[∴]⊥_\ufffdαβχδεφγηιϕκλμνοπθρστυϖωξψζ{|}∼")
	symbolHigh = []rune("ϒ′≤⁄∞ƒ♣♦♥♠↔←↑→↓°±″≥×∝∂•÷≠≡≈…\ufffd\ufffd↵ℵℑℜ℘⊗⊕∅∩∪⊃⊇⊄⊂⊆∈∉∠∇®©™∏√⋅¬∧∨⇔⇐⇑⇒⇓")
)

// wingdings has that font's ticks, boxes, arrows and bullets.
var wingdings = map[rune]rune{
	0x20: ' ', 0x6c: '●', 0x6e: '■', 0x6f: '☐', 0x70: '☐', 0x71: '❑', 0x72: '❒', 0x75: '◆', 0x76: '❖', 0x77: '⬥',
	0x78: '☒', 0x9f: '•', 0xa1: '○', 0xa7: '▪', 0xa8: '☐', 0xd8: '➢', 0xdf: '←', 0xe0: '→', 0xe8: '➔',
	0xfb: '✗', 0xfc: '✓', 0xfd: '☒', 0xfe: '☑',
}

// Symbol fonts have their characters both at the codes of others, and again from privateSymbols on.
const privateSymbols = 0xf000

var symbolFont = regexp.MustCompile(`(?i)^(symbol(mt)?|mt extra|marlett|.*(wingdings|webdings|dingbats|monotype sorts).*)$`)

// inFont returns text as a font shows it. What isn't known becomes U+FFFD, which the builder leaves out.
func inFont(font, text string) string {
	if !symbolFont.MatchString(font) {
		return text
	}
	font = strings.ToLower(font)
	return strings.Map(func(r rune) rune {
		if r&^0xff == privateSymbols {
			r -= privateSymbols
		}
		switch isSymbol := strings.HasPrefix(font, "symbol"); {
		case r > 0xff || r <= ' ':
			return r
		case isSymbol && r <= 0x7e:
			return symbolLow[r-0x20]
		case isSymbol && 0xa1 <= r && r <= 0xdf:
			return symbolHigh[r-0xa1]
		case (font == "wingdings" || font == "wingdings-regular") && wingdings[r] != 0:
			return wingdings[r]
		}
		return utf8.RuneError
	}, text)
}

// tickBox returns a form's box or radio button.
func tickBox(isTicked bool) string {
	if isTicked {
		return "☒"
	}
	return "☐"
}

var (
	raisedDigits  = strings.NewReplacer(strings.Fields("0 ⁰ 1 ¹ 2 ² 3 ³ 4 ⁴ 5 ⁵ 6 ⁶ 7 ⁷ 8 ⁸ 9 ⁹")...)
	loweredDigits = strings.NewReplacer(strings.Fields("0 ₀ 1 ₁ 2 ₂ 3 ₃ 4 ₄ 5 ₅ 6 ₆ 7 ₇ 8 ₈ 9 ₉")...)
	raisedSigns   = strings.NewReplacer(strings.Fields("- ⁻ − ⁻ – ⁻ + ⁺")...)
)

// raised keeps the mark of a footnote, or an exponent, apart from the character before it.
func raised(text string, before rune) string {
	switch {
	case !strings.ContainsFunc(text, unicode.IsLetter):
		return raisedSigns.Replace(raisedDigits.Replace(text))
	case unicode.IsDigit(before) && !ordinalEnding.MatchString(text):
		return "^" + text
	}
	return raisedDigits.Replace(text)
}

var ordinalEnding = regexp.MustCompile(`(?i)^(st|nd|rd|th|e|er|re|ème)\b`)

// lowered keeps a subscript apart from a number. After a letter it stays as people type it, as in CO2.
func lowered(text string, before rune) string {
	if unicode.IsDigit(before) {
		return loweredDigits.Replace(text)
	}
	return text
}

var oneTerm = regexp.MustCompile(`^([\d.,]+|\pL+)$`)

// term puts brackets around a part of a formula that needs them on one line.
func term(text string) string {
	if oneTerm.MatchString(text) {
		return text
	}
	return "(" + text + ")"
}

// writeTerms writes a fraction, a power or a subscript, apart from the numbers before and after it.
func (b *builder) writeTerms(first, sign, second string) {
	if isAlphanumeric(b.lastLetter()) {
		b.write(" ")
	}
	b.write(term(first) + sign + term(second))
	b.endsTerm = true
}
