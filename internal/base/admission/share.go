package admission

import (
	"context"
	"slices"
	"time"

	"larkmoor.example/picket/internal/base/clock"
)

// While anyone else searches, a caller has a share of each lane: how much it may have working at once. The shares of
// the heavy callers (heavy.go) are steered so that searches take slowFactor times as long as they normally do: they
// shrink while searches are slower than that, and grow while they are quicker, each in proportion to the difference.
//
// What is normal can only be seen while no heavy caller has more than its least share. So slowness that cuts don't
// cure becomes normal. Now and then the regulator also probes: it holds the heavy callers to the least for a moment,
// and sees if searches get quicker. So a flood that was there first doesn't pass for normal.
//
// An honest heavy caller's least share is several times what it usually needs. A flood that queues never counts as usual.
// Nor is a share cut to much less than another caller keeps at work for seconds. So whoever is taken for the flood has an
// equal part, and a backlog may still be served first.
//
// journal/fair-shares.md has the measurements.
const (
	adjustEvery = 25 * time.Millisecond
	// protectFor is how many adjustments a caller is protected for, after a search.
	protectFor = int(time.Minute / adjustEvery)
	// A probe lasts for probeFor adjustments, and comes after probeEvery without a sight of what is normal,
	// or after probeSoon while that is in doubt.
	probeFor, probeSoon, probeEvery = 16, 100, 400

	// An honest load slows searches too, so a share of plain reads is first cut at verySlowFactor. From then on it keeps
	// to slowFactor, unless the index's fair queue protects the others well enough: see target.
	slowFactor, verySlowFactor = 1.4, 2.2
	// saturated is the mean wait of a runnable goroutine from which the processors count as full.
	saturated = 150 * time.Microsecond
	// floodedAt is the time of a search from which a lone caller that fills the processors counts as a flood.
	floodedAt = 30 * time.Millisecond

	// firstShare is that of a caller that has asked for little so far.
	firstShare = 64
	// notable is the cost under way from which a caller gets a share of its own.
	notable = 3
	// An adjustment changes a share by a gain times the part by which searches miss their time, or by mostChange.
	growthGain, cutGain, mostChange = 0.15, 0.45, 0.3

	// nearlyEqual is the part of the most that another caller keeps at work which a caller is left. It is under 1, so
	// that several floods can be cut together. What counts as kept grows by keptGrowth in an adjustment at most.
	nearlyEqual, keptGrowth = 0.85, 1.03
	// A caller that asks for less than goingBacklog times its recent mean has a backlog that is going.
	goingBacklog = 0.9

	longestRest = time.Second
)

// Moving means span about this many adjustments.
const (
	demandSpan = 20
	normalSpan = 40
	probeSpan  = 3
	usualSpan  = 80
)

// A share is what the regulator knows of one caller in one lane.
type share struct {
	// cost bounds what the caller has working.
	cost float64
	// paused says that a probe holds the caller to its least share.
	paused bool
	// wasCut says that cost has been cut since the caller last asked for less than half of that.
	wasCut bool
	// demand is the mean cost of its working and queued requests.
	demand float64
	// usual is the mean number of its working requests, at times when none had to queue.
	usual float64
	// working is the mean cost of its working requests. kept follows that down at once, and up slowly. equal is its equal part.
	working, kept, equal float64
}

// Regulate adjusts callers' shares until ctx ends. Searches go through the first lane.
func Regulate(ctx context.Context, lanes ...*Lane) {
	var waits schedulerWaits
	r := regulator{lanes: lanes}
	clock.Every(ctx, adjustEvery, func() { r.adjust(waits.meanSinceLast() > saturated) })
}

type regulator struct {
	lanes []*Lane
	// protected has the last two callers that searched, and protectedFor counts down for each.
	protected    [2]string
	protectedFor [2]int
	// latest and normal are mean times of a search, in seconds.
	latest, normal float64
	// quiet counts the adjustments since a search ended.
	quiet int
	// probing counts down the adjustments of a probe, and untilProbe those before the next, from probeGap.
	probing, untilProbe, probeGap int
	loads                         loads
	// held says that a heavy caller was queueing at the last adjustment. What others use meanwhile may be at its expense.
	held bool
}

func (r *regulator) adjust(full bool) {
	r.observeSearches()
	isFlooded := r.protected[1] == "" && full && r.latest > floodedAt.Seconds()
	isUnusual := isFlooded || r.held || full && r.latest > verySlowFactor*r.normal
	r.loads.begin()
	busyReaders := 0
	for _, l := range r.lanes {
		l.findEqualParts()
	}
	r.eachAccount(func(l *Lane, a *account) {
		l.observe(a, !isUnusual)
		if l == r.lanes[0] && a.share != nil && a.share.demand >= notable {
			busyReaders++
		}
		if a.share != nil {
			r.loads.add(l, a)
		}
	})

	// excess says that a heavy caller has more than the least that it could be left with, and held that one queues.
	excess, changed := r.loads.review(r.protected)
	held := false
	if changed { // what was taken for normal had the flood in it
		r.probing, r.untilProbe = probeFor, probeSoon
	}
	r.eachAccount(func(l *Lane, a *account) {
		defer a.startQueued()
		if a.share == nil {
			return
		}
		isHeavy := r.loads.isHeavy(a.name, r.protected)
		a.share.paused = isHeavy && r.probing > 0
		excess = excess || (isHeavy || isFlooded) && l.hasExcess(a)
		held = held || isHeavy && r.loads.byCaller[a.name].queueing > 0
		switch spare := 1 - r.latest/r.target(l, a.share, full || busyReaders > 1); {
		case !isHeavy || r.quiet > demandSpan:
			l.steer(a, mostChange)
		case spare < 0:
			a.share.wasCut = true
			l.steer(a, max(-mostChange, cutGain*spare))
		case a.share.paused:
		case !a.share.wasCut: // so that a step in load doesn't wait for its share
			l.steer(a, mostChange)
		default:
			l.steer(a, growthGain*spare)
		}
	})
	r.held = held
	r.learnNormal(excess, held)
}

// target returns the time of a search, in seconds, to which a share is steered. An index node gives a light caller
// all that it needs, so a flood is contested only if the processors are full or another caller is busy too.
func (r *regulator) target(l *Lane, s *share, contested bool) float64 {
	if l == r.lanes[0] && (!contested || !s.wasCut) {
		return verySlowFactor * r.normal
	}
	return slowFactor * r.normal
}

func (r *regulator) learnNormal(excess, held bool) {
	switch {
	case r.quiet > 0:
	case r.probing > 0 || r.latest < r.normal/3: // as once the backlog of a stall has been served
		r.normal += min(0, r.latest-r.normal) / probeSpan
	case !excess && held: // a stall must not pass for normal, so it counts as no more than three times that
		r.normal += (min(r.latest, 3*r.normal) - r.normal) / normalSpan
	case !excess || r.latest < r.normal:
		r.normal += (r.latest - r.normal) / normalSpan
	}
	switch {
	case r.probing > 0:
		r.probing--
	case !excess && held:
		r.untilProbe = min(r.untilProbe, probeSoon)
	case !excess && r.quiet == 0:
		r.untilProbe = min(probeEvery, r.untilProbe+probeEvery/normalSpan)
	case !excess:
	case r.untilProbe > 0:
		r.untilProbe--
	case r.loads.mostDemand > 0 && r.quiet == 0: // some caller can be held back, and there are searches to time
		r.probeGap = min(probeEvery, max(probeSoon, 2*r.probeGap)) // the first may meet a cluster that is warming up
		r.probing, r.untilProbe = probeFor, r.probeGap
	}
}

func (r *regulator) eachAccount(do func(*Lane, *account)) {
	for _, l := range r.lanes {
		l.mu.Lock()
		l.protected = r.protected
		for _, a := range l.accounts {
			do(l, a)
		}
		l.mu.Unlock()
	}
}

func (r *regulator) observeSearches() {
	l := r.lanes[0]
	l.mu.Lock()
	searches, searchers := l.searches, slices.Clone(l.searchers)
	l.searches, l.searchers = durations{}, l.searchers[:0]
	l.mu.Unlock()

	r.protect(searchers)
	if searches.count == 0 {
		r.quiet++
		return
	}
	// A few searches say little, so they count as no more than their part of four others.
	const others = 4
	r.latest = (others*r.latest + searches.sum.Seconds()) / float64(others+searches.count)
	r.quiet = 0
	if r.normal == 0 {
		r.latest = searches.sum.Seconds() / float64(searches.count)
		r.normal = max(1e-6, min(r.latest, floodedAt.Seconds()))
	}
}

func (r *regulator) protect(searchers []string) {
	for _, caller := range searchers {
		if caller != r.protected[0] {
			r.protected[1], r.protectedFor[1] = r.protected[0], r.protectedFor[0]
		}
		r.protected[0], r.protectedFor[0] = caller, protectFor
	}
	for i := range r.protected {
		if r.protectedFor[i]--; r.protectedFor[i] <= 0 {
			r.protected[i] = ""
		}
	}
}

// observe updates what is known of a caller, and forgets one that has long asked for nothing.
func (l *Lane) observe(a *account, mayBeUsual bool) {
	demand := float64(a.used[cost] + a.queued)
	if a.share == nil {
		if demand < notable {
			return
		}
		a.share = &share{cost: float64(min(l.limits.Share, firstShare))}
	}
	s := a.share
	s.demand += (demand - s.demand) / demandSpan
	s.working += (float64(a.used[cost]) - s.working) / demandSpan
	growth := keptGrowth
	if demand < goingBacklog*s.demand {
		growth = 1 / keptGrowth
	}
	s.kept = min(s.working, max(1, s.kept*growth))
	s.wasCut = s.wasCut && s.demand >= s.cost/2
	if mayBeUsual && len(a.queue) == 0 {
		// A flood has a moment without a queue too, before anyone else has searched. That must count for little.
		s.usual += (min(float64(a.used[busy]), firstShare/2+2*s.usual) - s.usual) / usualSpan
	}
	if a.used[open] == 0 && s.demand+s.usual < 0.1 {
		a.share = nil
		delete(l.accounts, a.name)
	}
}

// findEqualParts goes by the two callers that keep most at work.
func (l *Lane) findEqualParts() {
	l.mu.Lock()
	defer l.mu.Unlock()
	var most, second float64
	for _, a := range l.accounts {
		if s := a.share; s != nil {
			most, second = max(most, s.kept), max(second, min(most, s.kept))
		}
	}
	for _, a := range l.accounts {
		if s := a.share; s != nil && s.kept == most {
			s.equal = nearlyEqual * second
		} else if s != nil {
			s.equal = nearlyEqual * most
		}
	}
}

func (l *Lane) leastFor(s *share) float64 {
	return min(float64(l.limits.Share), max(float64(l.limits.Least), float64(l.limits.Headroom)*s.usual, s.equal))
}

// hasExcess leaves some slack above the least share, or what is normal would be learned only until that began to grow.
func (l *Lane) hasExcess(a *account) bool {
	return min(a.share.demand, float64(l.shareOf(a))) > l.leastFor(a.share)+float64(l.limits.Least)
}

// steer changes a share by a part of itself. One that is not used up stays at twice what is asked for.
func (l *Lane) steer(a *account, by float64) {
	s := a.share
	wanted := max(firstShare, 2*max(s.demand, float64(a.used[cost]+a.queued)))
	s.cost = max(l.leastFor(s), min(s.cost*(1+by), wanted, float64(l.limits.Share)))
}
