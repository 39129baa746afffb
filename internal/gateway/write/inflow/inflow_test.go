package inflow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	mib  = 1 << 20
	tick = 10 * time.Millisecond
)

var loader, other = Flow{Caller: "loader"}, Flow{Caller: "other"}

// A world has one shard, which indexes so many bytes a second, in the order of their commits.
type world struct {
	*Regulator
	now              time.Time
	lead             time.Duration
	rate             int
	waiting          []*request
	log              []*request
	committed, done  int
	refused, indexed int
	// worstLag is the longest time from a commit until it was searchable, and worstWait that before an admission.
	worstLag, worstWait map[Flow]time.Duration
}

type request struct {
	*Put
	name  Flow
	since time.Time
	end   int
}

func newWorld(rate int, lead time.Duration) *world {
	w := &world{Regulator: New(lead, 128*mib), now: time.Unix(1e9, 0), lead: lead, rate: rate}
	w.forget()
	return w
}

func (w *world) forget() {
	w.worstLag, w.worstWait, w.refused, w.indexed = map[Flow]time.Duration{}, map[Flow]time.Duration{}, 0, 0
}

func (w *world) send(name Flow, size int) {
	if p := w.Enter(w.now, name, size); p != nil {
		w.waiting = append(w.waiting, &request{Put: p, name: name, since: w.now})
	} else {
		w.refused++
	}
}

func isAdmitted(p *Put) bool {
	select {
	case <-p.Admitted:
		return true
	default:
		return false
	}
}

// run calls callers at every tick. An admitted put commits at once.
func (w *world) run(d time.Duration, callers func()) {
	for end := w.now.Add(d); w.now.Before(end); w.now = w.now.Add(tick) {
		callers()
		var still []*request
		for _, r := range w.waiting {
			if !isAdmitted(r.Put) {
				still = append(still, r)
				continue
			}
			w.worstWait[r.name] = max(w.worstWait[r.name], w.now.Sub(r.since))
			w.committed += r.size
			r.since, r.end, w.log = w.now, w.committed, append(w.log, r)
			w.Leave(w.now, r.Put, func() bool { return r.end <= w.done })
		}
		w.waiting = still
		w.done = min(w.committed, w.done+w.rate/int(time.Second/tick))
		for ; len(w.log) > 0 && w.log[0].end <= w.done; w.log = w.log[1:] {
			r := w.log[0]
			w.worstLag[r.name], w.indexed = max(w.worstLag[r.name], w.now.Sub(r.since)), w.indexed+r.size
		}
		w.Step(w.now, w.lead)
	}
}

// eightCallers each send a put as soon as their last is answered.
func (w *world) eightCallers(size int) func() {
	return func() {
		for range 8 - len(w.waiting) {
			w.send(loader, size)
		}
	}
}

func TestEightCallersKeepTheShardBusyAndOnlyALeadAhead(t *testing.T) {
	for _, c := range []struct{ rate, size int }{{2 * mib, 100 << 10}, {20 * mib, mib}, {100 * mib, 4 * mib}} {
		for _, lead := range []time.Duration{time.Second, 12 * time.Second} {
			w := newWorld(c.rate, lead)
			w.run(time.Minute, w.eightCallers(c.size))
			require.Zero(t, w.refused)
			require.Greater(t, w.indexed, 59*c.rate, "%+v", c)
			require.Less(t, w.worstLag[loader], lead*3/2, "%+v", c)
		}
	}
}

func TestThePaceFollowsAShardThatSlowsDownAndRecovers(t *testing.T) {
	w := newWorld(40*mib, time.Second)
	for _, rate := range []int{40 * mib, 4 * mib, 40 * mib} {
		w.rate = rate
		w.run(25*time.Second, w.eightCallers(mib/4))
		w.forget()
		w.run(10*time.Second, w.eightCallers(mib/4))
		require.InEpsilon(t, 10*rate, w.indexed, 0.02)
		require.Less(t, w.worstLag[loader], 1500*time.Millisecond)
	}
}

func TestAFloodIsRefusedAtOnceAndHoldsUpNoOtherFlow(t *testing.T) {
	w, costly := newWorld(2*mib, time.Second), Flow{Caller: other.Caller, Costly: true}
	callers := func() {
		w.send(costly, 60<<10) // three times what the shard takes
		w.send(other, 2<<10)
	}
	w.run(20*time.Second, callers)
	w.forget()
	w.run(20*time.Second, callers)
	require.InEpsilon(t, 20*w.rate, w.indexed, 0.02)
	require.Greater(t, w.refused, 1300)
	require.Less(t, w.worstWait[costly], soon+time.Second)
	require.Zero(t, w.worstWait[other])

	w.run(soon+2*time.Second, func() {})
	require.False(t, w.IsWaiting())
	w.run(2*forgetAfter, func() {})
	require.Empty(t, w.flows)
}

func TestABurstAndAShortStallRefuseNothing(t *testing.T) {
	w := newWorld(30*mib, time.Second)
	for range 20 {
		w.send(loader, 5*mib)
	}
	w.run(10*time.Second, func() {})
	require.Equal(t, 100*mib, w.indexed)
	for _, rate := range []int{30 * mib, 0, 30 * mib} {
		w.rate = rate
		w.run(3*time.Second, func() { w.send(other, 10<<10) })
	}
	require.Zero(t, w.refused)
}

func TestWhatWaitsIsBoundedAndAPutThatLeavesMakesRoom(t *testing.T) {
	r, now := New(time.Second, 100*mib), time.Unix(1e9, 0)
	var puts []*Put
	for range 4 {
		puts = append(puts, r.Enter(now, loader, 50*mib))
	}
	require.True(t, isAdmitted(puts[1]))
	require.True(t, r.Refuses(now, loader, 1))
	require.Nil(t, r.Enter(now, loader, 1))
	require.True(t, isAdmitted(r.Enter(now, other, 50*mib)))
	r.Leave(now, puts[2], nil)
	require.False(t, r.Refuses(now, loader, 1))
	require.False(t, isAdmitted(puts[3]))
	r.Leave(now, puts[0], nil)
	require.True(t, isAdmitted(puts[3]))
}

func TestAWaitForTheEmbeddingEndpointDoesNotLowerThePace(t *testing.T) {
	r, now := New(time.Second, 100*mib), time.Unix(1e9, 0)
	puts := []*Put{r.Enter(now, loader, mib), r.Enter(now, loader, mib)}
	now = now.Add(5*time.Second + 100*time.Millisecond)
	for _, p := range puts {
		r.Excuse(p, 5*time.Second)
		r.Leave(now, p, func() bool { return true })
	}
	r.Step(now, time.Second)
	for range 8 {
		require.True(t, isAdmitted(r.Enter(now, loader, mib)))
	}
}
