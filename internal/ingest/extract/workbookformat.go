package extract

import (
	"cmp"
	"math"
	"regexp"
	"strconv"
	"strings"

	"github.com/xuri/excelize/v2"
)

// The library picks a format's section by the sign alone, leaves a formula's text unformatted, and rounds in binary.
// So the section is picked here, and the library only writes a number in that one.

// A numberFormat is the sections of a format's code.
type numberFormat struct {
	// numbers has up to three. text is nil if a text is shown as it is.
	numbers []formatSection
	text    *formatSection
	// isPicky says that more than the sign picks the section, or that one shows no number.
	isPicky bool
}

type formatSection struct {
	// code has no condition. signs is what is left of it without what it shows to the letter, which is in words.
	code, signs string
	// words is parted where a text goes.
	words []string
	// lead is what the words have before the first sign.
	lead string
	// relation is "" if there is no condition.
	relation string
	bound    float64
}

var (
	formatToken = regexp.MustCompile(`(?s)"[^"]*"?|[\\_*].|\[[^\]]*\]|(?i:general)|.`)
	condition   = regexp.MustCompile(`^\[\s*(<=|>=|<>|<|>|=)\s*([^\]]*?)\s*\]$`)
	elapsedTime = regexp.MustCompile(`(?i)^\[(?:h+|m+|s+)\]$`)
	// plainNumber matches the signs of a section that shows a rounded number. Its groups are the decimals and the commas that divide it.
	plainNumber = regexp.MustCompile(`^%?[0#?,]*?(?:\.([0#?]*))?(,*)%?$`)
)

func parseFormat(code string) *numberFormat {
	sections := []formatSection{{words: []string{""}}}
	for _, token := range formatToken.FindAllString(code, -1) {
		if token == ";" {
			sections = append(sections, formatSection{words: []string{""}})
		} else {
			sections[len(sections)-1].add(token)
		}
	}
	f := &numberFormat{numbers: sections}
	if last := len(sections) - 1; last >= 3 || len(sections[last].words) > 1 {
		f.numbers, f.text = sections[:min(last, 3)], &sections[min(last, 3)]
	}
	for _, s := range f.numbers {
		f.isPicky = f.isPicky || s.relation != "" || s.signs == "" && code != ""
	}
	return f
}

func (s *formatSection) add(token string) {
	last := &s.words[len(s.words)-1]
	if parts := condition.FindStringSubmatch(token); parts != nil {
		s.relation = parts[1]
		s.bound, _ = strconv.ParseFloat(parts[2], 64) // what is no number is 0
		return
	}
	switch s.code += token; {
	case token == "@":
		s.words = append(s.words, "")
	case token[0] == '"':
		*last += strings.Trim(token, `"`)
	case token[0] == '\\':
		*last += token[1:]
	case token[0] == '_', token[0] == '*':
		*last += " "
	case strings.HasPrefix(token, "[$"):
		sign, _, _ := strings.Cut(token[len("[$"):len(token)-1], "-")
		*last += sign
	case token[0] == '[' && !elapsedTime.MatchString(token):
	case token == "?" && strings.HasSuffix(*last, "-") && s.signs == "": // it only pads the dash that accountants write for 0
	case len(token) > 1 && token[0] < 0x80, strings.ContainsAny(token, "0#?%yYmMdDhHsSeE"), s.signs != "" && strings.ContainsAny(token, ",/"), token == ".":
		if s.signs == "" {
			s.lead = *last
		}
		s.signs += token
	default:
		*last += token
	}
}

// hides reports whether a number isn't shown as itself. A dash is how accountants write 0.
func (f *numberFormat) hides(n float64) bool {
	if len(f.numbers) == 0 {
		return false
	}
	s, _ := f.sectionFor(n)
	return s == nil || s.signs == "" && (n != 0 || strings.TrimSpace(s.words[0]) != "-")
}

func (f *numberFormat) hidesText() bool { return f.text != nil && len(f.text.words) == 1 }

// ofText returns a text as the format shows it.
func (f *numberFormat) ofText(text string) string {
	if f.text == nil {
		return text
	}
	return strings.Join(f.text.words, text)
}

func (s formatSection) admits(n float64) bool {
	switch order := cmp.Compare(n, s.bound); {
	case order < 0:
		return strings.Contains(s.relation, "<")
	case order > 0:
		return strings.Contains(s.relation, ">")
	}
	return strings.Contains(s.relation, "=")
}

// sectionFor returns nil if none takes a number. One that takes only negative numbers writes their sign itself.
func (f *numberFormat) sectionFor(n float64) (_ *formatSection, hasOwnSign bool) {
	for i, s := range f.numbers {
		switch {
		case s.relation != "":
		case i == 0 && len(f.numbers) == 2 && f.numbers[1].relation == "":
			s.relation = ">="
		case i == 0 && len(f.numbers) > 1:
			s.relation = ">"
		case i == 1 && (len(f.numbers) == 3 || f.numbers[0].relation == ""):
			s.relation = "<"
		default:
			return &f.numbers[i], false
		}
		if s.admits(n) {
			return &f.numbers[i], s.bound <= 0 && !strings.Contains(s.relation, ">")
		}
	}
	return nil, false
}

// isHalfway reports whether a number lies just between two that a section can show.
func (s formatSection) isHalfway(n float64) bool {
	const exactDigits, mostDigits = 15, 12
	digits, exponent, _ := strings.Cut(strconv.FormatFloat(math.Abs(n), 'e', exactDigits-1, 64), "e")
	if digits = strings.TrimRight(strings.Replace(digits, ".", "", 1), "0"); !strings.HasSuffix(digits, "5") || len(digits) > mostDigits {
		return false
	}
	parts := plainNumber.FindStringSubmatch(s.signs)
	power, _ := strconv.Atoi(exponent) // it has just been written
	return parts != nil && len(digits)-1-power == len(parts[1])+2*strings.Count(s.signs, "%")-3*len(parts[2])+1
}

// builtInFormats has the codes of those that may round or show a dash. The library knows the others.
var builtInFormats = map[int]string{
	1: "0", 2: "0.00", 3: "#,##0", 4: "#,##0.00", 9: "0%", 10: "0.00%",
	37: "#,##0 ;(#,##0)", 38: "#,##0 ;(#,##0)", 39: "#,##0.00 ;(#,##0.00)", 40: "#,##0.00 ;(#,##0.00)",
	41: `_(* #,##0_);_(* \(#,##0\);_(* "-"_);_(@_)`, 42: `_("$"* #,##0_);_("$"* \(#,##0\);_("$"* "-"_);_(@_)`,
	43: `_(* #,##0.00_);_(* \(#,##0.00\);_(* "-"??_);_(@_)`, 44: `_("$"* #,##0.00_);_("$"* \(#,##0.00\);_("$"* "-"??_);_(@_)`,
}

// isLocalDate reports whether a built-in format is one of East Asia's or Thailand's dates and times. Which, depends on the reader's country.
func isLocalDate(id int) bool {
	return 27 <= id && id <= 36 || 50 <= id && id <= 58 || 71 <= id && id <= 81
}

// localDateCode shows as much as a value has.
func localDateCode(n float64) string {
	switch {
	case n < 1:
		return "h:mm:ss"
	case n == math.Floor(n):
		return "yyyy-mm-dd"
	}
	return "yyyy-mm-dd hh:mm"
}

// A numberWriter has the library write numbers, in the one cell of a workbook of its own.
type numberWriter struct {
	is1904 bool
	book   *excelize.File
	styles map[string]int
}

// write returns a gap if it fails.
func (w *numberWriter) write(n float64, code string) string {
	const sheet, at, mostStyles = "Sheet1", "A1", 1000
	var err error
	if w.book == nil {
		w.book, w.styles = excelize.NewFile(), map[string]int{}
		err = w.book.SetWorkbookProps(&excelize.WorkbookPropsOptions{Date1904: &w.is1904})
	}
	style, isKnown := w.styles[code]
	if !isKnown && len(w.styles) < mostStyles {
		if style, err = w.book.NewStyle(&excelize.Style{CustomNumFmt: &code}); err == nil {
			w.styles[code], isKnown = style, true
		}
	}
	if !isKnown || cmp.Or(err, w.book.SetCellFloat(sheet, at, n, -1, 64), w.book.SetCellStyle(sheet, at, at, style)) != nil {
		return gap
	}
	text, err := w.book.GetCellValue(sheet, at)
	if err != nil {
		return gap
	}
	return text
}

// ofNumber returns a number as a format shows it, unless the library is sure to.
func (w *numberWriter) ofNumber(n float64, f *numberFormat) (text string, isOwn bool) {
	if len(f.numbers) == 0 {
		return "", false
	}
	s, hasOwnSign := f.sectionFor(n)
	if s == nil {
		return gap, true
	} else if s.signs == "" && f.isPicky {
		return strings.Join(s.words, ""), true
	}
	if words := strings.Join(s.words, ""); strings.EqualFold(s.signs, "General") { // the library drops the words around it
		sign := ""
		if n < 0 && (!hasOwnSign || strings.TrimSpace(words) == "") {
			sign = "-"
		}
		if words == "" && !f.isPicky {
			return "", false
		} else if text = w.write(math.Abs(n), "General"); text == gap {
			return gap, true
		}
		return sign + strings.TrimLeft(s.lead, " ") + text + strings.TrimPrefix(words, s.lead), true
	}
	isHalfway := s.isHalfway(n)
	if !isHalfway && !f.isPicky && (n != 0 || len(f.numbers) < 3) {
		return "", false
	}
	if hasOwnSign {
		n = math.Abs(n)
	}
	if isHalfway {
		n *= 1 + 1e-13
	}
	return w.write(n, s.code), true
}
