package admission

import (
	"cmp"
	"runtime"
	"sync/atomic"
)

// computing is 0 unless SetThreads has been called.
var computing atomic.Int32

// SetThreads gives the process so many threads to compute on, and some to spare. Call it before anything is sized by Threads.
//
// Go calls them processors, and one stays taken while its thread syncs a file or has lost its core. With none free,
// the network isn't polled, and each goroutine that is woken waits in a queue, though cores are idle.
func SetThreads(threads, spare int) {
	computing.Store(int32(threads))
	runtime.GOMAXPROCS(threads + spare)
}

// Threads is GOMAXPROCS without the spare ones. Bounds on work follow it, since spare threads bring no more cores.
func Threads() int { return cmp.Or(int(computing.Load()), runtime.GOMAXPROCS(0)) }
