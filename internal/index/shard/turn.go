package shard

// A Turn is a search's claim on one of the node's cores.
type Turn interface {
	// Yield lets other searches run, and reports whether this one is still wanted. A long search calls it after every
	// 0.2 ms or so of work.
	Yield() bool
	// Wait runs a function that waits for the disk, and leaves the core to other searches meanwhile.
	Wait(read func())
	// Borrow runs step over and over on an idle core, until it returns false or another search needs that core, and then
	// calls done. It returns at once, and reports whether there was such a core. If not, it calls neither.
	Borrow(step func() (more bool), done func()) bool
}

// onlyTurn is the Turn of a search that shares its core with no other.
type onlyTurn struct{}

func (onlyTurn) Yield() bool                     { return true }
func (onlyTurn) Wait(read func())                { read() }
func (onlyTurn) Borrow(func() bool, func()) bool { return false }

func (q *searcher) waitForDisk(read func()) {
	q.shard.diskWaits.Add(1)
	q.turn.Wait(read)
}

// Wait and Borrow pass the search's turn on to the engine.
func (q *searcher) Wait(read func())                          { q.turn.Wait(read) }
func (q *searcher) Borrow(step func() bool, done func()) bool { return q.turn.Borrow(step, done) }
