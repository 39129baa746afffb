package extract

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"regexp"
	"strconv"
	"unicode/utf16"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
)

// Outlook mostly saves a message's HTML inside RTF (MS-OXRTFEX), which it compresses (MS-OXRTFCP).

// rtfDictionary is what the format's window begins with.
const rtfDictionary = `{\rtf1\ansi\mac\deff0\deftab720{\fonttbl;}{\f0\fnil \froman \fswiss \fmodern \fscript \fdecor MS Sans SerifSymbolArialTimes New RomanCourier` +
	`{\colortbl\red0\green0\blue0` + "\r\n" + `\par \pard\plain\f0\fs20\b\i\u\tab\tx`

var (
	errRTF       = errors.New("its body is damaged")
	rtfHidesText = regexp.MustCompile(`\\(v|strike|striked|deleted)1?[^a-z0-9]`)
	rtfControl   = regexp.MustCompile(`^\\(?:([a-zA-Z]{1,32})(-?\d{1,10})? ?|'([0-9a-fA-F]{2})|([^a-zA-Z]))`)
)

func unpackRTF(packed []byte) ([]byte, error) {
	const header = 16
	if len(packed) < header {
		return nil, errRTF
	}
	size, method, rest := int(binary.LittleEndian.Uint32(packed[4:])), string(packed[8:12]), packed[header:]
	switch {
	case method == "MELA":
		return rest, nil
	case method != "LZFu":
		return nil, errRTF
	case size > maxText:
		return nil, errTooLarge
	}
	var window [4096]byte
	var text []byte
	end := copy(window[:], rtfDictionary)
	put := func(b byte) { text, window[end], end = append(text, b), b, (end+1)%len(window) }
	for len(rest) > 0 && len(text) <= size {
		references := rest[0]
		rest = rest[1:]
		for bit := 0; bit < 8 && len(rest) > 0; bit++ {
			if references>>bit&1 == 0 {
				put(rest[0])
				rest = rest[1:]
				continue
			}
			if len(rest) < 2 {
				return nil, errRTF
			}
			start, length := int(binary.BigEndian.Uint16(rest)>>4), int(rest[1]&0xf)+2
			if start == end {
				return text, nil
			}
			for i := range length {
				put(window[(start+i)%len(window)])
			}
			rest = rest[2:]
		}
	}
	if len(text) != size {
		return nil, errRTF
	}
	return text, nil
}

// rtfGroup is the state that a brace saves.
type rtfGroup struct {
	// isSkipped is for a table or another destination, and isOnlyRTF for what stands in for the HTML.
	isSkipped, isOnlyRTF bool
	// standIns is how many characters follow each \u, for readers that don't know it.
	standIns int
	font     int
}

// An rtfPage collects the HTML. Bytes wait in narrow until they are decoded, since a letter may have several.
type rtfPage struct {
	rtfGroup
	codePage encoding.Encoding
	// fontPages has the fonts with a code page of their own, and narrowPage is that of narrow.
	fontPages  map[int]encoding.Encoding
	narrowPage encoding.Encoding
	units      []uint16
	narrow     []byte
	toSkip     int
}

var rtfSigns = map[string]rune{
	"par": '\n', "line": '\n', "tab": '\t', "lquote": '‘', "rquote": '’', "ldblquote": '“', "rdblquote": '”',
	"bullet": '•', "endash": '–', "emdash": '—', "~": '\u00a0', "_": '-',
}

// rtfCharsets has the code pages of fonts' character sets.
var rtfCharsets = map[int]uint32{
	128: 932, 129: 949, 134: 936, 136: 950, 161: 1253, 162: 1254, 163: 1258, 177: 1255, 178: 1256, 186: 1257, 204: 1251, 222: 874, 238: 1250,
}

// htmlInRTF returns the page as UTF-8, if the RTF was made from one.
func htmlInRTF(rtf []byte) (page []byte, isPage bool) {
	if !bytes.Contains(rtf[:min(len(rtf), 256)], []byte(`\fromhtml1`)) {
		return nil, false
	}
	p := &rtfPage{codePage: charmap.Windows1252, narrowPage: encoding.Nop, fontPages: map[int]encoding.Encoding{}, rtfGroup: rtfGroup{standIns: 1}}
	var outer []rtfGroup
	for len(rtf) > 0 {
		length := 1
		switch b := rtf[0]; {
		case b == '{':
			outer = append(outer, p.rtfGroup)
		case b == '}' && len(outer) > 0:
			p.rtfGroup, outer = outer[len(outer)-1], outer[:len(outer)-1]
		case b == '\\':
			if control := rtfControl.FindSubmatch(rtf[:min(len(rtf), 48)]); control != nil {
				length = len(control[0])
				p.obey(control, rtf[length:])
			}
		case b != '\r' && b != '\n' && b != 0:
			p.putByte(b)
		}
		rtf = rtf[length:]
	}
	p.decode()
	return []byte(string(utf16.Decode(p.units))), true
}

// obey takes a match of rtfControl, and what follows it.
func (p *rtfPage) obey(control [][]byte, rest []byte) {
	word := string(control[1]) + string(control[4])
	number, _ := strconv.Atoi(string(control[2]))
	switch word {
	case "":
		b, _ := hex.DecodeString(string(control[3]))
		p.putByte(b[0])
	case `\`, "{", "}":
		p.putByte(word[0])
	case "*":
		p.isSkipped = p.isSkipped || !bytes.HasPrefix(rest, []byte(`\htmltag`))
	case "htmltag":
		p.isOnlyRTF = false
	case "fonttbl", "colortbl", "stylesheet", "info", "pict", "pntext":
		p.isSkipped = true
	case "htmlrtf":
		p.isOnlyRTF = string(control[2]) != "0"
	case "ansicpg":
		p.codePage = cmp.Or(encodingOf(uint32(number)), p.codePage)
	case "f", "deff":
		p.font = number
	case "fcharset":
		p.fontPages[p.font] = encodingOf(rtfCharsets[number])
	case "uc":
		p.standIns = number
	case "u":
		p.putUnit(uint16(number))
		p.toSkip = p.standIns
	default:
		if sign, ok := rtfSigns[word]; ok {
			p.putUnit(uint16(sign))
		}
	}
}

func (p *rtfPage) putByte(b byte) {
	if p.toSkip > 0 {
		p.toSkip--
	} else if !p.isSkipped && !p.isOnlyRTF {
		if page := cmp.Or(p.fontPages[p.font], p.codePage); page != p.narrowPage {
			p.decode()
			p.narrowPage = page
		}
		p.narrow = append(p.narrow, b)
	}
}

func (p *rtfPage) putUnit(unit uint16) {
	if !p.isSkipped && !p.isOnlyRTF {
		p.decode()
		p.units = append(p.units, unit)
	}
}

func (p *rtfPage) decode() {
	text, _ := p.narrowPage.NewDecoder().Bytes(p.narrow) // what doesn't fit becomes U+FFFD
	p.units, p.narrow = append(p.units, utf16.Encode(bytes.Runes(text))...), p.narrow[:0]
}
