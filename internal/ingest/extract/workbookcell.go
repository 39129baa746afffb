package extract

import (
	"cmp"
	"errors"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/xuri/excelize/v2"
)

// What a cell shows depends on its style, on the fonts of its runs, and on the rules of conditional formats. The library knows
// only some of the first. So each cell is also read here, and its text amended where the library's isn't what readers see.

// A cellFont is what a font says of a text besides its looks.
type cellFont struct {
	name, height string
	isStruck     bool
}

func (f *cellFont) read(property *element) {
	switch property.name() {
	case "name", "rFont":
		if symbolFont.MatchString(property.value()) {
			f.name = property.value()
		}
	case "vertAlign":
		f.height = strings.TrimPrefix(property.value(), "baseline")
	case "strike":
		f.isStruck = property.isOn()
	}
}

func (f cellFont) worded(text string, before rune) string {
	switch text = inFont(f.name, text); f.height {
	case "superscript":
		return raised(text, before)
	case "subscript":
		return lowered(text, before)
	}
	return text
}

type cellStyle struct {
	font        cellFont
	format      *numberFormat
	isLocalDate bool
}

var plainStyle = cellStyle{format: &numberFormat{}}

func readCellStyles(styles *element) (all []cellStyle) {
	fonts, codes, parsed := styles.child("fonts").children(), styles.child("numFmts").by("numFmtId"), map[string]*numberFormat{}
	for _, xf := range styles.child("cellXfs").children() {
		var s cellStyle
		if font, _ := strconv.Atoi(xf.attribute("fontId")); font >= 0 && font < len(fonts) {
			for _, property := range fonts[font].Children {
				s.font.read(property)
			}
		}
		id, _ := strconv.Atoi(xf.attribute("numFmtId")) // none is 0
		code := cmp.Or(codes[xf.attribute("numFmtId")].attribute("formatCode"), builtInFormats[id])
		if parsed[code] == nil {
			parsed[code] = parseFormat(code)
		}
		s.format, s.isLocalDate = parsed[code], code == "" && isLocalDate(id)
		all = append(all, s)
	}
	return all
}

// A richText is the runs of a string. One without a font of its own has the cell's.
type richText struct {
	runs []cellRun
	// hasFonts says that some run has one, and isPhonetic that the rest only tells how to pronounce the text.
	hasFonts, isPhonetic bool
}

type cellRun struct {
	text string
	font *cellFont
}

// escapedControl is how a workbook writes a character that XML can't have.
var escapedControl = regexp.MustCompile(`_x00[01][0-9A-Fa-f]_`)

// read takes any tag within the string.
func (t *richText) read(tag *element) {
	name := tag.name()
	if t.isPhonetic = t.isPhonetic || name == "rPh"; t.isPhonetic {
		return
	}
	if name == "r" || len(t.runs) == 0 {
		t.runs = append(t.runs, cellRun{})
	}
	switch run := &t.runs[len(t.runs)-1]; {
	case name == "t":
		run.text += tag.Text
	case name == "rPr":
		run.font, t.hasFonts = &cellFont{}, true
	case run.font != nil:
		run.font.read(tag)
	}
}

// shownIn returns the text under a cell's font. isOwn is false if the library and the layout have it right.
func (t *richText) shownIn(font cellFont) (text string, isOwn bool) {
	var all strings.Builder
	var hasStruck, hasPlain bool
	for _, run := range t.runs {
		f := *cmp.Or(run.font, &font)
		if strings.TrimSpace(run.text) != "" {
			hasStruck, hasPlain = hasStruck || f.isStruck, hasPlain || !f.isStruck
		}
		plain := escapedControl.ReplaceAllString(run.text, " ")
		worded := f.worded(plain, lastRune(all.String()))
		all.WriteString(worded)
		isOwn = isOwn || worded != plain
	}
	if hasStruck {
		return gap, hasPlain && font.isStruck // without that, the layout has it already
	}
	return all.String(), isOwn || font.isStruck
}

func lastRune(text string) rune {
	r, _ := utf8.DecodeLastRuneInString(text)
	return r
}

// An amendment is what a cell shows. It has either a text, or a font for the library's.
type amendment struct {
	text string
	font *cellFont
	// why says what a gap stands for.
	why string
}

const (
	struckCell      = "a cell with some struck text"
	conditionalCell = "a cell that a conditional format may hide or strike out"
	uncomputedCell  = "a formula without a stored result"
	unformattedCell = "a cell whose format can't be read"
)

// An openCell is the last that has been read.
type openCell struct {
	at         [2]int
	kind       string
	style      cellStyle
	value      string
	hasFormula bool
	inline     richText
	// runs counts those of inline, phonetic ones included.
	runs int
}

// endCell notes what the open cell shows, if that isn't what the library says.
func (l *sheetLayout) endCell() {
	c := l.cell
	if l.cell = (openCell{}); c.style.format == nil {
		return
	}
	if n, err := strconv.ParseFloat(strings.TrimSpace(c.value), 64); err == nil && (c.kind == "" || c.kind == "n") {
		l.figures = append(l.figures, figure{c.at, n})
	} else if c.kind == "d" { // a date, as text
		l.figures = append(l.figures, figure{c.at, math.MaxInt16})
	}
	if a, isAmended := l.amendmentOf(c); isAmended {
		l.amended[c.at] = a
	}
}

func (l *sheetLayout) amendmentOf(c openCell) (_ amendment, isAmended bool) {
	font, format, rich := c.style.font, c.style.format, &c.inline
	if c.kind == "s" {
		position, _ := strconv.Atoi(strings.TrimSpace(c.value)) // the library drops a cell without one
		rich = cmp.Or(l.richStrings[position], rich)
	}
	isText := slices.Contains([]string{"s", "inlineStr", "str", "b"}, c.kind)
	switch {
	case isText && format.hidesText():
		return amendment{text: format.ofText("")}, !font.isStruck
	case rich.hasFonts:
		text, isOwn := rich.shownIn(font)
		if text != gap {
			text = format.ofText(text)
		}
		return amendment{text: text, why: struckCell}, isOwn
	case font.isStruck:
		return amendment{}, false
	case c.hasFormula && c.value == "" && c.kind != "str" && len(rich.runs) == 0:
		return amendment{text: gap, why: uncomputedCell}, true
	case font != cellFont{}:
		return amendment{font: &font}, true
	case c.kind == "str":
		return amendment{text: format.ofText(c.value)}, format.text != nil
	}
	n, err := strconv.ParseFloat(c.value, 64)
	if err != nil || isText || c.kind == "e" {
		return amendment{}, false
	} else if c.style.isLocalDate {
		return amendment{text: l.numbers.write(n, localDateCode(n)), why: unformattedCell}, true
	}
	text, isOwn := l.numbers.ofNumber(n, format)
	return amendment{text: text, why: unformattedCell}, isOwn
}

// A conditionalRange is the last conditional format that has been read. No rule is worked out: a cell that one may hide becomes a gap.
type conditionalRange struct {
	// mayHide holds whatever a cell's value is. Whether one of the formats hides it, depends on that.
	isOpen, mayHide bool
	formats         []*numberFormat
	cells           string
}

// read takes a tag of a differential format or of a rule.
func (c *conditionalRange) read(tag *element) {
	switch tag.name() {
	case "strike":
		c.mayHide = c.mayHide || tag.isOn()
	case "numFmt":
		if code := tag.attribute("formatCode"); code != "" {
			if f := parseFormat(code); f.isPicky || f.hidesText() {
				c.formats = append(c.formats, f)
			}
		}
	case "iconSet", "dataBar":
		c.mayHide = c.mayHide || isFalse(tag.attribute("showValue"))
	default:
		for _, child := range tag.Children {
			c.read(child)
		}
	}
}

// A figure is a cell's number. It is kept for the conditional formats, which come after all cells.
type figure struct {
	at    [2]int
	value float64
}

// isHiddenBy reports whether one of some formats hides a cell's value.
func (l *sheetLayout) isHiddenBy(formats []*numberFormat, at [2]int) bool {
	for _, f := range l.figures { // few sheets need them by place
		l.figureAt[f.at] = f.value
	}
	l.figures = nil
	n, isNumber := l.figureAt[at]
	return slices.ContainsFunc(formats, func(f *numberFormat) bool { return isNumber && f.hides(n) || !isNumber && f.hidesText() })
}

// readConditional takes a tag within a conditional format. Newer ones have their own styles, and name their cells last.
func (l *sheetLayout) readConditional(tag *element) {
	c := &l.conditional
	switch tag.name() {
	case "cfRule":
		if style, err := strconv.Atoi(tag.attribute("dxfId")); err == nil && style >= 0 && style < len(l.ruleStyles) {
			c.read(l.ruleStyles[style])
		}
	case "sqref":
		c.cells = tag.Text
	default:
		c.read(tag)
	}
}

var cellName = regexp.MustCompile(`^\$?([A-Za-z]*)\$?(\d*)$`)

func (l *sheetLayout) endConditional() error {
	c := l.conditional
	if l.conditional = (conditionalRange{}); !c.mayHide && len(c.formats) == 0 {
		return nil
	}
	for cells := range strings.FieldsSeq(c.cells) {
		from, to, _ := strings.Cut(cells, ":")
		left, top, noStart := cornerOf(from, 1, 1)
		right, bottom, noEnd := cornerOf(cmp.Or(to, from), l.lastColumn, l.lastRow)
		right, bottom = min(right, l.lastColumn), min(bottom, l.lastRow)
		if err := errors.Join(noStart, noEnd, l.count(max(0, right-left+1)*max(0, bottom-top+1)*max(1, len(c.formats)))); err != nil {
			return err
		}
		for row := top; row <= bottom; row++ {
			for column := left; column <= right; column++ {
				if at := [2]int{row, column}; c.mayHide || l.isHiddenBy(c.formats, at) {
					l.mayHide[at] = true
				}
			}
		}
	}
	return nil
}

// cornerOf takes a cell's name, and what stands for a column or a row that it leaves out.
func cornerOf(name string, column, row int) (_, _ int, err error) {
	parts := cellName.FindStringSubmatch(name)
	if parts == nil {
		return 0, 0, errors.New("a conditional format names no cells")
	}
	if parts[1] != "" {
		column, err = excelize.ColumnNameToNumber(parts[1])
	}
	if parts[2] != "" && err == nil {
		row, err = strconv.Atoi(parts[2])
	}
	return column, row, err
}

// shownText takes the library's text of a cell. It returns "" for one that readers don't see, and for a gap what that stands for.
func (l *sheetLayout) shownText(row, column int, text string) (shown, why string) {
	at := [2]int{row, column}
	if l.hiddenRows[row] || l.hiddenColumns[column] || l.covered[at] {
		return "", ""
	}
	switch unshown, isMarked := l.unshown[at]; {
	case !isMarked || strings.TrimSpace(text) == "":
	case unshown == maybe:
		text, why = gap, struckCell
	default:
		text = ""
	}
	shown = text
	switch a, isAmended := l.amended[at]; {
	case !isAmended:
	case a.font != nil:
		shown = a.font.worded(text, 0)
	default:
		shown, why = a.text, a.why
	}
	if l.mayHide[at] && strings.TrimSpace(shown) != "" {
		shown, why = gap, conditionalCell
	}
	if shown = l.reading.either(strings.TrimSpace(text), strings.TrimSpace(shown)); shown != gap {
		why = ""
	}
	return shown, why
}
