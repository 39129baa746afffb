package admission

import (
	"runtime/metrics"
	"time"
)

// longestSample keeps one request that was stuck from deciding a mean.
const longestSample = 250 * time.Millisecond

// durations collects how long requests took, not counting the time that they were queued.
type durations struct {
	count int
	sum   time.Duration
}

func (s *durations) add(took, limit time.Duration) {
	s.count++
	s.sum += min(took, limit)
}

// schedulerWaits reads how long goroutines have been runnable before they ran. That includes
// the kernel's delay in waking a thread, so it also sees other processes on the same cores.
type schedulerWaits struct {
	sample         [1]metrics.Sample
	count, seconds float64
}

func (w *schedulerWaits) meanSinceLast() time.Duration {
	w.sample[0].Name = "/sched/latencies:seconds"
	metrics.Read(w.sample[:])
	histogram := w.sample[0].Value.Float64Histogram()
	var count, seconds float64
	for i, n := range histogram.Counts {
		count += float64(n)
		seconds += float64(n) * max(0, histogram.Buckets[i])
	}
	mean := (seconds - w.seconds) / max(1, count-w.count)
	w.count, w.seconds = count, seconds
	return time.Duration(mean * float64(time.Second))
}

// IsCongested reports whether each of the process's threads has several goroutines waiting for it at this moment.
// So none falls idle if no new work begins. journal/full-gateway.md has the measurements.
func IsCongested() bool {
	const waitingPerThread = 2
	sample := [1]metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(sample[:])
	return int(sample[0].Value.Uint64()) >= waitingPerThread*Threads()
}
