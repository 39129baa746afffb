package rules

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"larkmoor.example/picket/internal/ingest/ignored"
	"larkmoor.example/picket/internal/ingest/textfile"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/validate"
)

var (
	columnNames = []string{"object", "relation", "subject"}
	separators  = []rune{',', ';', '\t', '|'}
)

// headSize is how far into a file its first row is looked for.
const headSize = 8 << 10

// WriteCSV writes rules as ReadCSV reads them. Ends must have been put into their grants by AsRows.
// Unless sourcesOf is nil, it fills the column exported_from.
func WriteCSV(w io.Writer, rules []Rule, sourcesOf func(Rule) string, first ...ExportedRow) error {
	out := csv.NewWriter(w)
	header := columnNames
	if slices.ContainsFunc(rules, func(r Rule) bool { return r.Until != 0 }) {
		header = append(slices.Clip(header), untilColumn)
	}
	width := len(header)
	if sourcesOf != nil {
		header = append(slices.Clip(header), sourcesColumn)
	}
	if err := out.Write(header); err != nil {
		return err
	}
	for _, row := range first {
		if err := out.Write([]string{escape(row[0]), row[1], escape(row[2]), "", ""}[:len(header)]); err != nil {
			return err
		}
	}
	for _, r := range rules {
		relation := r.middleColumn()
		if r.mirrorsUnserved() {
			relation = parentUnserved
		} else if r.IsKeptMembership() {
			relation = memberKept
		}
		row := []string{escape(r.Object), relation, escape(r.lastColumn()), "", ""}
		if r.Until != 0 {
			row[len(columnNames)] = keys.FormatEnd(r.Until)
		}
		if sourcesOf != nil {
			row[width] = sourcesOf(r)
		}
		if err := out.Write(row[:len(header)]); err != nil {
			return err
		}
	}
	out.Flush()
	return out.Error()
}

// IsCSV reports whether a file has a table of permissions near its beginning, and whether other text comes first.
func IsCSV(r io.Reader) (isTable, hasTitle bool) {
	head, _ := bufio.NewReaderSize(textfile.Decode(r), headSize).Peek(headSize) // the full read reports errors
	// Rows with bare carriage returns count, so that reading them refuses the file.
	head = []byte(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(head)))
	t := findTable(head)
	if t == nil {
		return false, false
	}
	above := slices.Collect(bytes.Lines(head))[:t.start-1]
	return true, slices.ContainsFunc(above, func(line []byte) bool {
		return len(bytes.Trim(line, string(separators)+" \r\n")) > 0 && !bytes.HasPrefix(line, []byte("sep="))
	})
}

// ReadCSV adds a file's rows to the set. A column that it doesn't know must be
// empty or ignored by name, since it might qualify the rows ("expires", "remove").
func (s *Set) ReadCSV(file string, r io.Reader, ignored []string) error {
	return s.read(file, r, ignored, func(bad badRow) error { return bad.err })
}

// read goes on past a bad row unless skip returns an error.
func (s *Set) read(file string, r io.Reader, ignored []string, skip func(badRow) error) error {
	text, err := io.ReadAll(textfile.Decode(r))
	if err != nil {
		return fmt.Errorf("%s: %w", file, err)
	}
	text = bytes.ReplaceAll(text, []byte("\n\ufeff"), []byte("\n")) // files that were joined keep their marks
	if line := lineWithSeveralRows(text); line > 0 {
		return textfile.Position{File: file, Line: line}.Wrap(textfile.ErrLineEnds)
	}
	head := text[:min(len(text), headSize)]
	t := findTable(head)
	if t == nil {
		return textfile.Position{File: file, Line: 1}.Wrap(whyNoTable(head))
	}
	t.ignored, t.zone = ignored, s.Zone
	rows := &rowReader{table: t, text: text}
	end := fileEnd{file: file, written: writtenAt(r), unterminated: !bytes.HasSuffix(text, []byte("\n")), hasUntil: t.until >= 0}
	counted := make([]bool, s.Len())
	t.addExported = s.addExported
	for lastCell := ""; ; {
		cells, line, err := rows.next()
		if errors.Is(err, io.EOF) {
			end.openName, end.openLevel = openName(end.last, lastCell, text), isOpenLevel(end.last, lastCell, text)
			s.ends = append(s.ends, end)
			return nil
		}
		at, rule, isRow := textfile.Position{File: file, Line: line}, Rule{}, false
		if err == nil {
			rule, isRow, err = t.parse(line, trimmed(cells))
		}
		var until *Rule
		if isRow {
			until, err = t.parseEnd(rule, cells)
		}
		if end.unended = (Rule{}); end.unterminated && isRow && err == nil {
			end.unended = rule
		}
		end.openUntil = end.unterminated && isRow && err == nil && t.mayLackEnd(rule, cells)
		if end.unreadable = err != nil; end.unreadable {
			lastCell, end.damaged, err = "", true, skip(t.badRow(at.Wrap(err), cells))
		} else if isRow {
			lastCell = cells[len(cells)-1]
			s.addSources(rule, t.sourcesIn(cells))
			if until != nil {
				err = s.addEnd(*until, at, &end, counted)
			}
			if err = cmp.Or(err, s.addRow(rule, at, &end, counted)); err != nil {
				end.damaged, err = true, skip(badRow{err: err})
			}
		}
		if err != nil {
			return err
		}
	}
}

// A rowReader goes on at the next line after a stray quote, which would otherwise take in the rows that follow.
type rowReader struct {
	*table
	// text is what rows reads, and linesBefore how many of the file's lines come before it.
	text        []byte
	linesBefore int
	rows        *csv.Reader
}

// next returns a row and its line. With an error other than io.EOF, the cells are a guess.
func (r *rowReader) next() (cells []string, line int, err error) {
	if r.rows == nil {
		r.rows = newReader(bytes.NewReader(r.text), r.separator)
	}
	cells, err = r.rows.Read()
	if malformed, ok := errors.AsType[*csv.ParseError](err); ok {
		line, err = malformed.StartLine, malformed.Err
	} else if err != nil {
		return nil, 0, err
	} else {
		line, _ = r.rows.FieldPos(0)
		err = r.checkQuotes(cells)
	}
	if err == nil {
		return cells, r.linesBefore + line, nil
	}
	var bad []byte
	for range line {
		bad, r.text, _ = bytes.Cut(r.text, []byte("\n"))
	}
	r.linesBefore, r.rows = r.linesBefore+line, nil
	return strings.Split(strings.ReplaceAll(string(bad), `"`, ""), string(r.separator)), r.linesBefore, err
}

// addRow adds a row to the set and to its file's end. counted says which of the earlier files' rows this one has had.
func (s *Set) addRow(r Rule, at textfile.Position, end *fileEnd, counted []bool) error {
	switch {
	case r.Relation == known:
		s.vouch(r)
		return nil
	case r.isRevocation():
		if s.revokedAt == nil {
			s.revokedAt = map[slot]textfile.Position{}
		}
		s.revocations, s.revokedAt[r.slot()] = append(s.revocations, r), at
		return nil
	case r.Relation.isEnd(): // addEnd has had it
		s.endRows = append(s.endRows, r)
		return nil
	}
	size := s.Len()
	place, err := s.add(r, at)
	end.add(r)
	switch {
	case place == size:
		s.digest.add(r)
		end.count(r)
	case place < len(counted) && !counted[place]:
		if s.shared == nil {
			s.shared = map[slot]bool{}
		}
		counted[place], s.shared[r.slot()] = true, true
		end.count(r)
	}
	return err
}

// lineWithSeveralRows returns the first line in which a bare carriage return comes before what may be a row, or 0.
// Such rows would pass for further columns of a header.
func lineWithSeveralRows(text []byte) (number int) {
	for line := range bytes.Lines(text) {
		number++
		if _, rest, found := bytes.Cut(bytes.TrimSpace(line), []byte("\r")); found && looksLikeName(string(rest)) {
			return number
		}
	}
	return 0
}

func whyNoTable(head []byte) error {
	switch {
	case len(bytes.TrimSpace(head)) == 0:
		return errors.New("the file is empty")
	case bytes.IndexByte(head, 0) >= 0:
		return textfile.ErrEncoding
	case bytes.ContainsRune(head, '\r') && !bytes.ContainsRune(head, '\n'):
		return textfile.ErrLineEnds
	}
	return errors.New("no header with the columns object, relation and subject; a table like this can hold only permissions, " +
		"so give documents as PDF, JSON Lines or Parquet")
}

func newReader(r io.Reader, separator rune) *csv.Reader {
	rows := csv.NewReader(r)
	rows.Comma, rows.FieldsPerRecord, rows.ReuseRecord = separator, -1, true
	rows.TrimLeadingSpace = separator != '\t'
	return rows
}

func trimmed(cells []string) []string {
	for i, cell := range cells {
		cells[i] = strings.TrimSpace(cell)
	}
	return cells
}

// A table is the layout of one file.
type table struct {
	separator rune
	// start is the line of the header, or of the first row if there is none.
	start   int
	header  []string
	columns [3]int // of object, relation and subject
	// until is that column, or -1. zone is for its times that have none.
	until int
	// sources is that of sourcesColumn, or -1.
	sources int
	zone    *time.Location
	ignored []string
	extras  []extraColumn
	// number is the last row number in a column with no heading.
	number string
	// addExported takes the rows that are no rules.
	addExported func(ExportedRow) error
}

// findTable looks for the header, past any title lines. A file may also begin with a row.
func findTable(head []byte) *table {
	for i, line := range slices.Collect(bytes.Lines(head)) {
		for _, separator := range separators {
			cells, err := newReader(bytes.NewReader(line), separator).Read()
			if err != nil || len(cells) < len(columnNames) {
				continue
			}
			t := &table{separator: separator, start: i + 1, columns: [3]int{0, 1, 2}, until: -1, sources: -1}
			if t.readHeader(trimmed(cells)) {
				return t
			}
			if _, err := parseRule(cells[0], cells[1], cells[2]); err == nil {
				return t
			}
		}
	}
	return nil
}

// readHeader takes on the layout of a header, if the cells are one.
func (t *table) readHeader(cells []string) bool {
	var columns [3]int
	for i, name := range columnNames {
		columns[i] = slices.IndexFunc(cells, func(cell string) bool { return strings.EqualFold(strings.TrimPrefix(cell, "\ufeff"), name) })
		if columns[i] < 0 {
			return false
		}
	}
	t.header, t.columns, t.number, t.extras = slices.Clone(cells), columns, "", nil
	find := func(name string) int {
		return slices.IndexFunc(cells, func(cell string) bool {
			return strings.EqualFold(cell, name) && !ignored.Find(t.ignored, cell).IsIgnored
		})
	}
	t.until, t.sources = find(untilColumn), find(sourcesColumn)
	return true
}

// parse returns false for what is no row: a title, a blank or a header, of which
// files that were joined have several.
func (t *table) parse(line int, cells []string) (Rule, bool, error) {
	if line < t.start {
		if slices.ContainsFunc(cells, looksLikeName) || len(cells) > 1 && slices.ContainsFunc(cells[1:], isRelation) {
			return Rule{}, false, fmt.Errorf("this is no valid row, and stands above the table that begins on line %d", t.start)
		}
		if t.header == nil && mayBeHeader(cells) {
			return Rule{}, false, errors.New("this may be a header, but hasn't the columns object, relation and subject; mend or remove it")
		}
		return Rule{}, false, nil
	}
	if !slices.ContainsFunc(cells, func(cell string) bool { return cell != "" }) || t.readHeader(cells) {
		return Rule{}, false, nil
	}
	var row [3]string
	var ends, extra error
	for i, cell := range cells {
		if err := textfile.Check([]byte(cell)); err != nil {
			return Rule{}, false, err
		}
		if column := slices.Index(t.columns[:], i); column >= 0 {
			row[column] = cell
		} else if i == t.sources {
			extra = cmp.Or(extra, validate.RowSources(strings.Fields(cell)))
		} else if i != t.until {
			ends, extra = cmp.Or(ends, t.checkEnd(i, cell)), cmp.Or(extra, t.checkExtra(i, cell))
		}
	}
	if missing := slices.Index(row[:], ""); missing >= 0 {
		return Rule{}, false, cmp.Or(extra, fmt.Errorf("the row has no %s", columnNames[missing]))
	}
	if exported, ok, err := parseExported(row); ok && err == nil {
		return Rule{}, false, t.addExported(exported)
	}
	rule, err := parseRule(row[0], row[1], row[2])
	if err != nil || rule.Restricts() && !rule.isDefault() {
		ends = nil // a restriction that outlasts its date opens nothing
	}
	err = cmp.Or(ends, extra, err)
	return rule, err == nil, err
}

// mayBeHeader keeps rows from being read in the usual order below a line that may give another, or show that they are padded.
func mayBeHeader(cells []string) bool {
	if slices.EqualFunc(cells, columnNames, func(cell, name string) bool { return strings.EqualFold(strings.TrimLeft(cell, "#/- "), name) }) {
		return false // a comment that gives the usual order
	}
	headings := strings.FieldsFunc(strings.Join(cells, ","), func(r rune) bool { return slices.Contains(separators, r) })
	return len(headings) >= len(columnNames) ||
		slices.ContainsFunc(headings, func(heading string) bool { return slices.Contains(columnNames, strings.ToLower(heading)) })
}

// looksLikeName keeps a misspelt wall from being skipped as a title.
func looksLikeName(cell string) bool {
	cell = strings.ToLower(cell)
	return slices.ContainsFunc([]string{"user:", "group:", "folder:", "doc:"}, func(kind string) bool { return strings.Contains(cell, kind) })
}

func isRelation(field string) bool {
	_, _, err := parseRelation(strings.Trim(field, "\" \r"))
	return err == nil
}

// checkQuotes refuses a cell that has swallowed rows, as happens between two stray quotes.
func (t *table) checkQuotes(cells []string) error {
	for i, cell := range cells {
		if !strings.Contains(cell, "\n") || !looksLikeName(cell) {
			continue
		}
		if slices.ContainsFunc(strings.FieldsFunc(cell, func(r rune) bool { return r == t.separator || r == '\n' }), isRelation) {
			return fmt.Errorf(`a quote in column %d takes in the next lines, which look like rows; write a lone " as """"`, i+1)
		}
	}
	return nil
}
