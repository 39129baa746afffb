package admission

import (
	"math"
	"slices"
	"time"
)

// An overloaded lane lets as many requests work as keep the cluster busy, and no more, since the rest would only wait
// further on. By Little's law that is the rate at which requests end, times the time that each is allowed.
//
// Only queueing may shrink the window. So a request is always allowed longer than it takes without a queue,
// however long that is, and while there is no queue the window grows in every round. To see that time, the lane
// now and then lets the queues drain, as TCP's BBR does. It does so by the wall clock, so that all gateways and clients
// drain together, and none takes the others' queue for a delay. Nothing is remembered for longer than two such probes.
//
// journal/overload-window.md has the measurements.
const (
	// leastAllowed is a mean that leaves nearly all answers inside 80 ms. A shorter queue would gain nothing, and
	// would cost rate, since nodes work in batches.
	leastAllowed = 30 * time.Millisecond
	// leastQueue is how long requests may wait on average, beyond the time that they take without a queue.
	leastQueue = 12 * time.Millisecond
	// shortestRound is long enough for a mean and a rate to be worth something.
	shortestRound = 100 * time.Millisecond
	drainEvery    = 2 * time.Second
	leastWindow   = 8
	// longestWork is the most that one request counts as. Those of an overloaded cluster take far over longestSample.
	longestWork = 2 * time.Second
)

// A round describes the requests that ended in a span of time, which is at least as long as they took on average.
type round struct {
	rate  float64
	mean  time.Duration
	ended time.Time
}

// A window measures a lane's work, and says how many requests should work at a time in an overload.
type window struct {
	// ended has the requests of the round under way, which started at began.
	ended durations
	began time.Time
	// rounds has the recent ones, oldest first.
	rounds []round
	// draining counts down the two rounds of a probe: the queues empty in the first, and the second is timed without them.
	draining int
	// rate is in requests a second, and allowed is the mean time that they may take. Both follow from rounds.
	rate    float64
	allowed time.Duration
}

// advance ends the round under way, if that is due.
func (w *window) advance(now time.Time) {
	least := shortestRound
	if w.draining == 2 {
		least = 2 * w.allowed // by then nearly all that met the queue have ended
	}
	if now.Sub(w.began) < max(least, w.ended.mean()) {
		return
	}
	w.rounds = slices.DeleteFunc(w.rounds, func(r round) bool { return now.Sub(r.ended) > 2*drainEvery })
	if w.ended.count > 0 {
		w.rounds = append(w.rounds, round{float64(w.ended.count) / now.Sub(w.began).Seconds(), w.ended.mean(), now})
	}
	w.draining = max(0, w.draining-1)
	if w.began.Before(now.Truncate(drainEvery)) {
		w.draining = 2
	}
	w.ended, w.began = durations{}, now
	w.estimate()
}

func (w *window) estimate() {
	w.rate, w.allowed = 0, leastAllowed
	if len(w.rounds) == 0 {
		return
	}
	// The best round counts for both. Were the rate a mean, slow moments would pass for a queue, and shrink the window
	// without end.
	unqueued := longestWork
	for _, r := range w.rounds {
		w.rate, unqueued = max(w.rate, r.rate), min(unqueued, r.mean)
	}
	w.allowed = max(leastAllowed, unqueued+max(leastQueue, unqueued/4))
}

func (w *window) size() int {
	if w.rate == 0 {
		return math.MaxInt
	}
	allowed := w.allowed
	if w.draining > 0 {
		allowed = max(leastAllowed/2, allowed/4)
	}
	return max(leastWindow, int(math.Ceil(w.rate*allowed.Seconds())))
}
