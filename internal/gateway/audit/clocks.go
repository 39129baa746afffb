package audit

import (
	"math"
	"time"

	"larkmoor.example/picket/internal/consistency/token"
)

// A reading is what one replica's clock said, at some moment between asked and heard.
type reading struct {
	// clock is in microseconds since 1970.
	clock        int64
	asked, heard time.Time
}

// readings has the clocks of a majority of each store. They order two events on different gateways without
// trusting either gateway's clock, or any two clocks to agree: two majorities share a replica, so if one event's
// after is later than another's before, that one replica's clock puts them in order.
type readings [2][]reading

// atLeast returns the least that a replica's clock advances, in microseconds, while a gateway's measures d.
func atLeast(d time.Duration) int64 { return (d - d/1000).Microseconds() }

// after returns a time that all the clocks had passed at a moment since their reading, or 0 if any is unknown.
func (r *readings) after(moment time.Time) int64 {
	earliest := int64(math.MaxInt64)
	for _, of := range token.Stores {
		if len(r[of]) == 0 {
			return 0
		}
		for _, read := range r[of] {
			earliest = min(earliest, read.clock+atLeast(moment.Sub(read.heard)))
		}
	}
	return earliest
}

// before returns a time that none of the clocks had passed at a moment. It needs readings that were asked for
// since, because a gateway's own measure of time stands still while its machine is suspended.
func (r *readings) before(moment time.Time) (latest int64, ok bool) {
	for _, of := range token.Stores {
		if len(r[of]) == 0 {
			return 0, false
		}
		for _, read := range r[of] {
			if read.asked.Before(moment) {
				return 0, false
			}
			latest = max(latest, read.clock+1-atLeast(read.asked.Sub(moment)))
		}
	}
	return latest, true
}
