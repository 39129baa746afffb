package node

import (
	"os"
	"runtime"

	"larkmoor.example/picket/internal/cluster"
)

// shareProcessors keeps nodes that share a host from each running a thread for
// every core. Idle threads spin and wake each other, which costs more than a search.
func shareProcessors(config *cluster.Config, self cluster.Node) {
	const least = 4
	if cores := runtime.GOMAXPROCS(0); os.Getenv("GOMAXPROCS") == "" && cores > least {
		alike := 0
		for _, n := range config.OnHost(self.Host()) {
			if n.Role == self.Role {
				alike++
			}
		}
		if alike > 1 {
			runtime.GOMAXPROCS(max(least, cores/2/alike))
		}
	}
}
