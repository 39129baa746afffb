package faults

import (
	"strconv"
	"sync"

	"larkmoor.example/picket/internal/cluster"
)

// A coreDealer gives each process cores of its own, as a machine would. Otherwise the nodes that start or catch up slow
// those that serve. It goes round again once all are dealt.
type coreDealer struct {
	count int

	mu    sync.Mutex
	next  int
	dealt map[string]string
}

// command returns the command line that runs the node's binary.
func (d *coreDealer) command(n *node) []string {
	if d.count <= 0 {
		return []string{n.binary()}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	name := n.ProcessName()
	if d.dealt[name] == "" {
		if d.dealt[name] = d.take(); n.Role == cluster.Gateway {
			d.dealt[name] += "," + d.take()
		}
	}
	return []string{"taskset", "--cpu-list", d.dealt[name], n.binary()}
}

func (d *coreDealer) take() string {
	core := d.next % d.count
	d.next++
	return strconv.Itoa(core)
}
