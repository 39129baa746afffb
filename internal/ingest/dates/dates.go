// Package dates reads the dates and times that people write, and refuses those that could mean two things.
package dates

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
	zoneLayouts  = []string{"Z07:00", "Z0700", "Z07", " Z07:00", " Z0700", " UTC", " GMT"}
)

// Parse reads a time, and leaves it to the caller to name the field in an error. A time of day needs an offset of its own or a zone. A bare date is that day's start.
func Parse(spelling string, zone *time.Location) (time.Time, error) {
	var found []time.Time
	var given timeParts
	text := strings.ToUpper(strings.Join(strings.Fields(spelling), " "))
	for _, date := range dateLayouts {
		if at, parts, ok := parseAfter(date, text); ok {
			found, given = append(found, at), parts
		}
	}
	switch {
	case len(found) == 0:
		return time.Time{}, fmt.Errorf("%q is not a date; write it like 2030-12-31 or 2030-12-31T17:00:00Z", spelling)
	case !found[0].Equal(found[len(found)-1]):
		return time.Time{}, fmt.Errorf("%q could be %s or %s; write the one that you mean",
			spelling, found[0].Format(time.DateOnly), found[len(found)-1].Format(time.DateOnly))
	case given == dateOnly:
		return StartOfDay(zone, found[0]), nil
	case given == dateAndClock:
		return OnClocksOf(zone, found[0])
	default:
		return found[0], nil
	}
}

// timeParts says how much of a time was written.
type timeParts int

const (
	dateOnly timeParts = iota
	dateAndClock
	dateClockAndZone
)

// parseAfter tries one layout of the date with every layout of the rest.
func parseAfter(date, text string) (at time.Time, given timeParts, ok bool) {
	at, err := time.Parse(date, text)
	if err == nil {
		return at, dateOnly, true
	}
	if wrong, ok := errors.AsType[*time.ParseError](err); !ok || !strings.HasPrefix(wrong.Message, ": extra text") {
		return time.Time{}, 0, false
	}
	for _, clock := range clockLayouts {
		if at, err := time.Parse(date+clock, text); err == nil {
			return at, dateAndClock, true
		}
		for _, zone := range zoneLayouts {
			if at, err := time.Parse(date+clock+zone, text); err == nil {
				return at, dateClockAndZone, true
			}
		}
	}
	return time.Time{}, 0, false
}
