package faults

import (
	"slices"
	"time"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/chaos/history"
	"larkmoor.example/picket/internal/lab/chaos/proxy"
)

// kind is one sort of fault, and how many of it each deck holds.
type kind struct {
	name   string
	copies int
	plan   func(*turn) plan
}

var kinds = []kind{
	{"kill", 3, func(t *turn) plan { return t.down([]*node{t.one()}, (*node).kill, t.awhile()) }},
	{"restart", 2, func(t *turn) plan { return t.down([]*node{t.one()}, (*node).stop, t.between(0, 2*time.Second)) }},
	{"kill-all", 1, func(t *turn) plan { return t.down(t.all(), (*node).kill, t.between(0, time.Second)) }},
	{"reboot-all", 1, func(t *turn) plan { return t.down(t.all(), (*node).cutPower, t.between(0, time.Second)) }},
	{"restart-all", 1, (*turn).restartAll},
	{"pause", 2, func(t *turn) plan { return t.pause([]*node{t.one()}, t.awhile()) }},
	{"long-pause", 1, func(t *turn) plan { return t.pause([]*node{t.one()}, t.long()) }},
	{"pause-shard", 1, func(t *turn) plan { return t.pause(t.group(t.one(cluster.Index)), t.long()) }},
	{"pause-retraction", 2, (*turn).pauseOverRetraction},
	{"lone-replica", 2, (*turn).loneReplica},
	{"left-behind", 1, (*turn).leftBehind},
	{"lose-majority", 1, (*turn).loseMajority},
	{"partition", 2, (*turn).partition},
	{"one-way", 2, (*turn).oneWay},
	{"split", 1, (*turn).split},
	{"zone", 3, (*turn).loseZone},
	{"cut-index", 1, (*turn).cutIndex},
	{"slow", 1, func(t *turn) plan {
		return t.degrade(proxy.Condition{Delay: t.between(5*time.Millisecond, 150*time.Millisecond)})
	}},
	{"lossy", 1, func(t *turn) plan { return t.degrade(proxy.Condition{Loss: 0.05}) }},
	{"slow-store", 1, (*turn).slowStore},
	{"empty-disk", 2, func(t *turn) plan { return t.onDisk(t.withDisk(), t.emptyDisk) }},
	{"old-disk", 2, func(t *turn) plan { return t.onDisk(t.withDisk(), t.oldDisk) }},
	{"forgotten-write", 1, (*turn).forgottenWrite},
	{"damaged-file", 1, func(t *turn) plan { return t.onDisk(t.stateful(), t.damagedFile) }},
	{"full-disk", 1, func(t *turn) plan { return t.onDisk(t.withDisk(), t.fullDisk) }},
	{"small-skew", 1, (*turn).smallSkew},
	{"clock-jump", 1, (*turn).clockJump},
	{"large-skew", 1, (*turn).largeSkew},
	{"cut-gateway", 1, (*turn).cutGateway},
	{"many-disks", 1, (*turn).manyDisks},
	{"lost-trail", 1, (*turn).lostTrail},
	{"move", 3, func(t *turn) plan { return t.onDisk(t.one(), t.move) }},
	{"move-two", 1, (*turn).moveTwo},
	{Repair, 2, func(t *turn) plan { return t.onDisk(t.one(), t.repair) }},
	{"clone", 2, func(t *turn) plan { return t.onDisk(t.stateful(), t.clone) }},
	{"late-write", 2, (*turn).lateWrite},
	{"kill-voters", 1, (*turn).killVoters},
	{"copy-disks", 2, (*turn).copyDisks},
}

// job is something that the operator does again and again, whatever else is going on.
type job struct {
	name string
	// gaps is the longest pause between two turns, in gaps between faults.
	gaps float64
	do   func(*turn) error
}

var jobs = []job{
	{"reshard", 1, (*turn).reshard},
	{"backup", 2, (*turn).backUp},
	{"verify", 2, (*turn).verify},
	{"rotate", 4, (*turn).rotate},
	{"keys", 1, func(t *turn) error { return t.clients.HandOutKey(t.r, t.picket) }},
	{"load", 0.2, func(t *turn) error { return t.clients.LoadFiles(t.ctx, t.r, t.picket) }},
	{"copies", 2, (*turn).churnCopies},
	{"correct", 2, (*turn).correct},
	{"reorganize", 0.5, func(t *turn) error { return t.clients.Reorganize(t.r, t.picket) }},
	{"scim", 0.2, func(t *turn) error { return t.clients.Provision(t.r, t.picket) }},
	{"holds", 1, (*turn).litigate},
	{Upgrade, 0.5, (*turn).upgrade},
}

// IsJob reports whether a kind of fault is one that the operator repeats throughout a run.
func IsJob(name string) bool {
	return slices.ContainsFunc(jobs, func(j job) bool { return j.name == name })
}

// Names lists the kinds of fault.
func Names() (names []string) {
	for _, k := range kinds {
		names = append(names, k.name)
	}
	for _, j := range jobs {
		names = append(names, j.name)
	}
	return append(names, Restore, CatchUp, GoBack)
}

func (t *turn) long() time.Duration { return t.between(20*time.Second, 26*time.Second) }

func (t *turn) stateful() *node { return t.one(cluster.Permissions, cluster.Versions, cluster.Index) }

// withDisk seldom picks a gateway, whose answers don't depend on its disk.
func (t *turn) withDisk() *node {
	if t.r.IntN(10) == 0 {
		return t.one(cluster.Gateway)
	}
	return t.stateful()
}

func (t *turn) down(nodes []*node, how func(*node), d time.Duration) plan {
	return plan{nodes: nodes, run: func() {
		t.announce(nodes, "for %v", d)
		each(nodes, how)
		t.hold(d)
		each(nodes, (*node).start)
	}}
}

func (t *turn) pause(nodes []*node, d time.Duration) plan {
	return plan{nodes: nodes, run: func() {
		t.announce(nodes, "for %v", d)
		each(nodes, (*node).pause)
		t.hold(d)
		each(nodes, (*node).resume)
	}}
}

// restartAll shuts every machine down cleanly. A store's replica and a gateway boot late.
func (t *turn) restartAll() plan {
	nodes, late, d := t.all(), []*node{t.store()[0], t.one(cluster.Gateway)}, t.between(6*time.Second, 12*time.Second)
	return plan{nodes: nodes, run: func() {
		t.announce(late, "boot %v after the others", d)
		each(nodes, (*node).stop)
		each(nodes, (*node).cutPower)
		each(slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return slices.Contains(late, n) }), (*node).start)
		t.hold(d)
		each(late, (*node).start)
	}}
}

// loneReplica leaves one replica to answer for its shard, so that the others
// can't hide what it lacks. One that has had a bad disk is preferred.
func (t *turn) loneReplica() plan {
	left := t.one(cluster.Index)
	for _, n := range t.role(cluster.Index) {
		if t.badDisk[n] || n.mayBeDamaged() {
			left = n
		}
	}
	return t.down(slices.DeleteFunc(t.group(left), func(n *node) bool { return n == left }), (*node).kill, t.awhile())
}

// leftBehind pauses a gateway and an index node for longer than a store keeps
// its history. The store then restarts, which empties its memory of that too.
func (t *turn) leftBehind() plan {
	sleepers, store, d := []*node{t.one(cluster.Gateway), t.one(cluster.Index)}, t.store(), t.between(14*time.Second, 18*time.Second)
	return plan{nodes: slices.Concat(sleepers, store), run: func() {
		t.announce(sleepers, "paused for %v, until every %s replica has restarted", d, store[0].Role)
		each(sleepers, (*node).pause)
		t.hold(d)
		each(store, (*node).kill)
		each(store, (*node).start)
		each(sleepers, (*node).resume)
	}}
}

func (t *turn) loseMajority() plan {
	nodes, d := majority(t.store()), t.between(3*time.Second, 8*time.Second)
	how, do, undo := "killed", (*node).kill, (*node).start
	if t.coin() {
		how, do, undo = "paused", (*node).pause, (*node).resume
	}
	return plan{nodes: nodes, run: func() {
		t.announce(nodes, "%s for %v", how, d)
		each(nodes, do)
		t.holdRefusing(history.NoMajority, t.role(cluster.Gateway), d)
		each(nodes, undo)
	}}
}

// cut holds back traffic for d. The stranded gateways can't reach a majority meanwhile.
func (t *turn) cut(nodes, stranded []*node, d time.Duration, how string, conditions ...*proxy.Condition) plan {
	reset := t.coin()
	return plan{nodes: nodes, run: func() {
		t.announce(nodes, "%s for %v", how, d)
		defer t.network.Impose(reset, conditions...)()
		t.holdRefusing(history.NoMajority, stranded, d)
	}}
}

func gatewaysAmong(nodes ...*node) (gateways []*node) {
	for _, n := range nodes {
		if n.Role == cluster.Gateway {
			gateways = append(gateways, n)
		}
	}
	return gateways
}

// partition cuts a node off from all others, or a store's replica from its peers alone.
func (t *turn) partition() plan {
	n := t.one()
	how, from := "from all", t.others(n)
	if n.Role != cluster.Gateway && t.coin() {
		how, from = "from its peers", t.group(n)
	}
	return t.cut([]*node{n}, gatewaysAmong(n), t.awhile(), how, proxy.BothWays(proxy.Condition{From: []string{n.Name}, To: names(from), Cut: true})...)
}

func (t *turn) oneWay() plan {
	n := t.one()
	way := t.r.IntN(2)
	conditions := proxy.BothWays(proxy.Condition{From: []string{n.Name}, To: names(t.others(n)), Cut: true})
	return t.cut([]*node{n}, gatewaysAmong(n), t.awhile(), []string{"is not heard", "hears nothing"}[way], conditions[way])
}

// split puts a minority of each store, leaders preferred, with a gateway and an index node.
func (t *turn) split() plan {
	side := []*node{t.one(cluster.Gateway), t.one(cluster.Index)}
	for _, role := range []cluster.Role{cluster.Permissions, cluster.Versions} {
		replicas := t.rank(t.role(role))
		side = append(side, replicas[:len(replicas)/2]...)
	}
	return t.cut(side, side[:1], t.awhile(), "from the rest", proxy.BothWays(proxy.Condition{From: names(side), To: names(t.others(side...)), Cut: true})...)
}

// cutGateway leaves a gateway with everything but one store.
func (t *turn) cutGateway() plan {
	gateway, store := []*node{t.one(cluster.Gateway)}, t.store()
	return t.cut(gateway, gateway, t.awhile(), "from the "+string(store[0].Role)+" store",
		proxy.BothWays(proxy.Condition{From: names(gateway), To: names(store), Cut: true})...)
}

// cutIndex leaves the whole index answering from an ever older state.
func (t *turn) cutIndex() plan {
	stores := append(t.role(cluster.Permissions), t.role(cluster.Versions)...)
	return t.cut(nil, nil, t.between(5*time.Second, 22*time.Second), "from the stores",
		proxy.BothWays(proxy.Condition{From: names(t.role(cluster.Index)), To: names(stores), Cut: true})...)
}

func (t *turn) degrade(c proxy.Condition) plan {
	n := t.one()
	return t.degradeLinks(c, n, t.others(n), "all")
}

// slowStore makes one gateway see one store later than the other, which invites a torn snapshot.
func (t *turn) slowStore() plan {
	store := t.store()
	return t.degradeLinks(proxy.Condition{Delay: t.between(20*time.Millisecond, 80*time.Millisecond)}, t.one(cluster.Gateway), store, string(store[0].Role))
}

func (t *turn) degradeLinks(c proxy.Condition, n *node, peers []*node, whom string) plan {
	c.From, c.To = []string{n.Name}, names(peers)
	d := t.between(4*time.Second, 12*time.Second)
	return plan{run: func() {
		t.announce([]*node{n}, "to %s: delay %v, loss %v, for %v", whom, c.Delay, c.Loss, d)
		defer t.network.Impose(false, proxy.BothWays(c)...)()
		t.hold(d)
	}}
}

// skew moves the nodes' clocks, one node after another. The refusing gateways
// then have a clock uncertainty over 500 ms.
func (t *turn) skew(nodes, refusing []*node, offset time.Duration) plan {
	d := t.between(4*time.Second, 9*time.Second)
	return plan{nodes: nodes, exclusive: true, run: func() {
		t.announce(nodes, "by %v for %v", offset, d)
		for _, n := range nodes {
			n.jump(offset)
		}
		t.holdRefusing(history.Skewed, refusing, d)
		for _, n := range nodes {
			n.jump(0)
		}
	}}
}

func (t *turn) eitherWay(least, most time.Duration) time.Duration {
	if t.coin() {
		return -t.between(least, most)
	}
	return t.between(least, most)
}

// smallSkew stays inside the 500 ms, so answers go on and their times must be right.
func (t *turn) smallSkew() plan {
	return t.skew([]*node{t.one(cluster.Gateway)}, nil, t.eitherWay(200*time.Millisecond, 450*time.Millisecond))
}

// clockJump moves one replica's clock far, which a majority must outvote.
func (t *turn) clockJump() plan {
	return t.skew([]*node{t.stateful()}, nil, t.eitherWay(time.Second, 3*time.Hour))
}

func (t *turn) largeSkew() plan {
	offset := t.eitherWay(520*time.Millisecond, 2*time.Second)
	if t.coin() {
		return t.skew(majority(t.store()), t.role(cluster.Gateway), offset)
	}
	gateway := []*node{t.one(cluster.Gateway)}
	return t.skew(gateway, gateway, offset)
}
