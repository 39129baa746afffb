package sim

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/controller"
)

const (
	controlEvery  = 250 * time.Millisecond
	repairAfter   = 750 * time.Millisecond
	sparesPerZone = 3
)

// startRepair adds spares, and has each replica of the version store run the real controller while it believes that it
// leads. From then on any fault that silences a replica may cost it its place.
func (w *world) startRepair() {
	if w.membership != nil {
		return
	}
	config := &cluster.Config{Shared: true, RepairAfter: repairAfter, Zones: cluster.Zones{}}
	onHost := func(name string, role cluster.Role, zone int) cluster.Node {
		config.Zones[name] = fmt.Sprint("zone-", zone)
		return cluster.Node{Name: name, Role: role, Addr: name + ":7400"}
	}
	for _, n := range w.nodes {
		config.Nodes = append(config.Nodes, onHost(n.name, [2]cluster.Role{cluster.Permissions, cluster.Versions}[n.store], n.zone))
	}
	for i := range zones * sparesPerZone {
		config.Spares = append(config.Spares, onHost(fmt.Sprint("spare-", i), cluster.Spare, i%zones))
	}
	w.membership = config
	controllers := map[leadership]*controller.Controller{}
	w.repeat(controlEvery, func() {
		for _, n := range w.stores[token.Versions] {
			if !n.isAwake() || n.replica.Leading() == 0 {
				continue
			}
			lead := leadership{n.store, n.replica.Leading()}
			if controllers[lead] == nil {
				controllers[lead] = &controller.Controller{Cluster: controlled{n}}
			}
			_, err := controllers[lead].Round(context.Background(), controlEvery)
			w.must(err)
		}
	})
}

func (p *process) isAwake() bool { return p.up && p.pausedUntil <= p.w.now }

// controlled implements controller.Cluster for one leader. Its questions are answered at once, and its decisions take
// effect later. Only the stores' replicas are in the membership.
type controlled struct{ *node }

func (c controlled) Read(context.Context) (controller.Record, error) {
	return controller.Record{Config: c.w.membership}, nil
}

// Swap drops a decision if another disk goes bad meanwhile, which is outside the fault model.
func (c controlled) Swap(_ context.Context, old controller.Record, next *cluster.Config) error {
	w := c.w
	badDisks := func() int { return w.counts.BadDisks + w.counts.Replacements + w.counts.Setbacks }
	before := badDisks()
	w.unlessCalm(w.about(controlEvery), func() {
		if w.membership != old.Config || badDisks() != before {
			return
		}
		placed, _ := next.Process(next.Spent[len(next.Spent)-1])
		spare := w.succeed(w.named(placed.Name), vfs.NewCrashableMem())
		_, err := fmt.Sscanf(next.Zones[placed.Host()], "zone-%d", &spare.zone)
		w.must(err)
		w.membership = next
		w.counts.Repairs++
		spare.start()
	})
	return nil
}

func (w *world) named(name string) *node {
	return w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return n.name == name })]
}

func (n *node) reaches(other *node) bool {
	isCut := n.w.cuts[[2]*process{&n.process, &other.process}] || n.w.cuts[[2]*process{&other.process, &n.process}]
	return n == other || other.isAwake() && !isCut
}

// where keeps the spares, which never fail, and the replicas that pass a test.
func (c controlled) where(nodes []cluster.Node, test func(*node) bool) []cluster.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(listed cluster.Node) bool {
		return listed.Role != cluster.Spare && !test(c.w.named(listed.Name))
	})
}

func most(nodes []*node, test func(*node) bool) bool {
	return 2*len(slices.DeleteFunc(slices.Clone(nodes), test)) < len(nodes)
}

func (c controlled) Answering(_ context.Context, nodes []cluster.Node) []cluster.Node {
	return c.where(nodes, c.reaches)
}

func (c controlled) isSound(n *node) bool { return c.reaches(n) && n.ready() }

func (c controlled) Sound(_ context.Context, nodes []cluster.Node, _ uint64) []cluster.Node {
	return c.where(nodes, c.isSound)
}

func (c controlled) ReachedByOthers(_ context.Context, nodes []cluster.Node) []cluster.Node {
	return c.where(nodes, func(silent *node) bool {
		others := slices.DeleteFunc(slices.Clone(c.w.stores[token.Versions]), func(n *node) bool { return n == c.node || n == silent })
		return most(others, func(n *node) bool { return c.reaches(n) && n.reaches(silent) })
	})
}

func (controlled) OnlyTrails(_ context.Context, _, _ []cluster.Node) []cluster.Node { return nil }

func (controlled) Unheard(_ context.Context, _, _ []cluster.Node) []cluster.Node { return nil }

func (controlled) IdleShards(context.Context, []int) []int { return nil }

// StoresProblem misses a store without a majority, so that the rule of sound voters has to protect it alone.
func (c controlled) StoresProblem(context.Context) string {
	for _, s := range token.Stores {
		if l := &c.w.model.logs[s]; l.heldAt(l.through) {
			return "the cluster awaits picket release"
		}
	}
	return ""
}
