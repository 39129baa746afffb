package extract

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/xuri/excelize/v2"
)

// The library gives a row's values without their styles, and passes over damaged XML. So each sheet is first read here,
// for what the format marks as hidden.

// mostCells bounds the cells of a workbook, empty ones to the left of others included.
const mostCells = 20_000_000

// mergedCost is how many cells a merged one counts for, since it takes more memory.
const mergedCost = 4

var errTooManyCells = fmt.Errorf("it has more than %d million cells", mostCells/1_000_000)

// mostRunsInCell bounds the tree that the library makes of one cell. Excel's cells have up to 32,767 letters.
const mostRunsInCell = 100_000

// treePart matches the parts of which the library makes trees. It finds some by their names, whatever refers to them.
var treePart = regexp.MustCompile(`(?i)sharedstrings|calcchain|styles|theme|workbook|content_types|\.rels$`)

// checkTrees bounds those. A tag of five bytes takes 250 in memory, so a file of 160 KB took 5 GB.
func checkTrees(f *wordFile) error {
	var tags tagCounter
	for _, part := range f.zip.File {
		if !treePart.MatchString(part.Name) {
			continue
		}
		if file, err := part.Open(); err == nil { // whoever reads a damaged part says so
			_, _ = io.Copy(&tags, file)
			_ = file.Close()
		}
	}
	if tags > mostTags {
		return fmt.Errorf("its strings, styles and formulas have more than %d million tags", mostTags/1_000_000)
	}
	return nil
}

type tagCounter int

func (c *tagCounter) Write(xml []byte) (int, error) {
	*c += tagCounter(bytes.Count(xml, []byte("<")))
	return len(xml), nil
}

// cellMarks is what a workbook's styles and strings say of its cells, by their positions.
type cellMarks struct {
	reading       *Reading
	hidingStyles  map[int]bool
	struckStrings map[int]bool
	styles        []cellStyle
	// ruleStyles are those that conditional formats name.
	ruleStyles []*element
	// richStrings has those with fonts of their own.
	richStrings map[int]*richText
	numbers     numberWriter
	cells       int
}

func (r *Reading) readCellMarks(f *wordFile, parts map[string]string) *cellMarks {
	styles := f.part(parts["styles"])
	m := &cellMarks{
		reading: r, hidingStyles: map[int]bool{}, struckStrings: map[int]bool{}, richStrings: map[int]*richText{},
		styles: readCellStyles(styles), ruleStyles: styles.child("dxfs").children(),
	}
	formats := styles.child("numFmts").by("numFmtId")
	for i, style := range styles.child("cellXfs").children() {
		code := formats[style.attribute("numFmtId")].attribute("formatCode")
		showsNothing := strings.Count(code, ";") >= 3 && strings.Trim(code, `; "`) == ""
		m.hidingStyles[i] = showsNothing || m.styles[i].font.isStruck
	}
	if name := parts["sharedStrings"]; name != "" && f.err == nil {
		position, text := -1, &richText{}
		f.err = f.eachTag(name, func(tag *element) error {
			if tag.name() == "si" {
				position, text = position+1, &richText{}
			} else if text.read(tag); text.hasFonts {
				m.richStrings[position] = text
			}
			if tag.name() == "strike" && tag.isOn() {
				m.struckStrings[position] = true
			}
			return nil
		})
	}
	return m
}

// textTags are those that eachTag gives with their text.
var textTags = map[string]bool{"t": true, "v": true, "sqref": true}

// eachTag streams a part's tags, as elements without children.
func (f *wordFile) eachTag(name string, visit func(*element) error) error {
	name, _ = f.spelling(name)
	file, err := f.zip.Open(name)
	if err != nil {
		return fmt.Errorf("it lacks its part %s", name)
	}
	defer file.Close()
	const deepest = 100
	var tag element
	var text []byte
	for tags, depth, takesText := xml.NewDecoder(file), 0, false; ; {
		token, err := tags.Token()
		switch token := token.(type) {
		case xml.StartElement:
			tag, text, takesText = element{XMLName: token.Name, Attributes: token.Attr}, text[:0], textTags[token.Name.Local]
			if depth++; depth > deepest {
				err = errors.New("its tags nest too deep")
			} else if !takesText {
				err = visit(&tag)
			}
		case xml.CharData:
			if takesText {
				text = append(text, token...)
			}
		case xml.EndElement:
			if depth--; takesText {
				tag.Text, takesText = string(text), false
				err = visit(&tag)
			}
		}
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case errors.Is(err, errTooManyCells):
			return err
		case err != nil:
			return fmt.Errorf("its part %s is damaged: %w", name, err)
		}
	}
}

// A sheetLayout counts rows and columns from 1.
type sheetLayout struct {
	*cellMarks
	hiddenRows, hiddenColumns map[int]bool
	// unshown has the cells whose style hides them, or that have struck text. covered has those that are merged into another,
	// and mayHide those under a conditional format that may hide them.
	unshown          map[[2]int]truth
	covered, mayHide map[[2]int]bool
	amended          map[[2]int]amendment
	figures          []figure
	figureAt         map[[2]int]float64

	lastRow, lastColumn, drawings int
	// column is the last that has been read in its row.
	column      int
	cell        openCell
	conditional conditionalRange
}

func (m *cellMarks) readLayout(f *wordFile, name string) (*sheetLayout, error) {
	l := &sheetLayout{
		cellMarks: m, hiddenRows: map[int]bool{}, hiddenColumns: map[int]bool{}, unshown: map[[2]int]truth{},
		covered: map[[2]int]bool{}, mayHide: map[[2]int]bool{}, amended: map[[2]int]amendment{}, figureAt: map[[2]int]float64{},
	}
	if err := f.eachTag(name, l.readTag); err != nil {
		return nil, err
	}
	l.endCell()
	return l, l.endConditional()
}

func (l *sheetLayout) readTag(tag *element) (err error) {
	switch name := tag.name(); {
	case name == "col":
		return l.readColumns(tag)
	case name == "row":
		return l.readRow(tag)
	case name == "c":
		return l.readCell(tag)
	case name == "mergeCell":
		return l.readMerge(tag.attribute("ref"))
	case name == "drawing":
		l.drawings++
	case name == "conditionalFormatting", name == "dataValidations", name == "ext":
		l.endCell()
		err = l.endConditional()
		l.conditional = conditionalRange{isOpen: name == "conditionalFormatting", cells: tag.attribute("sqref")}
	case l.conditional.isOpen:
		l.readConditional(tag)
	case l.cell.style.format != nil:
		return l.readWithinCell(tag)
	}
	return err
}

func (l *sheetLayout) readWithinCell(tag *element) error {
	switch c := &l.cell; tag.name() {
	case "f":
		c.hasFormula = true
	case "v":
		c.value = tag.Text
		position, err := strconv.Atoi(strings.TrimSpace(tag.Text))
		l.markStruck(c.kind == "s" && err == nil && l.struckStrings[position])
	case "r", "rPh", "t", "rPr", "rFont", "vertAlign", "strike":
		l.markStruck(tag.name() == "strike" && tag.isOn())
		if tag.name() == "r" || tag.name() == "rPh" {
			c.runs++
		}
		if c.runs > mostRunsInCell {
			return errors.New("a cell has too many runs of text")
		}
		c.inline.read(tag)
	}
	return nil
}

func (m *cellMarks) count(cells int) error {
	if m.cells += cells; m.cells > mostCells {
		return errTooManyCells
	}
	return nil
}

// isCollapsed takes a row or some columns, and the attribute that has their size.
func isCollapsed(tag *element, size string) bool {
	n, err := strconv.ParseFloat(tag.attribute(size), 64)
	return isTrue(tag.attribute("hidden")) || err == nil && n <= 0
}

func (l *sheetLayout) readColumns(tag *element) error {
	if !isCollapsed(tag, "width") {
		return nil
	}
	first, noFirst := strconv.Atoi(tag.attribute("min"))
	last, noLast := strconv.Atoi(tag.attribute("max"))
	first, last = max(first, 1), min(last, excelize.MaxColumns)
	for column := first; column <= last; column++ {
		l.hiddenColumns[column] = true
	}
	return errors.Join(noFirst, noLast, l.count(max(0, last-first)))
}

func (l *sheetLayout) readRow(tag *element) (err error) {
	number := l.lastRow + 1
	if given := tag.attribute("r"); given != "" {
		number, err = strconv.Atoi(given)
	}
	if err != nil || number <= l.lastRow || number > excelize.TotalRows {
		return errors.New("its rows are out of order")
	}
	if isCollapsed(tag, "ht") {
		l.hiddenRows[number] = true
	}
	passed := number - l.lastRow
	l.lastRow, l.column = number, 0
	return l.count(1 + passed/100) // an absent row costs next to nothing
}

func (l *sheetLayout) readCell(tag *element) (err error) {
	column, row := l.column+1, l.lastRow
	if name := tag.attribute("r"); name != "" {
		column, row, err = excelize.CellNameToCoordinates(name)
	}
	if err != nil || column <= l.column || row != l.lastRow {
		return errors.New("its cells are out of order")
	}
	style, err := strconv.Atoi(tag.attribute("s"))
	if err != nil && slices.ContainsFunc(tag.Attributes, func(a xml.Attr) bool { return a.Name.Local == "s" }) {
		return errors.New("a cell's style is malformed; open the workbook and save it again") // the library would drop the cell
	}
	if l.hidingStyles[style] {
		l.unshown[[2]int{row, column}] = no
	}
	passed := column - l.column
	l.endCell()
	l.column, l.lastColumn = column, max(l.lastColumn, column)
	l.cell = openCell{at: [2]int{row, column}, kind: tag.attribute("t"), style: plainStyle}
	if style >= 0 && style < len(l.styles) {
		l.cell.style = l.styles[style]
	}
	return l.count(passed)
}

// markStruck is for the last cell that has been read.
func (l *sheetLayout) markStruck(isStruck bool) {
	at := [2]int{l.lastRow, l.column}
	if _, isMarked := l.unshown[at]; isStruck && !isMarked {
		l.unshown[at] = maybe
	}
}

// readMerge hides all but the first of some cells. They may keep the values that they had.
func (l *sheetLayout) readMerge(cells string) error {
	from, to, isRange := strings.Cut(cells, ":")
	if !isRange {
		return nil
	}
	left, top, noStart := excelize.CellNameToCoordinates(from)
	right, bottom, noEnd := excelize.CellNameToCoordinates(to)
	bottom = min(bottom, l.lastRow)
	if err := errors.Join(noStart, noEnd, l.count(mergedCost*max(0, right-left+1)*max(0, bottom-top+1))); err != nil {
		return err
	}
	for row := top; row <= bottom; row++ {
		for column := left; column <= right; column++ {
			if row != top || column != left {
				l.covered[[2]int{row, column}] = true
			}
		}
	}
	return nil
}
