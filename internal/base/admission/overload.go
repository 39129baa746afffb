package admission

import (
	"math"
	"time"
)

// A burst, a step in load or a slow disk leaves a backlog that passes, so requests wait in order and none is refused.
// A backlog that lasts means that more is asked for than the cluster can do. Serving it in order would make every
// answer late, so three things change until it has gone:
//
//   - The caller's newest requests go first.
//   - Its oldest are refused at once, which frees its connections. Beside another caller it may keep a far longer
//     queue: a flood would only send them again, and refusing it over and over would cost the other caller.
//   - Fewer requests work at a time, until they take overloadTarget. That empties the queues further on, at the
//     processors and the index nodes, where work would be wasted by refusing it. If the lane gets less done for it,
//     then requests were not slow for waiting on each other, and more may work again.
const (
	// lastingBacklog is how many adjustments a backlog must last.
	lastingBacklog = int(time.Second / adjustEvery)
	// overloadTarget is a mean, which leaves nearly all answers inside 80 ms.
	overloadTarget = 25 * time.Millisecond
	// overloadPeriod is long enough for a change of the bound to show.
	overloadPeriod = 200 * time.Millisecond
	// rateMemory is the part of its best rate that a lane still expects a period later, and targetMemory
	// the part of a raised target that is left by then.
	rateMemory, targetMemory = 0.99, 0.98
	// Rates are noisy. So a lower one is put down to the bound only once that has shrunk to clearCut of what it was,
	// and for convincingCuts periods in a row.
	clearCut, convincingCuts = 0.7, 2
	leastBusy                = 8
	// longestWork is the most that one request counts as. Those of an overloaded cluster take far over longestSample.
	longestWork = 2 * time.Second
)

// A backlog follows how long one caller's queue has been long.
type backlog struct {
	// age counts up while the queue is long, and down while it is not.
	age       int
	overloads bool
}

func (b *backlog) observe(isLong bool) {
	if isLong {
		b.age = min(lastingBacklog, b.age+1)
	} else {
		b.age = max(0, b.age-2)
	}
	b.overloads = b.age == lastingBacklog || b.overloads && b.age > 0
}

// An overload is what a lane knows of the work that it gets done.
type overload struct {
	// work has the requests that have ended since the period began.
	work  durations
	began time.Time
	// bestRate is the most requests a second that ended in a recent period of overload.
	bestRate float64
	// bestBound is the bound on working requests in that period.
	bestBound float64
	// costlyCuts counts the periods in a row whose lower bound has cost rate.
	costlyCuts int
	// quickest is the least mean time of a period of this overload, and target what the mean is steered to.
	quickest, target time.Duration
	// adjusted is when CatchUp last made an adjustment.
	adjusted time.Time
}

// shed makes room in the queue of a caller that overloads the lane, and leaves it long enough to count as a backlog.
func (l *Lane) shed(a *account) {
	longest := l.limits.Backlog * 5 / 4
	if l.hasNeighbour(a) {
		longest = l.limits.Backlog * 8
	}
	for a.backlog.overloads && len(a.queue) > longest {
		a.dequeue(0, false)
	}
}

// CatchUp makes the adjustments against overload that have come due, for a lane that Regulate doesn't run.
// Call it before each Open.
func (l *Lane) CatchUp() {
	const enough = 10 * time.Second // to undo any overload
	now := time.Now()
	l.mu.Lock()
	elapsed := min(now.Sub(l.overload.adjusted), enough).Truncate(adjustEvery)
	if elapsed > 0 {
		l.overload.adjusted = now
	}
	l.mu.Unlock()
	for ago := elapsed - adjustEvery; ago >= 0; ago -= adjustEvery {
		l.controlOverload(now.Add(-ago))
	}
}

// controlOverload is called at every adjustment.
func (l *Lane) controlOverload(now time.Time) {
	if l.limits.Backlog == 0 {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	overloaded := false
	for _, a := range l.accounts {
		a.backlog.observe(len(a.queue) > l.limits.Backlog)
		overloaded = overloaded || a.backlog.overloads && a.used[cost] < l.shareOf(a)
	}
	o := &l.overload
	// Requests that began under the last bound say little of this one, so a period outlasts them.
	if period := now.Sub(o.began); period >= max(overloadPeriod, o.work.mean()) {
		bound := float64(l.bounds[busy])
		bound *= o.nextFactor(overloaded, bound, period)
		l.bounds[busy] = min(l.limits.Busy, max(leastBusy, int(bound)))
		o.work, o.began = durations{}, now
	}
}

// nextFactor returns what to multiply the bound on working requests by, at the end of a period.
func (o *overload) nextFactor(overloaded bool, bound float64, period time.Duration) float64 {
	const mostGrowth, mostShrinking = 1.25, 0.7
	if !overloaded || o.work.count == 0 {
		o.bestRate, o.quickest, o.target, o.costlyCuts = 0, longestWork, overloadTarget, 0
		return mostGrowth
	}
	rate, mean := float64(o.work.count)/period.Seconds(), o.work.mean()
	if o.bestRate *= rateMemory; rate >= o.bestRate {
		o.bestRate, o.bestBound = rate, bound
	}
	o.quickest = min(mean, o.quickest)
	o.target = max(overloadTarget, time.Duration(targetMemory*float64(o.target)))
	if cut := bound / o.bestBound; cut < clearCut && rate/o.bestRate < math.Sqrt(cut) {
		o.costlyCuts++ // the cut has cost more rate than it has saved time
	} else {
		o.costlyCuts = 0
	}
	if o.costlyCuts >= convincingCuts {
		o.target = max(overloadTarget, o.quickest*3/2)
	}
	return min(mostGrowth, max(mostShrinking, o.target.Seconds()/mean.Seconds()))
}
