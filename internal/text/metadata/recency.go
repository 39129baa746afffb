package metadata

import (
	"math"
	"time"

	"larkmoor.example/picket/internal/schema/wire"
)

const secondsADay = 24 * 60 * 60

// DayOf returns the days from 1970 to a time.
func DayOf(t time.Time) int64 { return t.Unix() / secondsADay }

// NoDay is the day of what is not a date. It comes before all others.
const NoDay int64 = math.MinInt64

// Day is DayOf for a value.
func (v Value) Day() int64 {
	if v.Hi&^payload != kindDate {
		return NoDay
	}
	return (int64(v.Hi&payload) - secondsBias) / secondsADay
}

// Age lowers the points of a match by the age of its document, given the latest day among its values.
// Half of the points are safe. Of the other half, a document keeps all on its day, half after Days, a third after twice
// that, and so on. One without a date keeps none. It uses whole numbers, so that shards and gateways agree to the last bit.
func Age(points, day int64, r *wire.Recency) int64 {
	safe, days := points-points/2, int64(max(1, r.Days))
	if day == NoDay {
		return safe
	}
	return safe + points/2*days/(days+max(0, r.Today-day))
}
