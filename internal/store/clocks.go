package store

import (
	"math"
	"slices"
	"sync"
	"time"

	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/replica"
)

// Clocks tells the time from what a store's replicas have said in polls. It dates writes, backups and archives, which
// must never be dated late: an operator takes everything before such a date to have survived a loss.
//
// Wall times are in microseconds since 1970. Durations are readings of the caller's monotonic clock.
// It is safe for concurrent use.
type Clocks struct {
	mu       sync.Mutex
	readings []clockReading
}

// A clockReading is the latest that one replica has said. It is zero until that has answered.
type clockReading struct {
	// lead is the replica's clock less the caller's monotonic one, at the least.
	lead      int64
	timeFloor int64
}

// outvoteBeyond leaves the other half of replica.DateTolerance for the delay of replies.
const outvoteBeyond = replica.DateTolerance / 2

// origin is that of the process's monotonic clock.
var origin = time.Now()

func elapsed() time.Duration { return time.Since(origin) }

// NewClocks returns Clocks that have heard none of a store's replicas.
func NewClocks(replicas int) *Clocks { return &Clocks{readings: make([]clockReading, replicas)} }

// Hear takes a replica's reply to a poll.
func (c *Clocks) Hear(replica int, reply *wire.PollResponse, sent, received time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	r := &c.readings[replica]
	r.timeFloor = reply.TimeFloor
	least, most := reply.Clock-received.Microseconds(), reply.Clock-sent.Microseconds()
	if r.lead < least || r.lead > most { // otherwise an earlier reply was quicker, and so more exact
		r.lead = least
	}
}

// Past returns a time that the caller's clock and those of a majority of the replicas have all reached, or 0 until a
// majority has been heard. A clock that is behind the store's time floor is known to be wrong, and has no say. If most
// replicas' are, the floor may be what is wrong, and all count.
func (c *Clocks) Past(own int64, now time.Duration) int64 {
	clocks, floor := c.read(now)
	majority := len(c.readings)/2 + 1
	if len(clocks) < majority {
		return 0
	}
	soundFrom := floor - replica.DateTolerance.Microseconds()
	behind, _ := slices.BinarySearch(clocks, soundFrom)
	if behind >= majority {
		return min(own, clocks[len(clocks)-majority])
	}
	past := clocks[max(behind, len(clocks)-majority)]
	if own < soundFrom {
		return past
	}
	return min(own, past)
}

// Date is Past for a write, which must not be dated early either: a restore to an earlier time would have it.
// So most of three or more replicas outvote a sender that is behind, and there is no date, but 0, while it takes an
// unheard replica to tell whether one is behind or the sender and the others are ahead.
func (c *Clocks) Date(own int64, now time.Duration) int64 {
	past, theirs := c.Past(own, now), c.Past(math.MaxInt64, now)
	if len(c.readings) > 1 && theirs-past > outvoteBeyond.Microseconds() {
		return theirs
	}
	if own-past > replica.DateTolerance.Microseconds() && c.ifUnheardAgreed(now)-past > outvoteBeyond.Microseconds() {
		return 0
	}
	return past
}

// ifUnheardAgreed returns the time that a majority would have reached, if the unheard replicas had the latest clock.
func (c *Clocks) ifUnheardAgreed(now time.Duration) int64 {
	clocks, _ := c.read(now)
	minority := (len(c.readings) - 1) / 2
	if len(clocks) <= minority {
		return 0
	}
	return clocks[minority]
}

// read returns the clocks that have been heard, earliest first, and the store's time floor.
func (c *Clocks) read(now time.Duration) (clocks []int64, floor int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, r := range c.readings {
		if r.lead != 0 {
			clocks, floor = append(clocks, r.lead+now.Microseconds()), max(floor, r.timeFloor)
		}
	}
	slices.Sort(clocks)
	return clocks, floor
}
