package copies

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The other machine is away for a moment. Its nodes refuse everything, or answer pings and take no write.
func TestTheCopyLeavesTheMachineAgainAsSoonAsItCan(t *testing.T) {
	far := []string{"versions-0", "index-0-1"}
	for _, hangs := range []bool{false, true} {
		for _, away := range []time.Duration{time.Second, 2 * time.Second, 13 * time.Second} {
			inRunningWorld(t, func(w *world, delays *sync.Map) {
				w.respond()
				for _, name := range far {
					if hangs {
						delays.Store(name, time.Hour)
					} else {
						w.down.Store(name, true)
					}
				}
				began := time.Now()
				w.respond()
				for time.Since(began) < away {
					waited, _ := w.respond()
					require.Zero(t, waited, "trying the far nodes again holds up no response")
					time.Sleep(100 * time.Millisecond)
				}
				w.down.Clear()
				delays.Clear()
				time.Sleep(time.Second)
				for range 30 {
					w.respond()
					require.Contains(t, far, w.stream.Keeper(), "hangs %v, away for %v", hangs, away)
					time.Sleep(500 * time.Millisecond)
				}
			})
		}
	}
}
