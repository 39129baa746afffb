package node

import (
	"os"
	"runtime"

	"larkmoor.example/picket/internal/base/admission"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/index"
)

const (
	// leastShare is the fewest threads that sharing a host leaves a node.
	leastShare = 4
	// A gateway may be syncing five files at once: its trail, two others' copies, and two witnesses. One more thread
	// watches the network. journal/spare-threads.md has the figures.
	gatewaySpares = 6
	// A store's replica syncs its log and compacts its state. The third watches the network, for fences.
	storeSpares = 3
)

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
	threads, spare := threadsOf(self.Role, cores, alike)
	if threads != cores || spare > 0 { // setting it stops Go from following the cgroup's limit
		admission.SetThreads(threads, spare)
	}
}

// threadsOf returns the threads of a node that shares its host's cores with others of its role, alike in all.
func threadsOf(role cluster.Role, cores, alike int) (threads, spare int) {
	threads = cores
	if alike > 1 { // idle threads spin and wake each other, which costs more than a search
		threads = min(cores, max(leastShare, cores/2/alike))
	}
	switch role {
	case cluster.Index:
		return max(threads, index.LeastThreads), 0
	case cluster.Gateway:
		return max(threads, admission.LeastThreads), gatewaySpares
	case cluster.Permissions, cluster.Versions:
		return threads, storeSpares
	}
	return threads, 0
}
