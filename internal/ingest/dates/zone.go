package dates

import (
	"fmt"
	"slices"
	"time"
	_ "time/tzdata" // Windows and small containers have no zones of their own
)

// ParseZone reads a zone's name, such as Europe/Berlin or UTC, or an offset, such as +01:00.
func ParseZone(name string) (*time.Location, error) {
	if at, err := time.Parse("-07:00", name); err == nil {
		_, offset := at.Zone()
		return time.FixedZone(name, offset), nil
	}
	zone, err := time.LoadLocation(name)
	if err != nil || name == "" {
		return nil, fmt.Errorf("the zone %q is unknown; name one like Europe/Berlin, UTC or +01:00", name)
	}
	return zone, nil
}

// instantsOf returns, in order, the instants at which a zone's clocks show a reading. The reading is
// given as a time in UTC. There are none when the clocks skip it, and two when they go back over it.
func instantsOf(zone *time.Location, reading time.Time) (instants []time.Time) {
	const day = 24 * time.Hour
	for _, near := range []time.Duration{-day, day} {
		_, offset := reading.Add(near).In(zone).Zone()
		at := reading.Add(-time.Duration(offset) * time.Second).In(zone)
		if _, actual := at.Zone(); actual == offset {
			instants = append(instants, at)
		}
	}
	return slices.CompactFunc(instants, time.Time.Equal)
}

// OnClocksOf returns the one instant that a time of day without a zone means.
func OnClocksOf(zone *time.Location, reading time.Time) (time.Time, error) {
	shown := reading.Format(time.DateTime)
	if zone == nil {
		return time.Time{}, fmt.Errorf("%s has a time of day but no zone; "+
			"pass --zone, such as --zone Europe/Berlin or --zone UTC, or give it an offset", shown)
	}
	switch instants := instantsOf(zone, reading); len(instants) {
	case 0:
		return time.Time{}, fmt.Errorf("%s doesn't exist in %s, whose clocks skip it; choose another time",
			shown, zone)
	case 1:
		return instants[0], nil
	default:
		return time.Time{}, fmt.Errorf("%s comes twice in %s; write %s or %s",
			shown, zone, instants[0].Format(time.RFC3339), instants[1].Format(time.RFC3339))
	}
}

// StartOfDay returns a day's first instant in a zone, or in UTC if there is none.
func StartOfDay(zone *time.Location, midnight time.Time) time.Time {
	if zone == nil {
		return midnight
	}
	if instants := instantsOf(zone, midnight); len(instants) > 0 {
		return instants[0]
	}
	_, skip := midnight.AddDate(0, 0, -1).In(zone).ZoneBounds() // the clocks skip midnight
	return skip
}
