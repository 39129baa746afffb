package write

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/state"
)

// A hundred moves from one folder are over their budgets together. The first may leave the others little to do, or not.
func TestWritesAreRehearsedOnlyIfTheyAreStillHeavyAfterTheFirst(t *testing.T) {
	for staysHeavy, want := range map[bool]int32{false: 1, true: 100} {
		synctest.Test(t, func(t *testing.T) {
			var heavy heavyWrites
			var rehearsals, saved atomic.Int32
			var callers sync.WaitGroup
			mayEnd := make(chan struct{})
			withinBudget := func() (*wire.Outcome, error) {
				if staysHeavy || saved.Load() == 0 {
					return nil, refusal.Unavailable(state.OverBudget, "too much work")
				}
				return &wire.Outcome{}, nil
			}
			rehearsed := func() (*wire.Outcome, error) {
				rehearsals.Add(1)
				<-mayEnd
				saved.Add(1)
				return &wire.Outcome{}, nil
			}
			for range 100 {
				callers.Go(func() {
					_, err := heavy.offer(t.Context(), "feed", withinBudget, rehearsed)
					assert.NoError(t, err)
				})
			}
			synctest.Wait()
			close(mayEnd)
			callers.Wait()
			require.Equal(t, want, rehearsals.Load())
		})
	}
}
