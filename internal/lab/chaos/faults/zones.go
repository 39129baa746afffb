package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/chaos/history"
	"larkmoor.example/picket/internal/lab/chaos/proxy"
)

// Zones is how many zones a rig has.
const Zones = 3

// A ZoneFault is a way for a whole zone to fail. Clients still reach the gateways of one that is deaf, mute or lossy.
type ZoneFault string

// The ways. Deaf and mute zones are cut off one way, and a lossy one loses 2% of what crosses its border.
const (
	Killed ZoneFault = "killed"
	Silent ZoneFault = "silent"
	Deaf   ZoneFault = "deaf"
	Mute   ZoneFault = "mute"
	Lossy  ZoneFault = "lossy"
)

// ZoneFaults lists them.
var ZoneFaults = []ZoneFault{Killed, Silent, Deaf, Mute, Lossy}

// InZones gives each node of a shape a loopback address of its own, and deals those to the zones. Its counts must be set.
func InZones(shape cluster.Options) cluster.Options {
	counts := map[cluster.Role]int{
		cluster.Permissions: shape.StoreReplicas, cluster.Versions: shape.StoreReplicas,
		cluster.Index: shape.Shards * (shape.Replicas + shape.Copies), cluster.Gateway: shape.Gateways,
	}
	shape.Hosts, shape.Zones = cluster.Hosts{}, cluster.Zones{}
	for r, role := range cluster.Roles {
		for i := range counts[role] {
			host := fmt.Sprintf("127.%d.%d.%d", 1+r, i%Zones, 1+i/Zones)
			shape.Hosts[role], shape.Zones[host] = append(shape.Hosts[role], host), zoneNames[i%Zones]
		}
	}
	shape.StoreReplicas, shape.Gateways, shape.Copies = 0, 0, 0
	return shape
}

var zoneNames = []string{"a", "b", "c"}

// zoneOf deals the nodes of a cluster that has no zones by their numbers.
func (r *Rig) zoneOf(n *node) int {
	config := r.currentConfig()
	listed, _ := config.Node(n.Name)
	if zone := slices.Index(zoneNames, config.Zones[listed.Host()]); zone >= 0 {
		return zone
	}
	return n.Replica % Zones
}

func (r *Rig) zone(zone int) []*node {
	return slices.DeleteFunc(r.all(), func(n *node) bool { return r.zoneOf(n) != zone })
}

// border returns the condition of what leaves some nodes for the others, and of what comes back.
func (r *Rig) border(nodes []*node, c proxy.Condition) []*proxy.Condition {
	c.From, c.To = names(nodes), names(r.others(nodes...))
	return proxy.BothWays(c)
}

// SeparateZones delays all that goes from one zone to another.
func (r *Rig) SeparateZones(delay time.Duration) {
	for zone := range Zones {
		r.network.Impose(false, r.border(r.zone(zone), proxy.Condition{Delay: delay})[0])
	}
}

// StrikeZone has a zone fail until undo is called.
func (r *Rig) StrikeZone(zone int, how ZoneFault) (undo func()) { return r.strike(r.zone(zone), how) }

func (r *Rig) strike(nodes []*node, how ZoneFault) (undo func()) {
	cut := r.border(nodes, proxy.Condition{Cut: true, Lose: true})
	switch how {
	case Killed:
		each(nodes, (*node).cutPower)
		return func() { each(nodes, (*node).start) }
	case Silent:
		each(nodes, (*node).pause)
		return func() { each(nodes, (*node).resume) }
	case Mute:
		return r.network.Impose(false, cut[0])
	case Deaf:
		return r.network.Impose(false, cut[1])
	default:
		return r.network.Impose(false, r.border(nodes, proxy.Condition{Loss: 0.02})...)
	}
}

// leader returns nil unless just one of a store's replicas says that it leads.
func (r *Rig) leader(ctx context.Context, store cluster.Role) *node {
	leading := r.leaders(ctx)
	if found := r.where(func(n *node) bool { return n.Role == store && slices.Contains(leading, n.Name) }); len(found) == 1 {
		return found[0]
	}
	return nil
}

// GatherLeaders restarts leaders until one zone has those of both stores, and returns that zone.
func (r *Rig) GatherLeaders(ctx context.Context) (int, error) {
	for turn := range 30 {
		if err := Recover(ctx, r.picket.Dir, r.recorder); err != nil {
			return 0, err
		}
		leaders := []*node{r.leader(ctx, cluster.Permissions), r.leader(ctx, cluster.Versions)}
		if slices.Contains(leaders, nil) {
			continue
		}
		if zone := r.zoneOf(leaders[0]); zone == r.zoneOf(leaders[1]) {
			return zone, nil
		}
		leaders[turn%2].stop()
		leaders[turn%2].start()
	}
	return 0, errors.New("the stores' leaders never came to be in one zone")
}

// CrashLeader kills the permission store's leader, once it has one, and starts it again at once.
func (r *Rig) CrashLeader(ctx context.Context) {
	for clock.Sleep(ctx, followEvery) {
		if leader := r.leader(ctx, cluster.Permissions); leader != nil {
			leader.reboot()
			return
		}
	}
}

// loseZone strikes a zone, most often a leader's. Meanwhile a store's replica elsewhere crashes, and is back at once.
func (t *turn) loseZone() plan {
	store := t.store()
	nodes, how, d := t.zone(t.zoneOf(store[0])), oneOf(t.r, ZoneFaults...), t.between(6*time.Second, 16*time.Second)
	crashing := slices.DeleteFunc(store, func(n *node) bool { return slices.Contains(nodes, n) })[0]
	var stranded []*node
	if how == Deaf || how == Mute {
		stranded = gatewaysAmong(nodes...)
	}
	return plan{nodes: append(slices.Clone(nodes), crashing), run: func() {
		t.announce(nodes, "%s for %v, while %s crashes", how, d, crashing.Name)
		defer t.strike(nodes, how)()
		t.holdRefusing(history.NoMajority, stranded, d/2)
		crashing.reboot()
		t.holdRefusing(history.NoMajority, stranded, d/2)
	}}
}
