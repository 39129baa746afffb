package nearest

import (
	"sync/atomic"
	"time"
)

// A segment is in demand while it has had about demandStep wide searches, or more, within demandTime.
const demandStep, demandTime = 256, 30 * time.Second

// demand counts the wide searches by vector alone. Those with words gain less from tables than from their postings.
type demand struct {
	searches atomic.Int64
	// last and previous are when the count last passed a step, and the time before, in nanoseconds since 1970.
	last, previous atomic.Int64
}

func (d *demand) count() {
	if d.searches.Add(1)%demandStep == 0 {
		d.previous.Store(d.last.Swap(time.Now().UnixNano()))
	}
}

// IsInDemand reports whether wide searches come so often that further tables are worth other data's memory.
func (s *Segment) IsInDemand(now time.Time) bool {
	return now.Sub(time.Unix(0, s.tables.demand.previous.Load())) < demandTime
}
