package replica

import (
	"slices"
	"sort"
	"time"

	"larkmoor.example/picket/internal/schema/wire"
)

// A write is acknowledged once the leader and a majority have applied it, and replicas store entries far faster than
// they apply them. So a leader lets its log run ahead of them only by the work that they did in the last moment, its lead.
// All other writes wait outside the log, where they can be put in a fair order, or refused (turns.go).
// None of this bears on safety. journal/pacing-the-log.md has the measurements.
const (
	// The lead is leastLead, and leadTurns times the usual wait between batches, so that replicas never run dry.
	leastLead, leadTurns = 40 * time.Millisecond, 3
	// longestTurn bounds what one batch's wait counts for, since a stall says nothing of the next batch.
	longestTurn = time.Second
	// A store that has been idle is trusted to do a unit of cost in assumedTime, unless its last write took
	// lateAfter more than the lead.
	assumedTime, lateAfter = 4 * time.Millisecond, 500 * time.Millisecond
	// followTicks is for how long a leader that had no room has its followers report all their progress.
	followTicks = 20
)

// A load is a small write's cost, and when it entered the log or was found applied.
type load struct {
	index uint64
	cost  int
	at    time.Duration
}

// loads is a queue that knows its total cost.
type loads struct {
	each []load
	cost int
}

func (l *loads) push(next load) { l.each, l.cost = append(l.each, next), l.cost+next.cost }

func (l *loads) pop() load {
	first := l.each[0]
	l.each, l.cost = l.each[1:], l.cost-first.cost
	return first
}

// A pacer measures how fast a leader's small writes are applied.
type pacer struct {
	// ahead has the writes in the log that are yet to be applied, and done those that were applied within the lead.
	ahead, done loads
	// appliedAt is when the last of them was found applied. late says that it had taken far longer than the lead.
	appliedAt time.Duration
	late      bool
	// commitTime is how long a batch usually takes to commit.
	commitTime time.Duration
	// timedIndex ends the batch that was proposed at timedAt. It is 0 once that has committed.
	timedIndex uint64
	timedAt    time.Duration
}

func (p *pacer) noteProposed(w *Write, now time.Duration) {
	p.ahead.push(load{index: w.index, cost: w.cost, at: now})
	p.timedIndex, p.timedAt = w.index, now
}

func (p *pacer) noteCommitted(index uint64, now time.Duration) {
	if p.timedIndex != 0 && index >= p.timedIndex {
		p.commitTime += (min(now-p.timedAt, longestTurn) - p.commitTime) / 4
		p.timedIndex = 0
	}
}

// noteApplied dates the writes evenly since the last news, or progress that is reported in lumps would pass for speed.
func (p *pacer) noteApplied(index uint64, lead, now time.Duration) {
	n := sort.Search(len(p.ahead.each), func(i int) bool { return p.ahead.each[i].index > index })
	if n == 0 {
		return
	}
	since := max(p.appliedAt, p.ahead.each[0].at)
	p.appliedAt, p.late = now, now-p.ahead.each[n-1].at > lead+lateAfter
	for i := range n {
		finished := p.ahead.pop()
		finished.at = since + (now-since)*time.Duration(i+1)/time.Duration(n)
		p.done.push(finished)
	}
}

// room returns the cost that the next batch may reach, or pass by one write. batchGap is the least time between batches.
func (p *pacer) room(applied uint64, batchGap, now time.Duration) int {
	lead := leastLead + leadTurns*max(p.commitTime, batchGap)
	p.noteApplied(applied, lead, now)
	for len(p.done.each) > 0 && now-p.done.each[0].at > lead {
		p.done.pop()
	}
	window := p.done.cost + int(lead/assumedTime)
	if p.late {
		window = p.done.cost/2 + 1
	}
	return min(window-p.ahead.cost, (window+1)/2) // one half is replicated while the other is applied
}

// appliedSoFar counts the running job's entries too.
func (r *Replica) appliedSoFar() uint64 {
	point, _ := r.feed.Applied() // nil unless the replica is serving
	return max(r.applied, point.GetRevision())
}

// acknowledgeable returns the last entry that both a leader and a majority are known to have applied.
func (r *Replica) acknowledgeable() uint64 {
	own := r.appliedSoFar()
	all := append(make([]uint64, 0, 8), own)
	for _, p := range r.peers {
		if p.applied != nil {
			all = append(all, *p.applied)
		} else { // release 0.4.0 doesn't say
			all = append(all, p.stored)
		}
	}
	slices.Sort(all)
	return min(own, all[len(all)-r.majority()])
}

// progress is what replicas tell each other of their applying. Every message says how far its sender has got. That is
// enough for a leader that has room, and saves the messages that would cost a busy follower more than applying does.
type progress struct {
	// followsUntil is the tick until which a leader asks for reports.
	followsUntil int
	// reported is how far a follower last told its leader that it had got.
	reported uint64
}

// followClosely is for a leader whose writes wait for its followers.
func (r *Replica) followClosely() {
	wasFollowing := r.ticks < r.followsUntil
	r.followsUntil = r.ticks + followTicks
	for _, p := range r.peers {
		if !wasFollowing {
			r.send(p, &wire.Envelope{})
		}
	}
}

func (r *Replica) tellProgress(to *peer, m *wire.Envelope) {
	m.Applied, m.WantsProgress = new(r.appliedSoFar()), r.ticks < r.followsUntil
	if raftID(to.index) == r.leader {
		r.reported = *m.Applied
	}
}

// reportProgress tells a leader that has asked of progress that no other message has.
func (r *Replica) reportProgress() {
	if leader := r.peer(r.leader); leader != nil && leader.wantsProgress && r.node != nil && r.applied > r.reported {
		r.send(leader, &wire.Envelope{})
	}
}
