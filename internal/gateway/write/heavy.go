package write

import (
	"context"
	"sync"
	"time"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/state"
)

// longestHeavyWait leaves a write most of its time for a rehearsal of its own.
const longestHeavyWait = 3 * time.Second

// heavyWrites has, by author, a write that was over its budget and is being rehearsed. Such a write often leaves
// the author's others little to do: only the first move from a widely shared folder reads all of that folder.
// Rehearsed writes go one at a time, so hundreds of them would be refused while they wait.
type heavyWrites struct{ underWay sync.Map }

// offer is for a write that has been over its budget. If another of its author's is under way, it waits for that one, and
// tries within its budget once more.
func (h *heavyWrites) offer(ctx context.Context, author string, withinBudget, rehearsed func() (*wire.Outcome, error)) (*wire.Outcome, error) {
	ended := make(chan struct{})
	other, isBehind := h.underWay.LoadOrStore(author, ended)
	if !isBehind {
		defer close(ended)
		defer h.underWay.Delete(author)
		return rehearsed()
	}
	ended, _ = other.(chan struct{})
	waiting, cancel := context.WithTimeout(ctx, longestHeavyWait)
	defer cancel()
	select {
	case <-ended:
	case <-waiting.Done():
	}
	if outcome, err := withinBudget(); refusal.ReasonOf(err) != state.OverBudget {
		return outcome, err
	}
	return rehearsed()
}
