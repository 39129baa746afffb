// Package ignored decides what --ignore-column may pass over.
//
// A column that says when its row ends can't be ignored, since the row would then last for good. No list has the heading
// of every such column, so the values decide: a date is taken for a possible end, unless its heading or the operator
// says that it is something else. The lists of headings only spare the operator that, or make a refusal firmer.
package ignored

import (
	"cmp"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// NoEnd follows a column's name where the operator says that its values end nothing.
const NoEnd = "=no-end"

// These match a heading in lower case, with spaces between its words.
var (
	endHeading = regexp.MustCompile(`expir|terminat|revok|lapse|\b(un)?till?\b|\b(end|ends|ended|ending|ttl|duration|thru|through)\b|` +
		`^to$|\bto ?date\b|\b(valid|effective|active|date) ?(to|until|thru|through)\b|\bend ?(date|time)|\bnot ?after\b`)
	// pastHeading is for the time at which a row was made or began.
	pastHeading = regexp.MustCompile(`\b(last )?(creat|updat|modif|chang|edit|export|extract|import|load|ingest|index|sync|add|grant|assign|approv|` +
		`join|hir|start|publish|issu|receiv|upload|record|fetch|crawl)(e|ed|ied|ion|ication)?(at|on|date|time)?\b|\b(sent|since|from|timestamp|[cm]time)\b`)
	// plainWords are all that such a heading may have besides. Any other can make it the start of an end, as in inactive_since.
	plainWords = regexp.MustCompile(`\b(at|on|of|when|date|day|time|datetime|ts|dt|utc|gmt|local|epoch|unix|ms|first|original|` +
		`valid|effective|active|member|membership|access|user|account|employee|group|role|permission|policy|claim|` +
		`row|file|doc|document|item|source|src|sys|system|etl|fivetran|airbyte|meta|metadata|audit|list|element)\b`)
	numberHeading = regexp.MustCompile(`\b(id|no|nr|number|key|phone|size|count|hash)$`)
	wordBreak     = regexp.MustCompile(`(\p{Ll})(\p{Lu})|[^\pL]+`)
)

// day is a pattern for the parts of a date.
const day = `(\d{4} ?[-/.年년] ?\d\d?(\D|$)|\d\d?[-/.]((19|20)\d\d|\d\d?[-/.] ?(\d\d){1,2})\.?([^\d./-]|$)|` +
	`(\d\d?\pL{0,2}[-/. ]+(de )?\pL{3,}|\pL{3,}\.? \d\d?\pL{0,2})[-/., ]+(de )?(\d\d){1,2}\b)`

// firstDay is the one from which a spreadsheet counts.
var firstDay = time.Date(1899, 12, 30, 0, 0, 0, 0, time.UTC)

// These match a cell.
var (
	// never is how tables say that a row lasts.
	never = regexp.MustCompile(`(?i)^(|-|0|never|none|null|n/a|no|false|\\N)$`)
	// endOfTime has the year 9999 alone, in a date without separators, or after a time.
	endOfTime = regexp.MustCompile(`^9999((0[1-9]|1[0-2])[0-3]\d([T ]?\d\d:?\d\d[\d:.,+Z-]*)?)?$|^(\pL+ ){1,2} ?\d\d? [\d:]+ (\pL+ )?9999$`)
	// date has a day's parts in any usual order, perhaps after a word and before a time.
	date = regexp.MustCompile(`^(\pL+\.?,? )?` + day)
	// spacedDate has a space after each stop.
	spacedDate = regexp.MustCompile(`^(\d\d?\. \d\d?\. \d{4}|\d{4}\. \d\d?\. \d\d?)\b`)
	// timeOfDay has colons, or is a day's first or last second.
	timeOfDay = regexp.MustCompile(`\d\d?(:\d\d)+([.,]\d+)?|23\.59\.59|0?0\.00\.00`)
	// nearYear may begin a date that has no separators.
	nearYear = regexp.MustCompile(`\b(19|20)\d\d`)
	// dateInProse has them anywhere, or a year after a word.
	dateInProse = regexp.MustCompile(`(^|[^\d./-]|\pL[./-])` + day + `|\pL\.? (19|20)\d\d\b`)
	// dayCount is how a spreadsheet keeps a date from 1982 to 2091, perhaps with a time.
	dayCount = regexp.MustCompile(`^([3-6]\d{4})([.,]\d+)?$`)
	// numericDate is 20270131, perhaps with a time, or a count of seconds, or of their parts, since 1970.
	numericDate = regexp.MustCompile(`^((19|20)\d\d(0[1-9]|1[0-2])[0-3]\d(T?\d{4,6}(\.\d+)?Z?)?|[12]\d{9}(\d{3}){0,3}(\.\d+)?)$`)
	// endsInWord finds a note after a date. A zone is in capitals.
	endsInWord = regexp.MustCompile(`\p{Ll}{3}\D*$`)
	year       = regexp.MustCompile(`^2\d{3}|\b2\d{3}\b`)
)

// longestDate is enough for a weekday, a month's name, a time and a zone. Anything longer is prose.
const longestDate = 64

// A Column is what is known of a column from its heading and the operator's flags.
type Column struct {
	// IsIgnored says that --ignore-column names it.
	IsIgnored bool
	// NamesEnd says that its heading is one for the time at which a row ends.
	NamesEnd bool

	isVouchedFor, namesPast, namesNumber bool
}

// Find describes a column. Flags name it by its heading, and a nested one has the rest of its path after that.
func Find(flags []string, heading string, path ...string) Column {
	words := strings.Join(append([]string{heading}, path...), " ")
	words = strings.TrimSpace(strings.ToLower(wordBreak.ReplaceAllString(words, "$1 $2")))
	c := Column{NamesEnd: endHeading.MatchString(words), namesNumber: numberHeading.MatchString(words)}
	others := plainWords.ReplaceAllString(pastHeading.ReplaceAllString(words, ""), "")
	c.namesPast = pastHeading.MatchString(words) && strings.TrimSpace(others) == ""
	for _, flag := range flags {
		c.isVouchedFor = c.isVouchedFor || strings.EqualFold(flag, heading+NoEnd)
		c.IsIgnored = c.IsIgnored || c.isVouchedFor || strings.EqualFold(flag, heading)
	}
	return c
}

// MayEnd reports whether a cell may be the time at which its row ends, or a start that is still to come.
func (c Column) MayEnd(cell string, now time.Time) bool {
	switch {
	case c.isVouchedFor || !strings.ContainsAny(cell, "123456789") || IsNever(cell):
		return false
	case c.NamesEnd && cell[0] >= '0' && cell[0] <= '9': // such as a number of days
		return true
	case len(cell) > longestDate || !c.isDate(cell): // no heading says what a date in prose means
		return dateInProse.MatchString(cell)
	}
	return c.NamesEnd || !c.namesPast || IsToCome(cell, now.AddDate(0, 0, 1)) // another zone's day may be ahead of ours
}

func (c Column) isDate(cell string) bool {
	return date.MatchString(cell) || !c.namesNumber && (numericDate.MatchString(cell) || dayCount.MatchString(cell))
}

// MayQualify reports whether a filled cell beside a grant or a document may end or limit that. A note can say so in any words, so all may,
// but for an id, the date on which the row was made, and a cell that says that there is no end.
func (c Column) MayQualify(cell string) bool {
	isID := c.namesNumber && !strings.Contains(cell, " ") && strings.ContainsAny(cell, "0123456789")
	isStart := c.namesPast && len(cell) <= longestDate && c.isDate(cell) && !endsInWord.MatchString(cell)
	return !c.isVouchedFor && !isID && !isStart && (!c.NamesEnd || !IsNever(cell))
}

// IsNever reports whether a cell says that its row has no end.
func IsNever(cell string) bool {
	if never.MatchString(cell) || endOfTime.MatchString(cell) {
		return true
	}
	first := cmp.Or(date.FindString(cell), spacedDate.FindString(cell))
	if !strings.Contains(first, "9999") {
		return false
	}
	rest := timeOfDay.ReplaceAllString(cell[len(first):], ":")
	return !dateInProse.MatchString(rest) && !nearYear.MatchString(rest) // a second date may be the real end
}

// IsToCome reports whether a cell plainly has a later day. Where the day and the month could be either way round, the year must show it.
func IsToCome(cell string, now time.Time) bool {
	if at, err := time.Parse(time.DateOnly, cell[:min(len(cell), len(time.DateOnly))]); err == nil {
		return at.After(now)
	}
	if count := dayCount.FindStringSubmatch(cell); count != nil {
		days, _ := strconv.Atoi(count[1]) // it is five digits
		return firstDay.AddDate(0, 0, days).After(now)
	}
	return date.MatchString(cell) && year.FindString(cell) > now.Format("2006")
}
