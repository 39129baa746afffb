package shard

import (
	"sync/atomic"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

// A lendingTurn has some idle cores, each of which is wanted back after so many steps.
type lendingTurn struct {
	onlyTurn
	idle  atomic.Int64
	steps int
}

func newLendingTurn(idle, steps int) *lendingTurn {
	t := &lendingTurn{steps: steps}
	t.idle.Store(int64(idle))
	return t
}

func (t *lendingTurn) Borrow(step func() bool, done func()) bool {
	if t.idle.Load() == 0 {
		return false
	}
	t.idle.Add(-1)
	work := func() {
		for n := 0; n < t.steps && step(); n++ {
			continue
		}
		t.idle.Add(1)
		done()
	}
	if t.steps == 1 { // so that helpers are sure to get shares, however small those are
		work()
	} else {
		go work()
	}
	return true
}

// checkSplit requires that helpers and stripes change nothing in a search by words.
func (w *twin) checkSplit(req *wire.ShardSearchRequest) {
	want := w.shard.Search(req)
	for _, steps := range []int{0, 1, 1000} {
		require.Equal(w.t, want, w.shard.SearchInTurns(req, newLendingTurn(3, steps)), "with helpers that take %d shares", steps)
	}
	if got, _, _ := w.searchInStripes(req, 3); len(want)+len(got) > 0 {
		require.Equal(w.t, want, got, "in stripes")
	}
}
