package metadata

import (
	"time"

	"larkmoor.example/picket/internal/schema/wire"
)

const secondsADay = 24 * 60 * 60

// DayOf returns the days from 1970 to a time.
func DayOf(t time.Time) int64 { return t.Unix() / secondsADay }

// day is DayOf for a value that is a date.
func (v Value) day() int64 { return (int64(v.Hi&payload) - secondsBias) / secondsADay }

// Age lowers the points of a match by the age of its document, which is that of the latest date among its values.
// Half of the points are safe. Of the other half, a document keeps all on its day, half after Days, a third after twice
// that, and so on. One without a date keeps none. It uses whole numbers, so that shards and gateways agree to the last bit.
func Age(points int64, values []Value, r *wire.Recency) int64 {
	kept, days := int64(0), int64(max(1, r.Days))
	for _, v := range values {
		if v.Hi&^payload == kindDate {
			kept = max(kept, points/2*days/(days+max(0, r.Today-v.day())))
		}
	}
	return points - points/2 + kept
}
