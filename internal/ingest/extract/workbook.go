package extract

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/xuri/excelize/v2"
)

// Workbook reads an XLSX file: each row as a line, with its values as they are shown. A paragraph's Section is its sheet's name.
// It leaves out hidden sheets, rows and columns, cells that are struck out or merged into another, comments and formulas.
func (r *Reading) Workbook(data []byte) (Text, error) {
	f, err := openOffice(data, "XLSX")
	if err != nil {
		return Text{}, err
	}
	main := cmp.Or(f.related("")["officeDocument"], "xl/workbook.xml")
	book, parts := f.part(main), f.relations(main)
	sheets := book.child("sheets")
	if f.err == nil && sheets == nil {
		f.err = errors.New("it is no workbook")
	}
	if f.err == nil {
		f.err = checkSheetNames(sheets)
	}
	if f.err == nil {
		f.err = checkTrees(f)
	}
	marks := r.readCellMarks(f, f.related(main))
	marks.numbers.is1904 = isTrue(book.child("workbookPr").attribute("date1904"))
	data, aliases := f.withPlainSheetNames(data, main, sheets)
	if f.err != nil {
		return Text{}, f.err
	}
	values, err := excelize.OpenReader(bytes.NewReader(data), excelize.Options{
		UnzipSizeLimit: MaxUnpacked, UnzipXMLSizeLimit: MaxUnpacked, // so no part goes to a temporary file
		ShortDatePattern: "yyyy-mm-dd", // for dates that each reader sees in their own country's order
	})
	if err != nil {
		return Text{}, fmt.Errorf("the workbook is damaged: %w", err)
	}
	defer values.Close()
	shown := slices.DeleteFunc(slices.Clone(sheets.Children), func(sheet *element) bool {
		return cmp.Or(sheet.attribute("state"), "visible") != "visible"
	})
	b := &builder{}
	for _, sheet := range shown {
		name, part, first := sheet.attribute("name"), parts[sheet.relationID()], len(b.Paragraphs)
		if part.kind != "worksheet" && part.kind != "" {
			b.doubtSheet(embeddedPart, name)
			continue
		}
		layout, err := marks.readLayout(f, part.part)
		if err != nil {
			return Text{}, err
		}
		rows, err := b.shownRows(values, cmp.Or(aliases[name], name), name, layout)
		if err != nil {
			return Text{}, fmt.Errorf("its part %s is damaged: %w", part.part, err)
		}
		if len(rows) > 0 && len(shown) > 1 {
			b.add(Paragraph{Text: b.tidy(name), Heading: true})
		}
		b.addSheetRows(rows)
		b.endSection(first, name)
		if b.pictures += layout.drawings; layout.drawings > 0 && len(rows) > 0 {
			b.doubtSheet("a chart, picture or text box", name)
		}
	}
	return b.finish()
}

func (b *builder) doubtSheet(what, sheet string) {
	b.doubtAt(what, fmt.Sprintf("on the sheet %.40q", sheet))
}

// A sheetCell has a value that readers see.
type sheetCell struct {
	column int
	text   string
}

func (b *builder) shownRows(values *excelize.File, alias, sheet string, layout *sheetLayout) (shown [][]sheetCell, _ error) {
	rows, err := values.Rows(alias)
	if err != nil {
		return nil, err
	}
	size := b.size
	for number := 1; number <= layout.lastRow && size <= maxText && rows.Next(); number++ {
		texts, err := rows.Columns()
		if err != nil {
			return nil, err
		}
		var row []sheetCell
		for i, text := range texts {
			text, why := layout.shownText(number, i+1, text)
			if why != "" {
				b.doubtSheet(why, sheet)
			}
			if text != "" {
				row, size = append(row, sheetCell{i, text}), size+len(text)
			}
		}
		if len(row) > 0 {
			shown = append(shown, row)
		}
	}
	if size > maxText {
		b.size, shown = size, nil
	}
	return shown, rows.Close()
}

// addSheetRows gives a place in each line to the columns that have a value in any.
func (b *builder) addSheetRows(rows [][]sheetCell) {
	places := map[int]int{}
	for _, row := range rows {
		for _, c := range row {
			places[c.column] = 0
		}
	}
	for place, column := range slices.Sorted(maps.Keys(places)) {
		places[column] = place
	}
	for _, row := range rows {
		texts := make([]string, places[row[len(row)-1].column]+1)
		for _, c := range row {
			texts[places[c.column]] = strings.ReplaceAll(oneLine([]Paragraph{{Text: b.tidy(c.text)}}).Text, "|", "¦")
		}
		line := foldSpaces(strings.Join(texts, " | "))
		if b.size += len(line); b.size > maxText {
			return
		}
		b.add(Paragraph{Text: line, Row: len(texts) > 1})
	}
}
