package pages

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"larkmoor.example/picket/internal/base/clock"
)

// leastSlack is what the heap may always have beyond a quarter more than is live, so that it is never collected without end.
const leastSlack = 32 << 20

// LimitGarbage has Go collect sooner, and return its free pages, before its heap takes over half of the reserve.
// Derived data has gone by then. It never raises a limit that GOMEMLIMIT has set.
func LimitGarbage(ctx context.Context) {
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/gc/heap/live:bytes"},
	}
	most := int(debug.SetMemoryLimit(-1))
	for limit := most; MachineMemory() > 0 && clock.Sleep(ctx, clock.OnBeat(250*time.Millisecond)); {
		metrics.Read(samples)
		held, live := int(samples[0].Value.Uint64()-samples[1].Value.Uint64()), int(samples[2].Value.Uint64())
		want := min(most, heapLimit(held, live, Spare()+reserve(int(MachineMemory()))/2))
		// Setting it stops the world, so small drifts are left alone.
		if drift := max(want-limit, limit-want); drift > max(leastSlack, want-held)/4 {
			limit = want
			debug.SetMemoryLimit(int64(limit))
		}
	}
}

func heapLimit(held, live, room int) int { return max(held+room, live+live/4+leastSlack) }
