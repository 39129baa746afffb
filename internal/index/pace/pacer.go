// Package pace keeps a shard's long loops from holding up its searches, and searches from starving those loops.
package pace

import (
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"
)

// A Pacer lets waiting searches run during a long loop, which the scheduler
// alone would interrupt only every 10 ms.
type Pacer int

// Step counts work in units of about 20 ns.
func (p *Pacer) Step(cost int) {
	if *p += Pacer(cost); *p >= 10_000 {
		*p = 0
		Yield()
	}
}

// Yield is runtime.Gosched, unless Go has an idle processor, which would run any other goroutine anyway. Gosched
// would then wake a thread for nothing, and that costs a virtual machine tens of microseconds. Nor does it yield while the
// loops are owed their share.
func Yield() { loops.yield(sinceStart, giveWay) }

var (
	loops   share
	started = time.Now()
)

func sinceStart() time.Duration { return time.Since(started) }

// A share is the part of the time that the loops get however many searches wait: one for each awayPerOwed that one of
// them has been away. A node that falls behind the stores makes its searches dearer, so it would never catch up.
type share struct{ owedUntil atomic.Int64 }

const (
	awayPerOwed = 3
	// mostOwed is when the scheduler would interrupt a loop anyway.
	mostOwed = 10 * time.Millisecond
)

func (s *share) yield(now func() time.Duration, giveWay func() (gave bool)) {
	left := now()
	if left < time.Duration(s.owedUntil.Load()) || !giveWay() {
		return
	}
	back := now()
	s.owedUntil.Store(int64(back + min(mostOwed, (back-left)/awayPerOwed)))
}

func giveWay() bool {
	samples := schedulerSamples.Get().(*[4]metrics.Sample)
	metrics.Read(samples[:])
	busy, processors := samples[0].Value.Uint64()+samples[1].Value.Uint64()+samples[2].Value.Uint64(), samples[3].Value.Uint64()
	schedulerSamples.Put(samples)
	if busy >= processors {
		runtime.Gosched()
	}
	return busy >= processors
}

var schedulerSamples = sync.Pool{New: func() any {
	return &[4]metrics.Sample{
		{Name: "/sched/goroutines/running:goroutines"},
		{Name: "/sched/goroutines/runnable:goroutines"},
		{Name: "/sched/goroutines/not-in-go:goroutines"}, // one in a system call may still hold its processor
		{Name: "/sched/gomaxprocs:threads"},
	}
}}
