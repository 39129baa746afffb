package fingerprint

import (
	"iter"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/lazy"
	"larkmoor.example/picket/internal/schema/markset"
)

// A cell of a word or two says nothing by itself: other rows, headings and metadata have the same names and categories.
// It says something of its row. So it is marked along with the row's key, and is found in any row that has both, in any order.

var (
	// stockAnswers are states.
	stockAnswers = wordSet(`yes no y n x na none nil true false ok tbc tbd unknown other new open closed shut pending active inactive`)
	// headerRule is the line under the header of a table in Markdown.
	headerRule = lazy.NewRegexp(`^[ :|]*-[ :-]*\|[ :|-]*\s*$`)
)

// Release 0.2.0 marked some cells with a tag. A loose one is found as any other is, and a witness holds nothing back.
const loose, witness = "|loose", "|witness"

func tagged(cell []byte, tag string) []byte { return slices.Concat(cell, []byte(tag)) }

// rowsOf gives the cells of each line that has several, but for headers. Where a line has other signs
// that could end a cell, it also gives the fields of each sentence.
func rowsOf(text string) iter.Seq[[]string] { return rowsAt(text, rowSigns) }

// rowsAt is rowsOf for some signs. With none, it gives only what bars or tabs part.
func rowsAt(text, signs string) iter.Seq[[]string] {
	return func(yield func([]string) bool) {
		lines := strings.Split(text, "\n")
		for first, i := 0, 0; i < len(lines); i++ {
			if i+1 < len(lines) && wraps(lines[i], lines[i+1]) {
				continue
			}
			line := strings.Join(lines[first:i+1], " ")
			first = i + 1
			if i+1 < len(lines) && headerRule.MatchString(lines[i+1]) {
				continue
			}
			cells := slices.DeleteFunc(strings.FieldsFunc(line, isCellBreak), isBlank)
			if len(cells) > 1 && !yield(cells) {
				return
			}
			if signs == "" || len(fieldsOf(line, signs)) <= len(cells) || withoutHeadings(line) == "" ||
				i == 0 && len(lines) > 1 && isHeader(withAllBars(line), withAllBars(lines[1])) {
				continue
			}
			for whole := range sureSentences(line) {
				if fields := fieldsOf(whole, signs); len(fields) > 1 && !yield(fields) {
					return
				}
			}
		}
	}
}

func withAllBars(line string) string { return strings.Join(fieldsOf(line, rowSigns), plainBar) }

// wraps reports whether a line's last cell goes on in the next line, which is then no row of its own.
func wraps(line, next string) bool {
	cells := strings.FieldsFunc(line, isCellBreak)
	if first, _ := utf8.DecodeRuneInString(next); !unicode.IsLower(first) || len(cells) == 0 || markset.EndsWithStop(line) {
		return false
	}
	isAlike := line[0] != '|' && len(cells) == len(strings.FieldsFunc(next, isCellBreak))
	return !isAlike && !strings.HasSuffix(line, ":") && markset.CountWords(cells[len(cells)-1]) >= remarkWords
}

// foldKey keeps the digits that end a word, since they tell one row from the next.
func foldKey(cell string) []byte  { return fold(withoutMarkup(strings.TrimSpace(cell))) }
func foldCell(cell string) []byte { return fold(undecorated(strings.TrimSpace(cell))) }

// keyedMark has the opening of its key alone, so that a search pairs no other cells.
func keyedMark(key, cell []byte) mark {
	m := markset.NewMark(slices.Concat(key, []byte("|"), cell), markset.KeyedCell)
	return m.WithOpening(markset.OpeningOf(key))
}

// hasOwnWords is false of a figure, a stock answer, and a state such as "Under investigation" or "Not applicable".
func hasOwnWords(cell string) bool {
	if one, two, ok := twoWords(cell); ok && !capitalised.MatchString(two) {
		if first := string(fold(one)); joiners[first] || first == "not" || first == "no" {
			return false
		}
	}
	const longestAnswer = len("inactive")
	count := markset.CountWords(cell)
	return count > longestAnswer || count > 0 && !stockAnswers[string(fold(cell))]
}

// isState is true of words that say nothing even of their row, and stay when it is corrected.
func isState(cell string) bool { return markset.CountWords(cell) > 0 && !hasOwnWords(cell) }

// isTerse reports whether a cell says something in two words, as "Quillon absconded" does. A name has two capitals.
func isTerse(cell string) bool {
	_, two, ok := twoWords(cell)
	return ok && markset.CountWords(cell) == 2 && len(fold(cell)) >= markset.ShortSentence && hasOwnWords(cell) && !capitalised.MatchString(two)
}

// twoWords reads no further than a third.
func twoWords(text string) (one, two string, ok bool) {
	for word := range strings.FieldsSeq(text) {
		if one != "" {
			return "", "", false
		}
		one, two = two, word
	}
	return one, two, one != ""
}

// markRows marks the cells that are too short for marks of their own, and its figures: a retraction doesn't say which
// was its reason. A row's keys are its first cell, and the first with words of its own.
func markRows(text string) (marks []mark) {
	for row := range rowsOf(text) {
		if isTerse(row[0]) {
			marks = append(marks, keyedMark(foldKey(row[0]), nil))
		}
		if !isState(row[0]) {
			marks = append(marks, markUnderKey(row[0], row[1:])...)
		}
		if named := slices.IndexFunc(row, hasOwnWords); named > 0 {
			marks = append(marks, markUnderKey(row[named], row[named+1:])...)
		}
	}
	return marks
}

func markUnderKey(keyCell string, cells []string) (marks []mark) {
	key := foldKey(keyCell)
	for _, cell := range cells {
		if own := foldCell(cell); len(key) > 0 && len(own) > 0 && !isState(cell) && (markset.CountWords(cell) < cellWords || len(own) < markset.ShortSentence) {
			marks = append(marks, keyedMark(key, own))
		}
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
		if f.wanted.has(m) {
			f.found[m], f.hit[chunk] = true, true
		}
	}
	keys := map[string]int{}
	for i, cell := range row {
		if key := foldKey(cell); f.keys[markset.OpeningOf(key)] {
			if keys[string(key)] = i; i == 0 {
				try(keyedMark(key, nil))
			}
		}
	}
	if len(keys) == 0 {
		return
	}
	whole := span{f.ends[chunk] - len(f.chunk(chunk)), f.ends[chunk]}
	for i, written := range row {
		cell := foldCell(written)
		for key, column := range keys {
			if i == column || len(cell) == 0 || !f.affords(len(key)+len(cell), whole) {
				continue
			}
			try(keyedMark([]byte(key), cell))
			try(keyedMark([]byte(key), tagged(cell, loose)))
			if m := keyedMark([]byte(key), tagged(cell, witness)); f.wanted.has(m) {
				f.found[m] = true
			}
		}
	}
}
