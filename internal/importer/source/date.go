package source

import (
	"errors"
	"fmt"
	"strings"
	"time"
)

// The spellings that can be read only one way. Both orders of day and month are
// listed, and a date that fits both must mean the same day in both.
var (
	dateLayouts = []string{
		"2006-1-2", "2006/1/2", "2006.1.2", "20060102",
		"2 Jan 2006", "2 January 2006", "2-Jan-2006", "Jan 2, 2006", "January 2, 2006", "Mon, 2 Jan 2006",
		"2.1.2006", "2/1/2006", "1/2/2006", "2-1-2006", "1-2-2006",
	}
	clockLayouts = []string{"T15:04:05", " 15:04:05", "T15:04", " 15:04", " 3:04:05 PM", " 3:04 PM"}
	zoneLayouts  = []string{"", "Z07:00", "Z0700", "Z07", " Z07:00", " Z0700", " UTC", " GMT"}
)

// parseTime reads an expiry. With no zone it is in UTC, and a bare date is that day's start.
func parseTime(spelling string) (time.Time, error) {
	var found []time.Time
	text := strings.ToUpper(strings.Join(strings.Fields(spelling), " "))
	for _, date := range dateLayouts {
		if at, ok := parseAfter(date, text); ok {
			found = append(found, at)
		}
	}
	switch {
	case len(found) == 0:
		return time.Time{}, fmt.Errorf("expires_at %q is not a date; write it like 2030-12-31 or 2030-12-31T17:00:00Z", spelling)
	case !found[0].Equal(found[len(found)-1]):
		return time.Time{}, fmt.Errorf("expires_at %q could be %s or %s; write the one that you mean",
			spelling, found[0].Format(time.DateOnly), found[len(found)-1].Format(time.DateOnly))
	}
	return found[0], nil
}

// parseAfter tries one layout of the date with every layout of the rest.
func parseAfter(date, text string) (time.Time, bool) {
	if at, err := time.Parse(date, text); err == nil {
		return at, true
	} else if wrong, ok := errors.AsType[*time.ParseError](err); !ok || !strings.HasPrefix(wrong.Message, ": extra text") {
		return time.Time{}, false
	}
	for _, clock := range clockLayouts {
		for _, zone := range zoneLayouts {
			if at, err := time.Parse(date+clock+zone, text); err == nil {
				return at, true
			}
		}
	}
	return time.Time{}, false
}
