// Package pace keeps a shard's long loops from holding up its searches.
package pace

import (
	"runtime"
	"runtime/metrics"
	"sync"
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
// would then wake a thread for nothing, and that costs a virtual machine tens of microseconds.
func Yield() {
	samples := schedulerSamples.Get().(*[4]metrics.Sample)
	metrics.Read(samples[:])
	busy, processors := samples[0].Value.Uint64()+samples[1].Value.Uint64()+samples[2].Value.Uint64(), samples[3].Value.Uint64()
	schedulerSamples.Put(samples)
	if busy >= processors {
		runtime.Gosched()
	}
}

var schedulerSamples = sync.Pool{New: func() any {
	return &[4]metrics.Sample{
		{Name: "/sched/goroutines/running:goroutines"},
		{Name: "/sched/goroutines/runnable:goroutines"},
		{Name: "/sched/goroutines/not-in-go:goroutines"}, // one in a system call may still hold its processor
		{Name: "/sched/gomaxprocs:threads"},
	}
}}
