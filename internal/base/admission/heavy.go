package admission

import "slices"

// The heavy callers are those whose shares are steered. Size alone can't tell them: an application that is held up
// goes on sending, and soon has more queued than the flood that holds it up. So what counts is whose requests began to
// queue first. A caller is heavy if its requests queue, and it has a neighbour whose requests don't, or began to later.
// It is also heavy if it asks for at least half as much as anyone, and has a neighbour whose requests don't queue.
//
// That can be wrong: an application may stumble just before a flood arrives. It shows in what the other caller does with
// the room that it is then given. One that only had a backlog is soon done, and a flood goes on filling it. So after
// a second of that, the two change places.

// queueMemory is for how many adjustments a caller still counts as queueing, after its last request was seen queued.
const queueMemory = 8

const (
	// A caller fills the room that it is given if it has this much work under way, and more than its least shares.
	fillingCost = firstShare * 3 / 2
	// fillingFor is for how many adjustments it may, while it keeps another caller queueing.
	fillingFor = 40
	// mostCredit bounds how much longer it may, for the adjustments at which it had room and did without.
	mostCredit = 400
)

// A load is what one caller asks of all lanes.
type load struct {
	// working is the cost of its working requests, and least the sum of its least shares.
	demand, working, least float64
	// asked is what demand is a mean of.
	asked float64
	// filling counts up while it fills the room that it is given at another's expense, and down while it doesn't.
	filling int
	// queueing counts down from queueMemory.
	queueing int
	// since is the adjustment at which its requests began to queue, and onset how much was queued then.
	since, onset int
}

// queuedBefore reports whether one caller's requests queue, and began to before another's.
func (a load) queuedBefore(b load) bool {
	return a.queueing > 0 && (b.queueing == 0 || a.since < b.since || a.since == b.since && a.onset > b.onset)
}

// loads has the callers that have a share of some lane.
type loads struct {
	byCaller, earlier map[string]load
	adjustment        int
	// mostDemand is the greatest among the callers that have a neighbour.
	mostDemand float64
}

// begin starts an adjustment.
func (ls *loads) begin() {
	*ls = loads{byCaller: map[string]load{}, earlier: ls.byCaller, adjustment: ls.adjustment + 1}
}

// add counts a caller's account in one lane.
func (ls *loads) add(l *Lane, a *account) {
	sum, ok := ls.byCaller[a.name]
	if !ok {
		sum = ls.earlier[a.name]
		sum.demand, sum.working, sum.least, sum.asked = 0, 0, 0, 0
		sum.queueing = max(0, sum.queueing-1)
	}
	sum.demand += a.share.demand
	sum.working += float64(a.used[cost])
	sum.asked += float64(a.used[cost] + a.queued)
	sum.least += l.leastFor(a.share)
	if len(a.queue) > 0 {
		if sum.queueing == 0 {
			sum.since, sum.onset = ls.adjustment, 0
		}
		if sum.queueing = max(sum.queueing, queueMemory); sum.since == ls.adjustment {
			sum.onset += a.queued
		}
	}
	ls.byCaller[a.name] = sum
	if l.hasNeighbour(a) {
		ls.mostDemand = max(ls.mostDemand, sum.demand)
	}
}

// review has callers change places where that is due. It reports whether any is filling its room at another's
// expense, and whether any have changed places.
func (ls *loads) review(protected [2]string) (filling, changed bool) {
	first, anyHeld := ls.adjustment, false
	for name, l := range ls.byCaller {
		if l.queueing > 0 && slices.Contains(protected[:], name) && ls.isHeavy(name, protected) {
			first, anyHeld = min(first, l.since), true
		}
	}
	for name, l := range ls.byCaller {
		switch hasRoom := anyHeld && !ls.isHeavy(name, protected); {
		case hasRoom && l.queueing > 0 && l.asked < goingBacklog*l.demand:
		case hasRoom && l.working > max(fillingCost, l.least):
			l.filling, filling = l.filling+1, true
		case hasRoom && l.queueing == 0:
			l.filling = max(-mostCredit, l.filling-4)
		case l.filling > 0:
			l.filling--
		}
		if l.filling == fillingFor { // it counts as queueing until the cuts have made it so
			l.filling, l.since, l.queueing = 0, first-1, fillingFor
			changed = true
		}
		ls.byCaller[name] = l
	}
	return filling, changed
}

func (ls *loads) isHeavy(caller string, protected [2]string) bool {
	own := ls.byCaller[caller]
	for _, name := range protected {
		if name == "" || name == caller {
			continue
		}
		neighbour := ls.byCaller[name]
		if own.queuedBefore(neighbour) || neighbour.queueing == 0 && own.demand >= ls.mostDemand/2 {
			return true
		}
	}
	return false
}
