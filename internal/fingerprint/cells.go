package fingerprint

import (
	"iter"
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// A cell of a word or two says nothing by itself: other rows, headings and metadata have the same names and categories.
// It says something of its row. So it is marked along with the row's key, and is found in any row that has both, in any order.

var (
	// stockAnswers say nothing even of their row, and stay when it is corrected.
	stockAnswers = wordSet(`yes no y n x na none nil true false ok tbc tbd unknown other new open closed shut pending active inactive`)
	// headerRule is the line under the header of a table in Markdown.
	headerRule = regexp.MustCompile(`^[ :|]*-[ :-]*\|[ :|-]*\s*$`)
	// vagueKey is a row's position, a date, or words that may be a category. Other people's rows have the same.
	vagueKey = regexp.MustCompile(`^(?:\d{1,3}[.)]?|\d{4}[-/.]\d\d?[-/.]\d\d?|` +
		`(?:\d\d?[-/.]\d\d?[-/.]|\d\d?[ -]` + month + `[ -]|` + month + ` \d\d?,? )(?:\d\d){1,2}|\pL+(?: \p{Ll}+)*)$`)
)

const month = `(?i:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)\pL*\.?`

// Under a vague key, a row that names somebody else is another row, unless it shares more than one word. So the word is
// marked as loose, and the row's other cells as witnesses, which hold nothing back by themselves.
const loose, witness = "|loose", "|witness"

func tagged(cell []byte, tag string) []byte { return slices.Concat(cell, []byte(tag)) }

// rowsOf gives the cells of each line that has several, but for headers.
func rowsOf(text string) iter.Seq[[]string] {
	return func(yield func([]string) bool) {
		lines := strings.Split(text, "\n")
		for first, i := 0, 0; i < len(lines); i++ {
			if i+1 < len(lines) && wraps(lines[i], lines[i+1]) {
				continue
			}
			line := strings.Join(lines[first:i+1], " ")
			first = i + 1
			cells := slices.DeleteFunc(strings.FieldsFunc(line, isCellBreak), func(cell string) bool { return strings.TrimSpace(cell) == "" })
			if len(cells) < 2 || i+1 < len(lines) && headerRule.MatchString(lines[i+1]) {
				continue
			}
			if !yield(cells) {
				return
			}
		}
	}
}

// wraps reports whether a line's last cell goes on in the next line, which is then no row of its own.
func wraps(line, next string) bool {
	cells := strings.FieldsFunc(line, isCellBreak)
	if first, _ := utf8.DecodeRuneInString(next); !unicode.IsLower(first) || len(cells) == 0 || endsWithStop(line) {
		return false
	}
	isAlike := line[0] != '|' && len(cells) == len(strings.FieldsFunc(next, isCellBreak))
	return !isAlike && !strings.HasSuffix(line, ":") && countWords(cells[len(cells)-1]) >= remarkWords
}

// foldKey keeps the digits that end a word, since they tell one row from the next.
func foldKey(cell string) []byte  { return fold(withoutMarkup(strings.TrimSpace(cell))) }
func foldCell(cell string) []byte { return fold(undecorated(strings.TrimSpace(cell))) }

// keyedMark has the opening of its key alone, so that a search pairs no other cells.
func keyedMark(key, cell []byte) mark {
	m := newMark(slices.Concat(key, []byte("|"), cell), keyedCell)
	putUint24(m[3:], openingOf(key))
	return m
}

// hasOwnWords is false of a figure, a stock answer, and a state such as "Under investigation" or "Not applicable".
func hasOwnWords(cell string) bool {
	words := strings.Fields(cell)
	if len(words) == 2 && !capitalised.MatchString(words[1]) {
		if first := string(fold(words[0])); joiners[first] || first == "not" || first == "no" {
			return false
		}
	}
	return countWords(cell) > 0 && !stockAnswers[string(fold(cell))]
}

// isTerse reports whether a cell says something in two words, as "Quillon absconded" does. A name has two capitals.
func isTerse(cell string) bool {
	words := strings.Fields(cell)
	return len(words) == 2 && countWords(cell) == 2 && len(fold(cell)) >= shortSentence && hasOwnWords(cell) &&
		!capitalised.MatchString(words[1])
}

func isFullName(cell string) bool {
	words := strings.Fields(cell)
	return len(words) == 2 && capitalised.MatchString(words[0]) && capitalised.MatchString(words[1])
}

// cellsOf returns the folded cells of some chunks, in all of their spellings.
func cellsOf(chunks []*picketv1.Chunk) map[string]bool {
	cells := map[string]bool{}
	for _, chunk := range slices.Concat(append(spellings(chunks), chunks)...) {
		for row := range rowsOf(chunk.GetText()) {
			for _, cell := range row {
				cells[string(foldCell(cell))] = true
			}
		}
	}
	return cells
}

// markRows marks the cells that are too short for marks of their own. A name or a word that is among the served cells is
// a category. A row's key is its first cell with words of its own. A number in the first cell is a key too.
func markRows(text string, served func() map[string]bool) (marks []mark) {
	for row := range rowsOf(text) {
		named := slices.IndexFunc(row, hasOwnWords)
		if named < 0 || len(fold(strings.Join(row, " "))) < shortSentence {
			continue
		}
		if isTerse(row[0]) {
			marks = append(marks, keyedMark(foldKey(row[0]), nil))
		}
		marks = append(marks, markUnderKey(row[named], row[named+1:], named == 0, served)...)
		if len(foldKey(row[0])) > 0 && countWords(row[0]) == 0 {
			marks = append(marks, markUnderKey(row[0], row[1:], true, served)...)
		}
	}
	return marks
}

func markUnderKey(keyCell string, cells []string, isFirst bool, served func() map[string]bool) (marks []mark) {
	key := foldKey(keyCell)
	var witnesses, words []mark
	if isFirst && vagueKey.MatchString(strings.TrimSpace(keyCell)) {
		witnesses = markWitnesses(key, cells, served())
	}
	for _, cell := range cells {
		switch own := foldCell(cell); {
		case countWords(cell) >= cellWords && len(own) >= shortSentence || !hasOwnWords(cell) || !isTerse(cell) && served()[string(own)]:
		case len(witnesses) > 0 && countWords(cell) == 1:
			words = append(words, keyedMark(key, tagged(own, loose)))
		default:
			marks = append(marks, keyedMark(key, own))
		}
	}
	if len(words) == 0 {
		return marks
	}
	return slices.Concat(marks, words, witnesses)
}

// markWitnesses returns none unless the row has a name and a figure of its own, so that no one change makes it another row.
func markWitnesses(key []byte, cells []string, served map[string]bool) (marks []mark) {
	var hasName, hasFigure bool
	for _, cell := range cells {
		own := foldCell(cell)
		if isFigure := len(own) > 0 && countWords(cell) == 0; !served[string(own)] && (isFigure || hasOwnWords(cell)) {
			marks = append(marks, keyedMark(key, tagged(own, witness)))
			hasName, hasFigure = hasName || isFullName(cell), hasFigure || isFigure
		}
	}
	if !hasName || !hasFigure {
		return nil
	}
	return marks
}

func (f *finder) findKeyedCells(chunks []*picketv1.Chunk) {
	if len(f.keys) == 0 {
		return
	}
	for i, chunk := range chunks {
		for row := range rowsOf(chunk.GetText()) {
			f.tryRow(i, row)
		}
	}
}

func (f *finder) tryRow(chunk int, row []string) {
	try := func(m mark) {
		if f.wanted[m] {
			f.found[m], f.hit[chunk] = true, true
		}
	}
	try(keyedMark(foldKey(row[0]), nil))
	cells, keys := make([][]byte, len(row)), map[string]int{}
	for i, cell := range row {
		cells[i] = foldCell(cell)
		if key := foldKey(cell); f.keys[openingOf(key)] {
			keys[string(key)] = i
		}
	}
	whole := span{f.ends[chunk] - len(f.chunk(chunk)), f.ends[chunk]}
	for key, column := range keys {
		var words []mark
		witnesses, hasName := map[mark]bool{}, false
		for i, cell := range cells {
			if i == column || len(cell) == 0 || !f.affords(len(key)+len(cell), whole) {
				continue
			}
			try(keyedMark([]byte(key), cell))
			if m := keyedMark([]byte(key), tagged(cell, loose)); f.wanted[m] {
				words = append(words, m)
			}
			if m := keyedMark([]byte(key), tagged(cell, witness)); f.wanted[m] {
				witnesses[m] = true
			}
			hasName = hasName || isFullName(row[i])
		}
		if len(words) > 0 && (!hasName || len(witnesses) > 1) { // the word is one of them
			for _, m := range slices.AppendSeq(words, maps.Keys(witnesses)) {
				try(m)
			}
		}
	}
}
