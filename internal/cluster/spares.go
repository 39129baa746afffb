package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"
)

// A spare is a process that waits for a node's place. Its certificate has the spare's own name, and the membership says
// which node that stands for, so a repair needs no CA. A spare takes one place in its life.

const (
	// DefaultRepairAfter outlasts a reboot.
	DefaultRepairAfter = 5 * time.Minute
	// NeverRepair is the RepairAfter that turns repair off.
	NeverRepair time.Duration = -time.Second
	// LeastRepairAfter is two of the controller's rounds. Less would take one late answer for a lost machine.
	LeastRepairAfter = 2 * time.Second
)

// ErrUnshared refuses spares and their settings until every node can read them.
var ErrUnshared = errors.New("repair needs protocol 6: start the cluster, and run picket upgrade finalize")

// RepairDelay returns how long a node must be silent before a spare gets its place, or NeverRepair.
func (c *Config) RepairDelay() time.Duration { return cmp.Or(c.RepairAfter, DefaultRepairAfter) }

// Processes returns the nodes, and then the spares.
func (c *Config) Processes() []Node { return slices.Concat(c.Nodes, c.Spares) }

// ProcessName is the name of the node's certificate, keys and data directory, and the one that picket node is given.
func (n Node) ProcessName() string { return cmp.Or(n.Holder, n.Name) }

// certifiedRole is the role in the node's certificate.
func (n Node) certifiedRole() Role {
	if n.Holder != "" {
		return Spare
	}
	return n.Role
}

// Process finds a node or a spare by its ProcessName.
func (c *Config) Process(name string) (Node, bool) {
	for _, node := range c.Processes() {
		if node.ProcessName() == name {
			return node, true
		}
	}
	return Node{}, false
}

// NewSpare describes a spare for Config.Add.
func (c *Config) NewSpare(host string) Node { return c.newUnused(Spare, 0, host) }

// Replaced returns the configuration in which a spare has a node's place.
func (c *Config) Replaced(old, spare Node) *Config {
	next := c.Clone()
	// An operator's generations follow the clock, so a move that this has not heard of wins over it.
	next.Generation++
	node := old
	node.Generation, node.Holder = next.Generation, spare.Name
	node.Addr, node.MetricsAddr, node.DataDir = spare.Addr, spare.MetricsAddr, spare.DataDir
	if node.Role == Gateway {
		node.URL = spare.URL
	}
	at := slices.Index(next.Nodes, old)
	next.Nodes[at] = node
	next.Nodes[at].Crowds = slices.ContainsFunc(next.Risks(), func(risk Risk) bool {
		return risk.Loss == LossOfZone && slices.Contains(risk.Voters, node.Name)
	})
	next.Spares = slices.DeleteFunc(next.Spares, func(other Node) bool { return other == spare })
	next.Spent = append(next.Spent, spare.Name)
	next.Vacated = append(next.Vacated, old.Place())
	old.Addr = cmp.Or(old.MetricsAddr, old.Addr) // the controller may have reached it by a proxy, and the metrics' port is its highest
	next.leavePorts(old)
	next.forgetUnused()
	return next
}

func takeoverPart(gateway Node) string { return "takeover by " + gateway.Holder }

// HasTakenOver reports whether a spare that is a gateway has seen all that its predecessor acknowledged.
func (c *Config) HasTakenOver(gateway Node) bool { return c.Changed[takeoverPart(gateway)] > 0 }

// RecordTakeover adds to the membership what HasTakenOver reports.
func (l *Live) RecordTakeover(gateway Node) error {
	known, _ := l.Membership()
	if known == nil {
		return errors.New("no node has told it of the membership yet")
	}
	next := known.Clone()
	next.Changed = highest(next.Changed, map[string]uint64{takeoverPart(gateway): 1})
	return l.learn(next)
}

func (c *Config) checkSpares() error {
	switch {
	case slices.ContainsFunc(c.Spares, func(node Node) bool { return node.Role != Spare }) || len(c.ByRole(Spare)) > 0:
		return errors.New("spares, and nothing else, must be listed under spares")
	case !c.Shared && (len(c.Spares) > 0 || c.RepairAfter != 0):
		return ErrUnshared
	case c.RepairDelay() < LeastRepairAfter && c.RepairAfter != NeverRepair:
		return fmt.Errorf("repair_after must be at least %v", LeastRepairAfter)
	}
	return nil
}
