package gateway

import (
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"larkmoor.example/picket/internal/schema/wire"
)

// A gateway whose disk, link or host makes it much slower than its peers steps aside too (shard_reach.go). It yields
// only to ready gateways that are much quicker, and only while those alone have room for everybody's load. So the
// quickest always stays, and all stay when all are slow or busy. journal/slow-gateways.md has the measurements.
const (
	// slowDelay is the least delay that counts as slow, and slowFactor how many times a peer's it must be.
	slowDelay, slowFactor = 30 * time.Millisecond, 3
	// A search makes about so many round trips to the index, and is held up so often by a host that is late.
	tripsPerSearch, stallsPerSearch = 2, 3
	// stolenDelay is in proportion to the time that a hypervisor takes. A quarter adds some 30 ms to the slowest searches.
	stolenDelay = 120 * time.Millisecond
	// The quicker gateways have room if they would be at most roomToLeave busy, and keep it up to roomToStayOut.
	// Above fullLoad any help is better than none.
	roomToLeave, roomToStayOut, fullLoad = 0.7, 0.85, 0.95
	// A starved host looks sound while it is idle. So before it returns, a gateway keeps its cores busy for trialTime,
	// to see how many it gets. After a failure it waits for trialRounds. A load under leastTried cores needs no trial.
	trialTime, trialRounds, leastTried = time.Second, 20, 0.25
	// A link may be slow only under load. So a gateway stays out for firstRest rounds after it was last slow, and for twice
	// as many each time that it is slow again within relapseRounds of its return, up to longestRest.
	firstRest, longestRest, relapseRounds = 6, 240, 120
)

// A cause is one part of what delays a gateway's searches.
type cause struct {
	delay         time.Duration
	story, remedy string
}

func causesOf(p *wire.GatewayPace) []cause {
	micros := func(n int64) time.Duration { return time.Duration(n) * time.Microsecond }
	trail, trip, late := micros(p.TrailMicros), micros(p.TripMicros), micros(p.LateMicros)
	const host = "give its host more processor time"
	return []cause{
		{trail, fmt.Sprintf("its audit trail takes %v", trail.Round(time.Millisecond)), "check its disk, and its link to the other gateways"},
		{tripsPerSearch * trip, fmt.Sprintf("a round trip to the index takes %v", trip.Round(time.Millisecond)), "check its network"},
		{stallsPerSearch * late, fmt.Sprintf("it waits %v for a processor", late.Round(time.Millisecond)), host},
		{time.Duration(p.Stolen * float64(stolenDelay)), fmt.Sprintf("the hypervisor takes %.0f%% of its time", 100*p.Stolen), host},
	}
}

func delayOf(p *wire.GatewayPace) (sum time.Duration) {
	for _, c := range causesOf(p) {
		sum += c.delay
	}
	return sum
}

// A paceVerdict is what a gateway has concluded from the rounds so far.
type paceVerdict struct {
	// why is set while it has stepped aside.
	why string
	// slowRounds counts the rounds in a row in which it had cause to, and soundRounds those since it was last slow.
	slowRounds, soundRounds int
	// rest is how many sound rounds it last had to stay out for.
	rest int
	// untilTrial counts down the rounds after a trial that failed.
	untilTrial int
}

func (v paceVerdict) stepsAside() bool { return v.why != "" }

// next takes one round: this gateway's pace, and that of each other one that is ready and reaches the shards that it does.
// try returns how many cores the host gives.
func (v paceVerdict) next(own *wire.GatewayPace, others []*wire.GatewayPace, try func() float64) paceVerdict {
	quicker := slices.DeleteFunc(slices.Clone(others), func(p *wire.GatewayPace) bool {
		isFarBusier := own.BusyCores > 2*p.BusyCores+own.Cores/4 // its own load is then cause enough
		return delayOf(own) < slowDelay || delayOf(own) < slowFactor*delayOf(p) || isFarBusier
	})
	switch {
	case v.stepsAside():
		return v.whileAside(quicker, others, try)
	case loadOn(quicker, own.BusyCores+busyCores(others)) > roomToLeave:
		v.slowRounds = 0
		if v.soundRounds++; v.soundRounds >= relapseRounds {
			v.rest = 0
		}
	case v.slowRounds+1 < reachRounds:
		v.slowRounds++
	default:
		worst := slices.MaxFunc(causesOf(own), func(a, b cause) int { return int(a.delay - b.delay) })
		why := fmt.Sprintf("this gateway is much slower than its peers, since %s, and has stepped aside: %s", worst.story, worst.remedy)
		return paceVerdict{why: why, rest: min(max(firstRest, 2*v.rest), longestRest)}
	}
	return v
}

// whileAside has the gateway return once it has rested or is needed, if its host can carry its part of the load.
func (v paceVerdict) whileAside(quicker, others []*wire.GatewayPace, try func() float64) paceVerdict {
	ready, busy := paceVerdict{rest: v.rest}, busyCores(others)
	load := loadOn(others, busy)
	v.soundRounds++
	if len(quicker) > 0 {
		load, v.soundRounds = loadOn(quicker, busy), 0
	}
	v.untilTrial = max(0, v.untilTrial-1)
	if load > fullLoad {
		return ready
	}
	if load <= roomToStayOut && v.soundRounds < v.rest || v.untilTrial > 0 {
		return v
	}
	if part := busy / float64(len(others)+1); part < leastTried || part <= roomToStayOut*try() {
		return ready
	}
	v.untilTrial = trialRounds
	return v
}

func busyCores(paces []*wire.GatewayPace) (sum float64) {
	for _, p := range paces {
		sum += p.BusyCores
	}
	return sum
}

// loadOn returns how busy some gateways would be with a load of so many cores. It is over 1 if there are none.
func loadOn(some []*wire.GatewayPace, busy float64) float64 {
	cores := 0.0
	for _, p := range some {
		cores += p.Cores * (1 - p.Stolen)
	}
	if cores == 0 {
		return 2
	}
	return busy / cores
}

// A hostMeter reads the kernel's counts of processor time, in seconds. They stay 0 where there is no /proc.
type hostMeter struct {
	at  time.Time
	own float64
	cpu procfs.CPUStat
}

// measurePace covers the time since it was last called.
func (g *gateway) measurePace(last *hostMeter) *wire.GatewayPace {
	now := hostMeter{at: time.Now()}
	if fs, err := procfs.NewDefaultFS(); err == nil {
		host, _ := fs.Stat()
		now.cpu = host.CPUTotal
		self, _ := fs.Self()
		process, _ := self.Stat()
		now.own = process.CPUTime()
	}
	seconds, cores := now.at.Sub(last.at).Seconds(), min(runtime.GOMAXPROCS(0), runtime.NumCPU())
	pace := &wire.GatewayPace{
		TrailMicros: g.audit.Wait().Microseconds(), TripMicros: g.Index.UsualTrip().Microseconds(), LateMicros: g.lateness.Get().Microseconds(),
		Stolen: stolenShare(last.cpu, now.cpu, seconds),
		Cores:  float64(cores), BusyCores: (now.own - last.own) / seconds,
	}
	*last = now
	return pace
}

// tryHost returns how many cores the gateway gets when it asks for all. The next round's pace doesn't cover the trial.
func (g *gateway) tryHost(meter *hostMeter) float64 {
	cores := g.measurePace(meter).Cores
	end := time.Now().Add(trialTime)
	var spinning sync.WaitGroup
	for range int(cores) {
		spinning.Go(func() {
			for time.Now().Before(end) {
				runtime.Gosched() // whoever still calls goes first
			}
		})
	}
	spinning.Wait()
	got := g.measurePace(meter)
	if meter.own == 0 { // there is no /proc
		return cores
	}
	return min(got.BusyCores, cores*(1-got.Stolen)) // some kernels count stolen time as the process's own
}

// stolenShare is a share of all the host's time. Of the little that an idle host wants, most may be stolen in waking it.
func stolenShare(before, after procfs.CPUStat, seconds float64) float64 {
	all := func(c procfs.CPUStat) float64 {
		return c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ + c.Steal + c.Idle + c.Iowait
	}
	return (after.Steal - before.Steal) / max(all(after)-all(before), seconds)
}
