package replica

import (
	"cmp"
	"time"

	"larkmoor.example/picket/internal/schema/wire"
)

// DateTolerance is how much earlier than its sending a write may be dated. Clocks that differ by less count as agreeing.
const DateTolerance = 500 * time.Millisecond

// A dater gives a leader's entries their dates, in microseconds since 1970.
//
// An entry has the date that its write carries, which its sender has checked against a majority's clocks. The leader's
// own wall clock can make no date later than that majority has vouched for: it only caps the dater's count.
type dater struct {
	// vouched is the latest time known to have passed, and at is the monotonic clock's reading then.
	vouched int64
	at      time.Duration
	floor   int64
}

// noteFloor takes the store's time floor, so that a new leader knows the time before it has had a write.
func (d *dater) noteFloor(floor int64, now time.Duration) {
	if floor < d.floor { // the operator says that the clocks were ahead
		*d = dater{}
	}
	if floor > d.floor && floor > d.count(now) {
		d.vouched, d.at = floor, now
	}
	d.floor = floor
}

// count returns the vouched time plus what has elapsed since, or 0 if nobody has vouched for any.
func (d *dater) count(now time.Duration) int64 {
	if d.vouched == 0 {
		return 0
	}
	return d.vouched + (now - d.at).Microseconds()
}

// date takes what an entry's write carries, or 0. A write that has none, or was held up on its way, is dated by the count.
func (d *dater) date(carried int64, wall time.Time, now time.Duration) int64 {
	count := d.count(now)
	if carried == 0 && count == 0 { // a new store's first entries
		return wall.UnixMicro()
	}
	own := min(count, wall.UnixMicro())
	if carried != 0 && carried > own-DateTolerance.Microseconds() { // also if earlier, so that the count can't stay ahead
		d.vouched, d.at = carried, now
		return carried
	}
	return own
}

func (r *Replica) noteTimeFloor() {
	r.dater.noteFloor(r.state.Load().TimeFloor(), r.cfg.Host.Elapsed())
}

// dateEntry replaces the date that an entry's write carries with the entry's own.
func (r *Replica) dateEntry(entry *wire.LogEntry) {
	r.noteTimeFloor()
	wall := r.cfg.Host.Now()
	switch {
	case entry.Fork == nil:
		entry.Time = r.dater.date(entry.Time, wall, r.cfg.Host.Elapsed())
	case r.state.Load().Protocol() < wire.RulesProtocol: // counters jump past the entry's date
		entry.Time = wall.UnixMicro()
	default: // no lost write was made before the floor, whichever clocks dated those that survive
		entry.Fork.Clock = wall.UnixMicro()
		entry.Time = cmp.Or(r.dater.floor, entry.Fork.Clock)
	}
}
