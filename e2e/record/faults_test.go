package record

import (
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"time"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/clustertest"
)

// A nemesis breaks a cluster in rounds, on the test's goroutine.
type nemesis struct {
	*record
	t   *testing.T
	c   *clustertest.Cluster
	rng *rand.Rand
	// older puts back the disk that a node had at an earlier crash.
	older map[string]func()
	deck  []string

	// These last for one round.
	free    []string
	undo    []func()
	refuse  []outage
	badDisk bool
}

var faultKinds = []string{
	"kill", "kill gateway", "kill gateway", "restart", "pause", "pause gateway", "pause shard", "cut", "hold", "cut gateway from permissions",
	"cut index from stores", "empty disk", "older disk", "older disk", "small skew", "large skew", "replica's clock", "lose majority", "kill all",
}

// round injects up to three faults at once and heals them. It keeps to the
// fault model: a bad disk catches up before the next, and gateways keep theirs.
func (n *nemesis) round() {
	n.free, n.undo, n.refuse, n.badDisk = n.c.All(), nil, nil, false
	for range 1 + n.rng.IntN(3) {
		if len(n.deck) == 0 {
			n.deck = slices.Clone(faultKinds)
			n.rng.Shuffle(len(n.deck), func(i, j int) { n.deck[i], n.deck[j] = n.deck[j], n.deck[i] })
		}
		n.inject(n.deck[0])
		n.deck = n.deck[1:]
	}
	from := time.Now()
	time.Sleep(time.Duration(300+n.rng.IntN(2500)) * time.Millisecond)
	for _, o := range n.refuse {
		o.span = span{from, time.Now()}
		n.add(func() { n.outages = append(n.outages, o) })
	}
	n.c.Heal()
	for _, undo := range n.undo {
		undo()
	}
	time.Sleep(time.Duration(500+n.rng.IntN(1500)) * time.Millisecond)
}

// take picks up to count of the nodes that no other fault of this round has.
func (n *nemesis) take(kind string, count int, from []string) []string {
	from = slices.DeleteFunc(slices.Clone(from), func(name string) bool { return !slices.Contains(n.free, name) })
	n.rng.Shuffle(len(from), func(i, j int) { from[i], from[j] = from[j], from[i] })
	taken := from[:min(count, len(from))]
	n.free = slices.DeleteFunc(n.free, func(name string) bool { return slices.Contains(taken, name) })
	if len(taken) > 0 {
		n.count("fault: " + kind)
		n.t.Log(time.Now().Format(time.StampMilli), kind, taken)
	}
	return taken
}

func (n *nemesis) inject(kind string) {
	c := n.c
	all, gateways, index := c.All(), c.Role(cluster.Gateway), c.Role(cluster.Index)
	stores := slices.Concat(c.Role(cluster.Permissions), c.Role(cluster.Versions))
	switch kind {
	case "kill":
		n.kill(n.take(kind, 2, all))
	case "kill gateway":
		n.kill(n.take(kind, 1, gateways))
	case "kill all":
		n.kill(n.take(kind, len(all), all))
	case "restart":
		for _, name := range n.take(kind, 1, all) {
			n.restart(name)
		}
	case "pause":
		n.pause(n.take(kind, 2, all))
	case "pause gateway":
		n.pause(n.take(kind, 1, gateways))
	case "pause shard":
		n.pause(n.take(kind, len(all), c.Replicas(pick(n.rng, c.Shards()))))
	case "cut":
		c.Cut(n.take(kind, 2, all), all)
	case "hold":
		c.Hold(n.take(kind, 2, all), all)
	case "cut index from stores":
		c.Cut(n.take(kind, len(index), index), stores)
	case "cut gateway from permissions":
		for _, name := range n.take(kind, 1, gateways) {
			c.Cut([]string{name}, c.Role(cluster.Permissions))
			n.refuse = append(n.refuse, outage{gateway: name, why: kind})
		}
	case "lose majority":
		taken := n.take(kind, 2, c.Role(pick(n.rng, []cluster.Role{cluster.Permissions, cluster.Versions})))
		if n.kill(taken); len(taken) == 2 {
			n.refuse = append(n.refuse, outage{why: kind})
		}
	case "empty disk", "older disk":
		n.spoilDisks(kind)
	case "small skew":
		n.skew(n.take(kind, 1, gateways), "300ms")
	case "replica's clock":
		n.skew(n.take(kind, 1, slices.Concat(stores, index)), "2h")
	case "large skew":
		for _, name := range n.skew(n.take(kind, 1, gateways), "2s") {
			n.refuse = append(n.refuse, outage{gateway: name, why: kind})
		}
	}
}

func (n *nemesis) kill(names []string) {
	n.c.Kill(names...)
	for _, name := range names {
		if node, _ := n.c.Node(name); node.Role != cluster.Gateway && n.older[name] == nil && exists(node.DataDir) {
			n.older[name] = n.c.CopyDisk(name)
		}
	}
	n.undo = append(n.undo, func() { n.c.Start(names...) })
}

// restart waits for the node's port, since no program can catch a signal that comes before its main.
func (n *nemesis) restart(name string) {
	node, _ := n.c.Node(name)
	clustertest.Eventually(n.t, name+" listens", func() bool {
		conn, err := net.Dial("tcp", node.Addr)
		return err == nil && conn.Close() == nil
	})
	n.c.Stop(name)
	n.c.Start(name)
}

func (n *nemesis) pause(names []string) {
	n.c.Pause(names...)
	n.undo = append(n.undo, func() { n.c.Resume(names...) })
}

// spoilDisks hits one replica of each store and of each shard.
func (n *nemesis) spoilDisks(kind string) {
	if n.badDisk {
		return
	}
	n.badDisk = true
	sets := [][]string{n.c.Role(cluster.Permissions), n.c.Role(cluster.Versions)}
	for _, shard := range n.c.Shards() {
		sets = append(sets, n.c.Replicas(shard))
	}
	for _, set := range sets {
		if kind == "older disk" {
			set = slices.DeleteFunc(set, func(name string) bool { return n.older[name] == nil })
		}
		for _, name := range n.take(kind, 1, set) {
			if n.kill([]string{name}); kind == "empty disk" {
				n.c.Wipe(name)
			} else {
				n.older[name]()
				delete(n.older, name)
			}
		}
	}
}

func (n *nemesis) skew(names []string, offset string) []string {
	for _, name := range names {
		n.c.Kill(name)
		n.c.StartWith(name, "--clock-offset="+pick(n.rng, []string{"", "-"})+offset)
		n.undo = append(n.undo, func() { n.c.Kill(name); n.c.Start(name) })
	}
	return names
}
