package admission

import (
	"slices"
	"time"
)

// A window says how many of a caller's requests may work at a time. By Little's law that is their rate, times the time
// that each may take.
//
// It is usually wide: it lets a stall's worth of requests queue further on, and only keeps the shards from shedding. Nodes
// work in batches, and a slow host can't be told from a queue, so anything less would cost rate.
// So it stays wide in a slight overload, which then loses only its excess.
//
// It is narrow while its caller overloads the lane (overload.go), and asks for far more than its best rate. Many
// must be refused then in any case, and the rest may as well be quick. The rate has just been seen with a standing queue,
// so it is what the cluster can do. If answers stay late, that rate was too high, and the window is cut again.
//
// A wide window would take all that the narrow ones gave up. So shards repeat in their replies that a caller is pressed,
// and its windows narrow at every gateway where it asks for more than its best rate.
//
// A window refuses nothing. journal/patient-admission.md and slight-overloads.md have the measurements.
const (
	wideQueueing, leastWide = 600 * time.Millisecond, 96
	// mostWidening bounds how far what is asked for may count above the best rate: see wide.
	mostWidening = 1.25
	// The time without queueing counts up to mostUnqueued there. A queue that has stood for long passes for it, and would let itself grow.
	mostUnqueued = 100 * time.Millisecond
	// aimedTime is a median that leaves most answers inside 80 ms. The mean may be up to mostSkew times that.
	aimedTime, mostSkew = 55 * time.Millisecond, 1.3
	// A narrow window allows leastQueueing however long the rest takes.
	leastQueueing = 20 * time.Millisecond
	// A round is late if even its quickest fifth took longer than is allowed, since noise spares some requests. A stall
	// makes one or two rounds late, and not lateRounds in a row.
	lateBy, lateRounds = 1.25, 4
	// lateWeight is how much more time is allowed, for each part by which answers would be late with no queue. Past
	// shortWait it is 1, since a longer queue adds no rate, and has answers come in bunches that widen the window.
	lateWeight = 4
	// A narrow window keeps keptRate of the full rate up to lateBy times the time allowed, and leastRate of the first at any cost.
	// Gateways measure those at different moments, so they may add up to more than the cluster can do.
	keptRate, leastRate = 0.92, 0.7
	// Each narrow window gets the same increment, so those of different gateways come to be equal.
	leastNarrow, increment = 4, 0.7
	// drainTime is for how long a round may start no request, after a cut. None is refused for so short a wait.
	drainTime = 75 * time.Millisecond
	// A caller is pressed while it asks for farMore times its best rate. Word of that counts for heardFor.
	farMore, heardFor = 1.6, 600 * time.Millisecond
	// A round ends at a multiple of roundEvery, once fewestAnswers have come or it has lasted longestRound.
	roundEvery, longestRound, fewestAnswers = 100 * time.Millisecond, time.Second, 5
	// These are about how long a time the means reflect. What a stall holds back comes within longSpan, and evens out.
	shortSpan, rateSpan, longSpan, bestSpan = 200 * time.Millisecond, 500 * time.Millisecond, time.Second, 20 * time.Second
	// longestWork is the most that one request counts as.
	longestWork = 2 * time.Second
)

type window struct {
	// size is 0 while no request says how long it queued. There is no bound then.
	size    float64
	working int
	// narrow is the size that keeps answers quick. While the window is wide, it bounds a user who crowds out the others.
	narrow              float64
	isNarrow, isSurging bool
	// overloads is that of the caller whose request ended last.
	overloads bool
	// opened is when its first request came, and heard when it last had cause to be narrow. drained is the start of the
	// latest round in which it was above its size after a cut.
	opened, heard, drained time.Time
	// late counts the rounds in a row whose answers were.
	late int

	// The round under way counts the requests that have asked and been answered. It has the times and the queueing of
	// those that began after drained. In an overload, besides has how long requests were open but not at work.
	// afters has how long they stayed open after their work, mostly for the audit trail.
	began                            time.Time
	asked, answered                  int
	times, queueing, besides, afters []time.Duration
	dials                            dials

	// These are in requests a second. fullRate is what rate was at the latest cut, and firstRate at the first.
	askedRate, rate, bestRate, fullRate, firstRate float64
	// These are mean times at work, in seconds: the latest, that before any surge, that without queueing, and what a
	// narrow window allows.
	usual, healthy, unqueued, allowed float64
	// after is the moving mean of the medians of afters, in seconds.
	after float64
}

func (w *window) hasRoom() bool { return w.size == 0 || float64(w.working) < w.size }

// isHalfFull reports whether a wide window holds a queue of some hundred milliseconds.
func (w *window) isHalfFull() bool { return !w.isNarrow && w.size > 0 && float64(w.working) > w.size/2 }

func (w *window) isPressed() bool { return w.askedRate > farMore*w.bestRate }

// ask counts a request that wants to work. What was measured before a long pause is forgotten.
func (w *window) ask(now time.Time) {
	if w.working == 0 && now.Sub(w.began) > 2*longestRound {
		*w = window{opened: now, began: now}
	}
	w.asked++
}

// leave takes a request that has ended.
func (w *window) leave(t *Ticket, now time.Time) {
	w.working--
	if !t.wasShed {
		w.answered++
	}
	if t.queueing >= 0 && !t.inCrowd && !t.began.Before(w.drained) {
		w.times = append(w.times, min(now.Sub(t.began), longestWork))
		w.queueing = append(w.queueing, t.queueing)
	}
}

// advance ends the round under way, if that is due.
func (w *window) advance(now time.Time) {
	lasted := now.Sub(w.began)
	if lasted < roundEvery/2 || !w.began.Before(now.Truncate(roundEvery)) || w.answered < fewestAnswers && lasted < longestRound {
		return
	}
	w.measureRates(lasted)
	if len(w.times) > 0 {
		w.measureTimes(lasted)
	}
	if len(w.times) > 0 || now.Sub(w.drained) < longestWork {
		w.resize(now)
	} else {
		w.size, w.isNarrow = 0, false
	}
	w.began, w.asked, w.answered = now, 0, 0
	w.times, w.queueing, w.besides, w.afters = w.times[:0], w.queueing[:0], w.besides[:0], w.afters[:0]
}

func (w *window) measureRates(lasted time.Duration) {
	askedSpan := longSpan
	if w.isNarrow { // so that the overload's end shows soon
		askedSpan = shortSpan
	}
	w.askedRate += partOf(askedSpan, lasted) * (float64(w.dials.endRound(w.asked, lasted))/lasted.Seconds() - w.askedRate)
	w.rate += partOf(rateSpan, min(lasted, shortSpan)) * (float64(w.answered)/lasted.Seconds() - w.rate) // a stall counts for little
	if !w.isNarrow || w.size >= w.wide() {
		w.bestRate *= 1 - partOf(bestSpan, lasted)
	}
	w.bestRate = max(w.bestRate, w.rate)
}

func (w *window) measureTimes(lasted time.Duration) {
	median, mean := medianAndMean(w.times)
	medianQueueing, meanQueueing := medianAndMean(w.queueing)
	besides, _ := medianAndMean(w.besides)
	after, _ := medianAndMean(w.afters)
	w.after += partOf(longSpan, min(lasted, shortSpan)) * (min(after, shortWait.Seconds()) - w.after)
	w.unqueued = max(0, min(mean-meanQueueing, median-medianQueueing)) // the few that met a stall raise only the means
	w.allowed = max((aimedTime.Seconds()-besides)*min(mean/median, mostSkew), w.unqueued+leastQueueing.Seconds(),
		w.allowedForNoise(mean-w.queueing[len(w.queueing)/10].Seconds()))
	w.usual += partOf(shortSpan, lasted) * (min(mean, 2*max(w.usual, w.allowed)) - w.usual)
	if !w.isNarrow && !w.isSurging {
		if w.began.Sub(w.opened) > coldFor { // a burst's first rounds come before it is known as one
			mean = min(mean, lateBy*w.healthy+leastQueueing.Seconds()/4)
		}
		w.healthy += partOf(longSpan, lasted) * (mean - w.healthy)
	}
	w.late++
	if w.times[len(w.times)/5].Seconds() <= w.allowed {
		w.late = 0
	}
}

// allowedForNoise returns the time that noisy hosts call for. Noise was there before the overload, and spares some
// requests, while a standing queue holds up even the luckiest tenth. spread is the mean time less their queueing.
func (w *window) allowedForNoise(spread float64) float64 {
	noisy := min(w.healthy, spread+leastQueueing.Seconds()) + leastQueueing.Seconds()/2
	// Where answers are late anyway, a short queue buys nothing.
	late := noisy + w.after - lateBy*aimedTime.Seconds()
	return noisy + max(0, late, min(lateWeight*late, shortWait.Seconds()))
}

func (w *window) resize(now time.Time) {
	wasNarrow := w.isNarrow
	w.isNarrow = now.Sub(w.heard) < heardFor && w.askedRate > w.bestRate
	if !w.isNarrow {
		w.size, w.narrow = w.wide(), max(leastNarrow, w.rate*max(w.allowed, keptRate*w.usual))
		return
	}
	if !wasNarrow {
		w.usual, w.firstRate = 0, 0
	}
	isCut := !wasNarrow || w.late >= lateRounds
	isDraining := isCut || w.drained.Equal(w.began)
	if isDraining {
		w.fullRate, w.late = w.rate, 0
	} else if w.firstRate == 0 {
		if now.Sub(w.opened) < coldFor { // it has joined windows that were narrow already, and took more than its part
			w.rate, w.fullRate = w.rate/2, w.fullRate/2
		}
		w.firstRate = w.fullRate
	}
	kept := keptRate * w.fullRate * min(max(w.allowed, w.usual), lateBy*w.allowed)
	w.narrow = max(leastNarrow, w.rate*w.allowed+increment, kept, leastRate*w.firstRate*w.usual)
	step := w.rate * drainTime.Seconds()
	if isCut || isDraining && float64(w.working) > w.narrow+step/4 {
		w.drained = now
	}
	w.size = min(w.wide(), max(w.narrow, float64(w.working)-step))
}

// wide goes by what is asked for, in an overload. Gateways that have all they ask for would otherwise leave the whole
// excess to one, which would then seem pressed.
func (w *window) wide() float64 {
	rate := w.bestRate
	if w.overloads && !w.isNarrow {
		rate = min(max(rate, w.askedRate), mostWidening*rate)
	}
	return max(leastWide, rate*(min(w.unqueued, mostUnqueued.Seconds())+wideQueueing.Seconds()))
}

// partOf returns the weight of a round in a moving mean.
func partOf(span, lasted time.Duration) float64 { return min(1, lasted.Seconds()/span.Seconds()) }

// medianAndMean sorts the times, and returns seconds.
func medianAndMean(times []time.Duration) (median, mean float64) {
	if len(times) == 0 {
		return 0, 0
	}
	slices.Sort(times)
	for _, took := range times {
		mean += took.Seconds() / float64(len(times))
	}
	return max(times[(len(times)-1)/2].Seconds(), 1e-6), max(mean, 1e-6)
}
