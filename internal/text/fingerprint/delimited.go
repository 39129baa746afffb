package fingerprint

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"larkmoor.example/picket/internal/base/lazy"
	"larkmoor.example/picket/internal/schema/markset"
)

// A feed may part a row's cells with signs that prose uses too. What shows a row is that no space follows them, that it
// begins with a key, or that its fields have names.

const plainBar, plainRule = " | ", "-|-"

// withPlainCells puts bars between the cells of such rows, and a rule under their header.
func withPlainCells(text string) string {
	lines := strings.Split(text, "\n")
	first := lines[0]
	for i, line := range lines {
		lines[i] = withPlainFields(line)
		for _, sign := range delimitersIn(lines[i]) {
			lines[i] = partedAt(lines[i], sign)
		}
	}
	if lines[0] != first && len(lines) > 1 && isHeader(lines[0], lines[1]) {
		lines = slices.Insert(lines, 1, plainRule)
	}
	return strings.Join(lines, "\n")
}

// isHeader reports whether a row has only the names of columns, above one with figures.
func isHeader(row, next string) bool {
	cells := strings.Split(row, plainBar)
	return len(cells) == strings.Count(next, plainBar)+1 && strings.ContainsFunc(next, isDigit) &&
		!strings.ContainsFunc(row, isDigit) && !slices.ContainsFunc(cells, markset.IsStatement)
}

// delimitersIn returns a line's commas, semicolons and colons of any script, and the signs that exports use in their place.
func delimitersIn(line string) (signs []rune) {
	for _, r := range line {
		isDelimiter := r == ',' || r == ';' || r == ':' || r == '~' || r == '^' ||
			r >= utf8.RuneSelf && (r == '·' || r == '•' || unicode.Is(unicode.Terminal_Punctuation, r) && !markset.IsStop(r))
		if isDelimiter && !slices.Contains(signs, r) {
			signs = append(signs, r)
		}
	}
	return signs
}

// fieldName is as in `; note=`, `, "note": ` or `，备注：`. One of its groups is the name.
var fieldName = lazy.NewRegexp(`(?:^|[,;{，；])\s*["']?(\pL[\pL\d_-]{0,23}(?: \pL+)?)["']?(?: ?= ?|: |：|["']:)| (\pL[\w-]*)=`)

func withPlainFields(line string) string {
	if !strings.Contains(line, "=") && !strings.Contains(line, "：") && strings.Count(line, ":") < 2 {
		return line
	}
	// Two names must be written alike, which those of "Note: we pay it, as follows: half now" are not.
	isLower := func(name string) bool { return !strings.ContainsFunc(name, unicode.IsUpper) }
	var names []string
	for _, at := range fieldName.FindAllStringIndex(line, -1) {
		if line[at[0]] != ' ' || !joiners[lastWord(line[:at[0]])] { // "with rate=4 and base=2" is prose
			names = append(names, line[at[0]:at[1]])
		}
	}
	if len(names) > 2 || len(names) == 2 && (isLower(names[0]) == isLower(names[1]) || !strings.HasSuffix(names[1], ": ")) {
		line = strings.TrimPrefix(fieldName.ReplaceAllString(line, plainBar+"$1$2: "), plainBar)
	}
	return strings.ReplaceAll(line, "：", ": ")
}

var (
	cellStart = lazy.NewRegexp(`^["']?[-\p{Sc}]?[\pL\pN]`)
	rowKey    = lazy.NewRegexp(`^[\s(\["']*[A-Za-z#/-]*\d[\w/-]*["']? ?$`)
	// introduction begins a phrase that a comma and the main clause follow.
	introduction = lazy.NewRegexp(`^\s*(?:After|Before|If|When|While|Unless|Although|Since|Following|During|In|On|For|According) `)
)

// partedAt puts a bar for each such sign that parts two cells, if the line is a row.
func partedAt(line string, sign rune) string {
	fields := strings.Split(line, string(sign))
	isTight, isSure := isTightRow(fields, sign), isComma(sign) && hasKeyAndAnswer(fields)
	if !isTight && !isSure && !isSpacedRow(fields, sign) {
		return line
	}
	var out strings.Builder
	quotes := 0
	for i, next := range fields[1:] {
		out.WriteString(fields[i])
		quotes += strings.Count(fields[i], `"`)
		isInNumber := isDigit(lastRune(fields[i])) && startsWithDigit(next)
		parts := !isInNumber && (isSure || beginsCell(next) || markset.EndsWithStop(fields[i]) || !isComma(sign))
		if isTight {
			parts = !strings.HasPrefix(next, " ") && (!isInNumber || quotes%2 == 0)
		}
		if parts {
			out.WriteString(plainBar)
			fields[i+1] = strings.TrimLeft(next, " ")
		} else {
			out.WriteRune(sign)
		}
	}
	return out.String() + fields[len(fields)-1]
}

func isComma(r rune) bool { return strings.ContainsRune(",，、،", r) }

// isTightRow reports whether cells touch the signs before them. One such sign amid prose is a slip of the pen.
func isTightRow(fields []string, sign rune) bool {
	if sign >= markset.FirstUnspaced {
		return false
	}
	touching := 0
	for i, next := range fields[1:] {
		last := lastRune(fields[i])
		if strings.HasPrefix(next, " ") || isDigit(last) && startsWithDigit(next) || !cellStart.MatchString(next) || raisedNumber.MatchString(next) {
			continue
		}
		isIntroduced := i == 0 && sign == ',' && introduction.MatchString(fields[0]) && !markset.EndsWithStop(fields[0])
		isProse := (isIntroduced || unicode.IsLower(firstRune(next))) && min(markset.CountWords(fields[i]), markset.CountWords(next)) >= cellWords
		isAtAnEnd := i == 0 || i == len(fields)-2 || rowKey.MatchString(fields[0])
		if touching++; touching > 1 || (sign == ',' || sign == ';') && isAtAnEnd && !isProse {
			return true
		}
	}
	return false
}

// isSpacedRow reports whether a key, and then two cells or more, stand between the signs.
func isSpacedRow(fields []string, sign rune) bool {
	if len(fields) < 3 || sign == ':' || len(fields[0]) > nearby {
		return false
	}
	isKeyed, cells := rowKey.MatchString(fields[0]), 0
	for _, field := range fields[1:] {
		if beginsCell(field) {
			cells++
		}
	}
	if isComma(sign) {
		return isKeyed && cells > 1
	}
	return isKeyed || cells > 1 && markset.CountWords(fields[0]) < cellWords
}

// hasKeyAndAnswer tells a row in small letters from a line of prose that begins with a year.
func hasKeyAndAnswer(fields []string) bool {
	return len(fields) > 2 && rowKey.MatchString(fields[0]) &&
		slices.ContainsFunc(fields, func(field string) bool { return stockAnswers[strings.ToLower(strings.TrimSpace(field))] })
}

func beginsCell(field string) bool {
	field = strings.TrimLeft(field, " ")
	return !unicode.IsLower(firstRune(field)) && cellStart.MatchString(field)
}
