package fanout

import "sync/atomic"

// A budget pays for every call that adds to the load of one shard, on one route: a hedge, a move from a silent replica,
// or the repeat of a search that was shed. It allows about one for ten calls, so that overload doesn't feed itself.
// Were it shared among shards, the slowest would get all of it, and double its load.
//
// A call that takes the place of one at a stalled or failed replica adds nothing, and is free.
type budget struct{ spent atomic.Int64 }

const (
	extraCost = 10
	// These are how many calls the budget may be behind. Hedges leave a reserve, which covers the calls that a replica
	// holds when it stops, since it is then given no more. One that falls silent again and again is only busy.
	hedgeBurst, withReserve = 50, 150
)

func (b *budget) earn() {
	if b.spent.Load() > 0 {
		b.spent.Add(-1)
	}
}

func (b *budget) spend(burst int64) bool { return b.spendOn(1, burst) }

func (b *budget) spendOn(calls, burst int64) bool {
	if b.spent.Load() >= extraCost*burst {
		return false
	}
	b.spent.Add(calls * extraCost)
	return true
}
