package metadata

import (
	"strings"
	"time"
)

const (
	dateLength   = len(time.DateOnly)
	shortestDate = len("2006-1-2")
	// maxDateText spares long values the attempt.
	maxDateText = 48
	// secondsBias makes the seconds of every year from 0 on positive.
	secondsBias = 1 << 40
)

// These are the spellings of a day that can be read only one way, which 01/02/2006 can't.
var (
	yearFirstLayouts = []string{"2006-1-2", "2006/1/2", "2006.1.2"}
	yearLastLayouts  = []string{"2.1.2006", "2 Jan 2006", "2 January 2006", "Jan 2, 2006", "January 2, 2006"}
)

// timeLayouts are those of RFC 3339, and its common relatives. Seconds may have a fraction. No zone means UTC.
var timeLayouts = func() (layouts []string) {
	for _, clock := range []string{"15:04:05", "15:04"} {
		for _, zone := range []string{"Z07:00", "", "Z0700", "Z07", " Z07:00", " Z0700", " UTC"} {
			layouts = append(layouts, time.DateOnly+"T"+clock+zone)
		}
	}
	return layouts
}()

// parseDate reads a date, which is the start of its day in UTC, or a date and a time.
func parseDate(text []byte) (Value, bool) {
	at, _, ok := parseTime(text)
	return dateValue(at), ok
}

func dateValue(at time.Time) Value {
	return Value{Hi: kindDate | uint64(at.Unix()+secondsBias), Lo: uint64(at.Nanosecond())}
}

// parseTime also reports whether the text names a whole day.
func parseTime(text []byte) (at time.Time, wholeDay, ok bool) {
	if len(text) < shortestDate || len(text) > maxDateText {
		return at, false, false
	}
	if len(text) > dateLength && text[4] == '-' && text[7] == '-' && strings.IndexByte("Tt ", text[dateLength]) >= 0 {
		at, ok = parseAny(timeLayouts, string(text[:dateLength])+"T"+strings.ToUpper(string(text[dateLength+1:])))
		return at, false, ok
	}
	// Most values are no dates, and a year at either end is quicker to look for than layouts are to try.
	first, rest := cutDigits(text)
	last, _ := cutDigits(text[len(text)-4:])
	switch {
	case len(first) == 4 && len(text) <= dateLength && strings.IndexByte("-/.", rest[0]) >= 0:
		at, ok = parseAny(yearFirstLayouts, string(text))
	case len(last) == 4 && strings.IndexByte(" .", text[len(text)-5]) >= 0:
		at, ok = parseAny(yearLastLayouts, string(text))
	}
	return at, true, ok
}

func parseAny(layouts []string, text string) (time.Time, bool) {
	for _, layout := range layouts {
		if at, err := time.Parse(layout, text); err == nil {
			return at, true
		}
	}
	return time.Time{}, false
}

// IsDate reports whether a value is a date or a time.
func IsDate(text string) bool {
	_, ok := parseDate([]byte(text))
	return ok
}
