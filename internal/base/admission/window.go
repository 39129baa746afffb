package admission

import (
	"slices"
	"time"
)

// A window says how many of a caller's requests may work at a time: as many as keep the cluster busy, and no more,
// since the rest would only wait further on, where each has already cost a call to every shard. By Little's law that is
// their rate, times their time without a queue, plus the queueing that is allowed. Each request says how long it
// queued (Ticket.NoteRound), and the median counts.
//
// Nodes work in batches, so short queues cost rate, and a noisy host's delays can't be told from a queue. So a window
// is usually loose: it allows the best recent rate a long queue, which only keeps the shards from shedding.
//
// It is tight while its caller is pressed: asks for far more than the cluster answers. Many must be refused then in any case,
// and the rest may as well be quick, so it is steered to a short queue. A loose window would take all that the tight
// ones gave up. So shards repeat in their replies that a caller is pressed, and its windows turn tight at every gateway.
// Those see the same queues and cut by the same part, and each adds the same amount back, so they come to be equal.
//
// A window refuses nothing. Requests wait for it, and overload.go says when they have waited in vain.
//
// journal/admission-by-queueing.md has the measurements.
const (
	looseQueueing, leastLoose = 150 * time.Millisecond, 96
	// aimedTime is a median that leaves most answers inside 80 ms. A tight window allows the queueing that the rest of a
	// request's time leaves of that, within bounds.
	aimedTime, leastQueueing, mostQueueing = 64 * time.Millisecond, 24 * time.Millisecond, 48 * time.Millisecond
	// What a window meets while it has room is the hosts' noise, which no cut would cure. aboveNoise is allowed beyond it.
	aboveNoise, noiseSpan = 12 * time.Millisecond, 32
	leastTight            = 4
	// A caller is pressed once farMore times its rate, and more than its best, has been asked for throughout pressedAfter.
	// Word of it counts for as long.
	farMore, pressedAfter = 1.3, 400 * time.Millisecond
	// A tight window is not cut to below leastRate of its loose rate. If that holds it for futileAfter, and the delay
	// doesn't fall, the delay is no queue, and the window is loosened for looseFor. That begins at a multiple of looseEvery
	// on the wall clock: were gateways to take turns, each would find the others' queue, and none would stop.
	leastRate, futileAfter, looseFor, looseEvery = 0.7, time.Second, 500 * time.Millisecond, 2 * time.Second
	// futileAfter is at least futileTimes as long as a request takes, since a cut shows only in later ones.
	futileTimes = 5
	// increment is what each round adds to a tight window.
	increment = 0.5
	// A round lasts shortestRound, and until it has fewestSamples or has lasted longestRound.
	shortestRound, longestRound, fewestSamples = 80 * time.Millisecond, time.Second, 5
	// rateSpan is about how long a time the mean rates reflect, and bestSpan how long the best is remembered.
	rateSpan, bestSpan = 300 * time.Millisecond, 5 * time.Second
	// longestWork is the most that one request counts as.
	longestWork = 2 * time.Second
)

type window struct {
	// size is 0 while no request says how long it queued. There is no bound then.
	size    float64
	working int
	tight   bool
	// pressed is for how long more has been asked for than was answered. heard is when a shard last said so of any gateway.
	pressed time.Duration
	heard   time.Time
	// futile is for how long only leastRate has kept it from being cut. The median was uncured when that began.
	// loosened is when that last went on for too long.
	futile, uncured time.Duration
	loosened        time.Time

	// The round under way counts the requests that have asked and been answered. It has the times and the queueing of
	// those that began after the last cut.
	began, cut      time.Time
	asked, answered int
	times           durations
	queueing        []time.Duration
	// wholeTimes has the times from Begin to Close, which take in the wait for the window and the sending of the answer.
	wholeTimes durations

	// noise is the usual median while there is room.
	noise time.Duration
	// These are moving means, in requests a second. While the window is tight, bestRate doesn't fall, and looseRate
	// stays what rate was before.
	askedRate, rate, bestRate, looseRate float64
}

func (w *window) hasRoom() bool { return w.size == 0 || float64(w.working) < w.size }

func (w *window) isPressed() bool { return w.pressed >= pressedAfter }

// ask counts a request that wants to work. What was measured before a long pause is forgotten.
func (w *window) ask(now time.Time) {
	if w.working == 0 && now.Sub(w.began) > 2*longestRound {
		*w = window{began: now}
	}
	w.asked++
}

// leave takes a request that has ended.
func (w *window) leave(t *Ticket, now time.Time) {
	w.working--
	if !t.wasShed {
		w.answered++
	}
	if t.queueing >= 0 && !t.inCrowd && !t.began.Before(w.cut) {
		w.times.add(now.Sub(t.began), longestWork)
		w.queueing = append(w.queueing, t.queueing)
	}
}

// advance ends the round under way, if that is due.
func (w *window) advance(now time.Time) {
	lasted := now.Sub(w.began)
	if lasted < shortestRound || len(w.queueing) < fewestSamples && lasted < longestRound {
		return
	}
	w.measureRates(lasted)
	w.tight = (w.isPressed() || now.Sub(w.heard) < pressedAfter) && now.Sub(w.loosened) >= looseFor
	w.resize(now, lasted)
	w.began, w.asked, w.answered = now, 0, 0
	w.times, w.wholeTimes, w.queueing = durations{}, durations{}, w.queueing[:0]
}

func (w *window) measureRates(lasted time.Duration) {
	weight := min(1, lasted.Seconds()/rateSpan.Seconds())
	w.askedRate += weight * (float64(w.asked)/lasted.Seconds() - w.askedRate)
	w.rate += weight * (float64(w.answered)/lasted.Seconds() - w.rate)
	if !w.tight {
		w.bestRate *= max(0, 1-lasted.Seconds()/bestSpan.Seconds())
		w.looseRate = w.rate
	}
	w.bestRate = max(w.bestRate, w.rate)
	w.pressed += min(lasted, pressedAfter/2) // one stall is not enough
	if w.askedRate <= max(w.bestRate, farMore*max(w.rate, w.looseRate)) {
		w.pressed = 0
	}
}

func (w *window) resize(now time.Time, lasted time.Duration) {
	if len(w.queueing) == 0 {
		w.size = 0
		return
	}
	slices.Sort(w.queueing)
	median := w.queueing[(len(w.queueing)-1)/2]
	mean := max(w.times.mean(), median, time.Millisecond)
	unqueued := mean - median
	latestRate := float64(w.answered) / lasted.Seconds() // after a step in load, it is ahead of the means
	// The few that met a stall raise the mean time alone. Taken for work, that would let this gateway's backlog pass the others'.
	var queued durations
	for _, q := range w.queueing {
		queued.add(q, longestWork)
	}
	loose := max(leastLoose, max(w.bestRate, latestRate)*(min(unqueued, mean-queued.mean())+looseQueueing).Seconds())
	if !w.tight && w.hasRoom() {
		w.noise += (min(median, mostQueueing) - w.noise) / noiseSpan
	}
	if !w.tight {
		w.size, w.futile, w.uncured = loose, 0, median
		return
	}
	allowed := min(max(aimedTime-max(unqueued, w.wholeTimes.mean()-median), leastQueueing, w.noise+aboveNoise), mostQueueing)
	// spare is the part by which requests could take longer. The size follows half of it, since a round is a small sample.
	spare := float64(allowed-median) / float64(mean)
	size := max(w.size, leastTight) * min(2, 1+spare/2)
	if spare < 0 {
		size, w.cut = min(size, max(w.rate, latestRate)*(unqueued+allowed).Seconds()), now
	}
	least := max(leastTight, leastRate*w.looseRate*mean.Seconds())
	// No request starts while a cut takes effect, so a deeper one would have all that wait refused, whoever they are for.
	gentle := float64(w.working) - w.rate*(shortWait/2).Seconds()
	w.size = min(loose, max(least, gentle, size+increment))
	w.futile += lasted
	if spare >= 0 || least < max(size, gentle) || median < w.uncured*3/4 {
		w.futile, w.uncured = 0, median
	}
	if due := now.Truncate(looseEvery); w.futile >= max(futileAfter, futileTimes*mean) && w.began.Before(due) {
		w.size, w.loosened = loose, due
	}
}
