package store

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// Eight loaders read pages of 10 ms for a second.
func TestScansLeaveAProcessorToWrites(t *testing.T) {
	for name, c := range map[string]struct {
		threads, pages int
		writes         bool
	}{
		"one processor":    {threads: 1, writes: true, pages: 20},
		"two processors":   {threads: 2, writes: true, pages: 100},
		"many processors":  {threads: 16, writes: true, pages: 800},
		"a store at peace": {threads: 1, pages: 800},
	} {
		synctest.Test(t, func(t *testing.T) {
			turns, end := newScanTurns(c.threads), time.Now().Add(time.Second)
			var revision, pages atomic.Uint64
			var loaders sync.WaitGroup
			for range 8 {
				loaders.Go(func() {
					for time.Now().Before(end) {
						if c.writes {
							revision.Add(1)
						}
						done := turns.take(t.Context(), revision.Load(), false)
						time.Sleep(10 * time.Millisecond)
						done()
						pages.Add(1)
					}
				})
			}
			loaders.Wait()
			require.InDelta(t, c.pages, pages.Load(), 8, name)
		})
	}
}
