package fanout

import (
	"slices"
	"sync/atomic"
	"time"

	"larkmoor.example/picket/internal/base/admission"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/wire"
)

// Gateways admit searches by how long they queue (base/admission/window.go). A replica's own queue is only one of those:
// calls also wait for the link, in its kernel while its cores are busy, and for this gateway's processors. So each
// replica reports how long it worked, and a round's queueing is whatever that and the bare round trip don't explain.
// A round ends with its last shard. So one full shard counts, and one slow replica that calls avoid does not.

const (
	// The numbers of wire.ShardSearchResponse.Pressed and WorkedMicros, which come last and in that order.
	fieldPressed, fieldWorked = 14, 15
	// workShare allows a costly search to share its core, which happens at any load.
	workShare = 2
	// The bare round trip is the least of the last leastTripTicks, or up to twice as many.
	leastTripTicks = int(2 * time.Second / tick)
)

// work is what a round's replies say of the replicas' work.
type work struct {
	longest time.Duration
	// unknown is set by a reply that doesn't say, as an earlier release's.
	unknown bool
	pressed bool
}

func (w *work) note(m wire.Method, resp []byte) {
	if m != wire.MethodSearch {
		return
	}
	for f := (fields{rest: resp}); f.next(); {
		w.pressed = w.pressed || f.number == fieldPressed
		if f.number == fieldWorked {
			w.longest = max(w.longest, time.Duration(uint32(f.value))*time.Microsecond)
			return
		}
	}
	w.unknown = true
}

// reportQueueing follows a round in which every call was settled.
func (g *gathering) reportQueueing(calls []call) {
	if g.caller.OnRound == nil {
		return
	}
	g.caller.OnRound(admission.Round{
		Queueing: time.Since(g.began) - workShare*g.work.longest - time.Duration(g.trips.least.Load()),
		Timed:    g.work.longest > 0 && !g.work.unknown,
		Shed:     slices.ContainsFunc(calls, wasShed), Pressed: g.work.pressed,
	})
}

func wasShed(c call) bool {
	return c.err != nil && c.method == wire.MethodSearch && refusal.ReasonOf(c.err) == refusal.Overload
}

// trips sums up the replicas' last pings, which they answer outside their queues. Times are in nanoseconds.
type trips struct {
	// usual is the median. A replica that has stopped keeps its last time.
	usual, least atomic.Int64

	// Only measure touches the rest.
	ticks     int
	nextLeast int64
	all       []int64
}

// measure is called at every tick.
func (t *trips) measure(shards []*shard) {
	t.all = t.all[:0]
	for _, s := range shards {
		for _, r := range s.replicas {
			if trip := r.lastTrip.Load(); trip > 0 && r.up() {
				t.all = append(t.all, trip)
			}
		}
	}
	if len(t.all) == 0 {
		return
	}
	slices.Sort(t.all)
	t.usual.Store(t.all[(len(t.all)-1)/2])
	least := t.least.Load()
	if t.ticks%leastTripTicks == 0 {
		least, t.nextLeast = t.nextLeast, t.all[0]
	}
	t.ticks++
	t.nextLeast = min(t.nextLeast, t.all[0])
	t.least.Store(min(least, t.all[0]))
}

// UsualTrip returns how long most replicas take to answer a ping.
func (x *Index) UsualTrip() time.Duration { return time.Duration(x.trips.usual.Load()) }
