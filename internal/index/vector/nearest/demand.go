package nearest

import (
	"sync/atomic"
	"time"
)

// A segment is in demand while it has had about demandStep wide searches, or more, within demandTime.
const demandStep, demandTime = 256, 30 * time.Second

// The tables of popular stripes are small, and a peak that finds none is an overload. So they outlast demand by this long.
const popularGrace = time.Hour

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
func (s *Segment) IsInDemand(now time.Time) bool { return s.tables.demand.since(now) < demandTime }

func (d *demand) since(now time.Time) time.Duration { return now.Sub(time.Unix(0, d.previous.Load())) }

// DropIdleTable is DropTable for the tables that are not worth other data's memory.
func (s *Segment) DropIdleTable(now time.Time) (freed int) {
	switch idle := s.tables.demand.since(now); {
	case idle < demandTime:
		return 0
	case idle < popularGrace:
		return s.tables.drop(s.tables.isWhole)
	}
	return s.DropTable()
}
