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

// cellMarks is what a workbook's styles and strings hide, by their positions.
type cellMarks struct {
	hidingStyles  map[int]bool
	struckStrings map[int]bool
	cells         int
}

func readCellMarks(f *wordFile, parts map[string]string) *cellMarks {
	m, styles := &cellMarks{hidingStyles: map[int]bool{}, struckStrings: map[int]bool{}}, f.part(parts["styles"])
	fonts, formats := styles.child("fonts").children(), styles.child("numFmts").by("numFmtId")
	for i, style := range styles.child("cellXfs").children() {
		font, _ := strconv.Atoi(style.attribute("fontId"))
		code := formats[style.attribute("numFmtId")].attribute("formatCode")
		showsNothing := strings.Count(code, ";") >= 3 && strings.Trim(code, `; "`) == ""
		m.hidingStyles[i] = showsNothing || font >= 0 && font < len(fonts) && fonts[font].child("strike").isOn()
	}
	if name := parts["sharedStrings"]; name != "" && f.err == nil {
		position := -1
		f.err = f.eachTag(name, func(tag *element, _ *xml.Decoder) error {
			if tag.name() == "si" {
				position++
			} else if tag.name() == "strike" && tag.isOn() {
				m.struckStrings[position] = true
			}
			return nil
		})
	}
	return m
}

// eachTag streams a part's start tags, as elements without children. The decoder stands just after the tag.
func (f *wordFile) eachTag(name string, visit func(*element, *xml.Decoder) error) error {
	name, _ = f.spelling(name)
	file, err := f.zip.Open(name)
	if err != nil {
		return fmt.Errorf("it lacks its part %s", name)
	}
	defer file.Close()
	const deepest = 100
	var tag element
	for tags, depth := xml.NewDecoder(file), 0; ; {
		token, err := tags.Token()
		switch token := token.(type) {
		case xml.StartElement:
			tag.XMLName, tag.Attributes = token.Name, token.Attr
			if depth++; depth > deepest {
				err = errors.New("its tags nest too deep")
			} else {
				err = visit(&tag, tags)
			}
		case xml.EndElement:
			depth--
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
	// unshown has the single cells that readers don't see, or may not.
	unshown           map[[2]int]truth
	lastRow, drawings int
	// column is the last that has been read, and isShared says that its value is a string's position.
	column   int
	isShared bool
}

func (l *sheetLayout) isShown(row, column int) truth {
	if l.hiddenRows[row] || l.hiddenColumns[column] {
		return no
	}
	if shown, isMarked := l.unshown[[2]int{row, column}]; isMarked {
		return shown
	}
	return yes
}

func (m *cellMarks) readLayout(f *wordFile, name string) (*sheetLayout, error) {
	l := &sheetLayout{cellMarks: m, hiddenRows: map[int]bool{}, hiddenColumns: map[int]bool{}, unshown: map[[2]int]truth{}}
	inCell := 0
	return l, f.eachTag(name, func(tag *element, tags *xml.Decoder) (err error) {
		switch tag.name() {
		case "r", "rPh":
			if inCell++; inCell > mostRunsInCell {
				err = errors.New("a cell has too many runs of text")
			}
		case "col":
			err = l.readColumns(tag)
		case "row":
			err = l.readRow(tag)
		case "c":
			inCell, err = 0, l.readCell(tag)
		case "v":
			err = l.readValue(tags)
		case "strike":
			l.markStruck(tag.isOn())
		case "mergeCell":
			err = l.readMerge(tag.attribute("ref"))
		case "drawing":
			l.drawings++
		}
		return err
	})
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
	l.column, l.isShared = column, tag.attribute("t") == "s"
	return l.count(passed)
}

func (l *sheetLayout) readValue(tags *xml.Decoder) error {
	if !l.isShared || len(l.struckStrings) == 0 {
		return nil
	}
	token, err := tags.Token()
	if text, ok := token.(xml.CharData); ok {
		position, _ := strconv.Atoi(strings.TrimSpace(string(text)))
		l.markStruck(l.struckStrings[position])
	}
	return err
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
				l.unshown[[2]int{row, column}] = no
			}
		}
	}
	return nil
}
