// Package pace keeps a shard's long loops from holding up its searches.
package pace

import (
	"runtime"
)

// A Pacer lets waiting searches run during a long loop, which the scheduler
// alone would interrupt only every 10 ms.
type Pacer int

// Step counts work in units of about 20 ns.
func (p *Pacer) Step(cost int) {
	if *p += Pacer(cost); *p >= 10_000 {
		*p = 0
		runtime.Gosched()
	}
}
