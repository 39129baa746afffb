package node

import (
	"os"
	"runtime"

	"larkmoor.example/picket/internal/base/admission"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/index"
)

// leastShare is the fewest threads that sharing a host leaves a node.
const leastShare = 4

// chooseThreads sets GOMAXPROCS, unless the operator has.
func chooseThreads(config *cluster.Config, self cluster.Node) {
	if os.Getenv("GOMAXPROCS") != "" {
		return
	}
	alike := 0
	for _, n := range config.OnHost(self.Host()) {
		if n.Role == self.Role {
			alike++
		}
	}
	cores := runtime.GOMAXPROCS(0)
	threads := cores
	if alike > 1 { // idle threads spin and wake each other, which costs more than a search
		threads = min(cores, max(leastShare, cores/2/alike))
	}
	switch self.Role {
	case cluster.Index:
		threads = max(threads, index.LeastThreads)
	case cluster.Gateway:
		threads = max(threads, admission.LeastThreads)
	}
	if threads != cores { // setting it stops Go from following the cgroup's limit
		runtime.GOMAXPROCS(threads)
	}
}
