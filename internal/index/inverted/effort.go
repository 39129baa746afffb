package inverted

const (
	// effortPerYield is about 0.2 ms of work, which is well under a turn at an index node.
	effortPerYield = 40_000
	// postingsPerEffort is how many postings are added up in one unit.
	postingsPerEffort = 4
)

// An Effort counts a search's work, in units of about 5 ns. A busy machine doesn't change it.
type Effort struct {
	// Yield is called after each stretch of work. If it returns false, the search stops.
	Yield func() bool
	// Wait, if it is set, runs a read from the disk, and leaves the core to other searches meanwhile.
	Wait func(read func())

	spent   int
	stopped bool
}

// Spend adds some work.
func (e *Effort) Spend(work int) {
	e.spent += work
	if e.spent >= effortPerYield && !e.stopped {
		e.spent, e.stopped = 0, !e.Yield()
	}
}

// Stop ends the search, as Yield can.
func (e *Effort) Stop() { e.stopped = true }
