package extract

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/net/html/charset"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
)

// codePages has the labels of those that aren't called windows-N.
var codePages = map[uint32]string{
	932: "shift_jis", 936: "gbk", 949: "euc-kr", 950: "big5", 20127: "us-ascii", 20866: "koi8-r", 21866: "koi8-u",
	50220: "iso-2022-jp", 51932: "euc-jp", 51949: "euc-kr", 54936: "gb18030", 65001: "utf-8",
}

// encodingOf returns nil for a code page that is unknown.
func encodingOf(page uint32) encoding.Encoding {
	label := cmp.Or(codePages[page], fmt.Sprint("windows-", page))
	if page > 28590 && page <= 28605 {
		label = fmt.Sprint("iso-8859-", page-28590)
	}
	found, _ := charset.Lookup(label)
	return found
}

// An Outlook file without Unicode has its strings in one of Windows' own code pages, whichever the message travelled in.
// windowsPages has, for each but the Western one, the languages that use it and the other code pages of their script.
var windowsPages = []struct {
	page            uint32
	locales, others []uint32
}{
	{950, []uint32{0x0404, 0x0c04, 0x1404}, nil},
	{936, []uint32{0x04}, []uint32{52936, 54936}},
	{932, []uint32{0x11}, []uint32{50220, 50221, 50222, 51932}},
	{949, []uint32{0x12}, []uint32{50225, 51949}},
	{874, []uint32{0x1e}, nil},
	{1251, []uint32{0x02, 0x19, 0x22, 0x23, 0x2f, 0x3f, 0x40, 0x44, 0x50, 0x0c1a, 0x1c1a, 0x201a, 0x281a, 0x301a}, []uint32{866, 20866, 21866, 28595}},
	{1250, []uint32{0x05, 0x0e, 0x15, 0x18, 0x1a, 0x1b, 0x1c, 0x24}, []uint32{28592}},
	{1253, []uint32{0x08}, []uint32{28597}},
	{1254, []uint32{0x1f, 0x2c}, []uint32{28599}},
	{1255, []uint32{0x0d}, []uint32{28598, 38598}},
	{1256, []uint32{0x01, 0x20, 0x29}, []uint32{28596}},
	{1257, []uint32{0x25, 0x26, 0x27}, []uint32{28594, 28603}},
	{1258, []uint32{0x2a}, nil},
}

// likelyCodePage is for a message that doesn't name that of its strings.
func (s *storage) likelyCodePage() encoding.Encoding {
	const languageBits, utf8Page = 0x3ff, 65001
	locale, travelled := s.number(propLocale), s.number(propBodyCodePage)
	for _, w := range windowsPages {
		if slices.Contains(w.locales, locale) || slices.Contains(w.locales, locale&languageBits) {
			return encodingOf(w.page)
		}
	}
	for _, w := range windowsPages {
		if travelled == w.page || slices.Contains(w.others, travelled) {
			return encodingOf(w.page)
		}
	}
	if travelled == utf8Page && !s.hasStrings(func(text []byte) bool { return !utf8.Valid(text) }) {
		return encodingOf(utf8Page)
	}
	return charmap.Windows1252
}

// hasStrings reports whether any string without Unicode passes a test, in a message or in what belongs to it.
func (s *storage) hasStrings(test func([]byte) bool) bool {
	for name, text := range s.streams {
		if strings.HasSuffix(name, fmt.Sprintf("%04X", typeNarrow)) && test(text) {
			return true
		}
	}
	for _, below := range s.storages {
		if below.hasStrings(test) {
			return true
		}
	}
	return false
}
