package rules

import (
	"fmt"
	"regexp"
	"slices"
	"time"

	"larkmoor.example/picket/internal/ingest/ignored"
)

var (
	rowNumber = regexp.MustCompile(`^\d+$`)
	// negation matches a heading, "=" and a cell that say that their row is not in force.
	negation = regexp.MustCompile(`(?i)=(revoked?|expired|ended|inactive|disabled|deleted?|removed?|deny|denied|terminated|suspended|pending|rejected|` +
		`deprovisioned|deactivated|offboarded)$|^((is|account|user).?)?(active|enabled|valid|allowed|granted)=(false|f|no|n|0)$|` +
		`^((is|account|user).?)?(deleted|removed|disabled|inactive|denied|suspended|deactivated|deprovisioned)=(true|t|yes|y|1)$`)
)

// An extraColumn is one besides object, relation and subject. Its heading may be empty.
type extraColumn struct {
	heading string
	ignored.Column
}

// extra describes each column once for each header.
func (t *table) extra(column int) extraColumn {
	for i := len(t.extras); i <= column; i++ {
		var heading string
		if i < len(t.header) {
			heading = t.header[i]
		}
		t.extras = append(t.extras, extraColumn{heading, ignored.Find(t.ignored, heading)})
	}
	return t.extras[column]
}

// An endedError is about a row that may have ended already. It doesn't stand for a stored rule, as other bad rows do.
type endedError struct{ error }

// checkEnd refuses a cell that ends its row, or may, even in an ignored column: the row would hold for good.
func (t *table) checkEnd(column int, cell string) error {
	const advice = "export only the rows that are in force, without that column, and load each new export with picket sync"
	c := t.extra(column)
	switch {
	case cell == "", c.heading == "" && !c.IsIgnored: // checkExtra has the better words for a stray cell
		return nil
	case c.NamesEnd && !ignored.IsNever(cell):
		err := fmt.Errorf("the column %q says that this row ends (%.40q), so it can't be ignored; "+
			"for a viewer or member, head it until, and don't ignore it; or %s",
			c.heading, cell, advice)
		if ignored.IsToCome(cell, time.Now()) {
			return err
		}
		return endedError{err}
	case negation.MatchString(c.heading + "=" + cell):
		return endedError{fmt.Errorf("the column %q says that this row is not in force (%.40q), so it can't be ignored; %s", c.heading, cell, advice)}
	case c.MayEnd(cell, time.Now()):
		return fmt.Errorf("the column %q has a date (%.40q), and the row would hold from now on for good; if it says when rows end, head it until; "+
			"if it says when they begin, %s. "+
			"Only if it doesn't, pass --ignore-column %q", c.heading, cell, advice, c.heading+ignored.NoEnd)
	case c.IsIgnored && c.MayQualify(cell) && (c.heading != "" || !rowNumber.MatchString(cell)):
		return fmt.Errorf("the column %q may say when this row ends (%.40q); if it does, give the date in a column headed until. "+
			"Only if it doesn't, pass --ignore-column %q", c.heading, cell, c.heading+ignored.NoEnd)
	}
	return nil
}

func (t *table) checkExtra(column int, cell string) error {
	c := t.extra(column)
	isLeading := column < slices.Min(t.columns[:])
	switch {
	case cell == "", c.IsIgnored && (c.heading != "" || isLeading):
		return nil
	case c.heading == "" && column == 0 && rowNumber.MatchString(cell) && cell != t.number:
		t.number = cell
		return nil
	case c.heading == "" && isLeading:
		return fmt.Errorf(`%q stands in column %d, which has no heading and doesn't number the rows; `+
			`remove the column, or pass --ignore-column ""`, cell, column+1)
	case c.heading == "":
		return fmt.Errorf("%q stands in column %d, which has no heading; quote a name that holds %q", cell, column+1, t.separator)
	}
	return fmt.Errorf("the column %q is unknown; if it neither ends, limits nor negates any row, remove it or pass --ignore-column %[1]q: "+
		"every row then holds as it stands, for good", c.heading)
}
