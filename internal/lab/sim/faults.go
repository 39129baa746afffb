package sim

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"larkmoor.example/picket/internal/consistency/token"
)

// startFaults gives each run its own mix. Any number of faults may overlap,
// with two limits: a store has one bad disk at a time unless it goes back, and
// only a minority of its clocks are ever wrong.
func (w *world) startFaults() {
	all := []func(){w.crash, w.powerLoss, w.blackout, w.stopCleanly, w.pause, w.isolate, w.split, w.cutLinks,
		w.wipe, w.rollBack, w.forget, w.jumpClock, w.crashGateway, w.replace, w.goBack, w.handOver,
		w.restartAll, w.loseZone, w.repairZone}
	var mix []func()
	for _, fault := range all {
		for range w.rand.IntN(3) {
			mix = append(mix, fault)
		}
	}
	mix = append(mix, w.crash)
	strike := func() {
		w.counts.Faults++
		pick(w.rand, mix...)()
	}
	w.repeat(w.faultEvery, func() {
		if w.chance(0.3) { // the worst moment is just after a promise
			w.onAck = func(*write) { strike() }
		} else {
			strike()
		}
	})
	w.repeat(time.Second, func() { w.anyNode().copyDisk() })
	if w.upgrading {
		w.after(time.Second, func() { w.repeat(500*time.Millisecond, w.rollOut) })
	}
}

func (w *world) heal() {
	w.say("all faults end")
	w.weather, w.onAck = fairWeather, nil
	clear(w.cuts)
	w.endReplaced()
	for _, p := range w.processes() {
		p.clockError, p.loss = 0, 0
	}
	for _, n := range w.nodes {
		n.start()
	}
	for _, g := range w.gateways {
		g.start()
	}
}

func (w *world) processes() (all []*process) {
	for _, n := range w.nodes {
		all = append(all, &n.process)
	}
	for _, g := range w.gateways {
		all = append(all, &g.process)
	}
	return all
}

func (w *world) downtime() time.Duration {
	return w.about(pick(w.rand, 5*time.Millisecond, 200*time.Millisecond, 1500*time.Millisecond))
}

func (w *world) leader(s token.Store) *node {
	var leader *node
	for _, n := range w.stores[s] {
		if n.up && n.replica.Leading() != 0 && (leader == nil || n.replica.Leading() > leader.replica.Leading()) {
			leader = n
		}
	}
	return leader
}

// anyNode favours leaders.
func (w *world) anyNode() *node {
	n := pick(w.rand, w.nodes...)
	if leader := w.leader(n.store); leader != nil && w.chance(0.3) {
		return leader
	}
	return n
}

func (w *world) restartOnto(n *node, fs *vfs.MemFS, what string) {
	w.say("%s: %s", n.name, what)
	n.killOnto(fs)
	w.after(w.downtime(), n.start)
}

func (w *world) crash() {
	n := w.anyNode()
	w.restartOnto(n, n.fs, "killed")
}

func (w *world) powerLoss() {
	n := w.anyNode()
	w.restartOnto(n, n.synced(), "power loss")
	n.note = nil
}

func (w *world) blackout() {
	for _, n := range pick(w.rand, w.stores[0], w.stores[1], w.nodes) {
		w.restartOnto(n, n.synced(), "blackout")
		n.note = nil
	}
}

func (w *world) stopCleanly() {
	n := w.anyNode()
	n.step(func() {
		w.say("%s: asked to stop", n.name)
		n.replica.Stop()
	})
}

// handOver is what a leader with a slow disk does. Any voter may be named, one that is down or behind too.
func (w *world) handOver() {
	n := w.anyNode()
	to := w.rand.IntN(len(w.stores[n.store]))
	n.step(func() {
		w.say("%s: asked to hand over to replica %d", n.name, to)
		n.replica.HandOver(to)
	})
}

func (w *world) pause() {
	p := pick(w.rand, &w.anyNode().process, pick(w.rand, w.processes()...))
	if p.up {
		p.pausedUntil = w.now + w.about(1500*time.Millisecond)
		w.say("%s: paused until %v", p.name, p.pausedUntil)
	}
}

// cut loses what one side sends to the other, until a time.
func (w *world) cut(from, to []*process, length time.Duration) {
	for _, a := range from {
		for _, b := range to {
			w.cuts[[2]*process{a, b}] = true
			w.after(length, func() { delete(w.cuts, [2]*process{a, b}) })
		}
	}
}

// partition cuts both ways, or now and then only one.
func (w *world) partition(a, b []*process) {
	length, way := w.about(1500*time.Millisecond), w.rand.IntN(4)
	w.say("partition for %v (way %d): %v from %v", length, way, a, b)
	if way != 0 {
		w.cut(a, b, length)
	}
	if way != 1 {
		w.cut(b, a, length)
	}
}

// isolate cuts a replica off from its peers, and maybe from the gateways.
func (w *world) isolate() {
	others := w.processes()
	w.partition([]*process{&w.anyNode().process}, pick(w.rand, others, others[:len(w.nodes)]))
}

func (w *world) split() {
	all := w.processes()
	w.rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	w.partition(all[:len(all)/2], all[len(all)/2:])
}

func (w *world) cutLinks() {
	for range 4 {
		w.partition([]*process{pick(w.rand, w.processes()...)}, []*process{&w.anyNode().process})
	}
}

func (n *node) copyDisk() { n.backup = n.synced() }

// mayLoseDisk reports whether the store can spare one.
func (w *world) mayLoseDisk(n *node) bool {
	peers := w.stores[n.store]
	return len(peers) > 1 && !slices.ContainsFunc(peers, func(peer *node) bool { return peer != n && !peer.trusted })
}

func (w *world) loseDisk(n *node, onto *vfs.MemFS, what string) {
	if w.mayLoseDisk(n) {
		w.counts.BadDisks++
		w.restartOnto(n, onto.CrashClone(vfs.CrashCloneCfg{}), what)
		n.trusted = false
	}
}

func (w *world) wipe() { w.wipeNode(w.anyNode()) }

func (w *world) wipeNode(n *node) { w.loseDisk(n, vfs.NewCrashableMem(), "empty disk") }

func (w *world) rollBack() {
	if n := w.anyNode(); n.backup != nil {
		w.loseDisk(n, n.backup, "older disk")
	}
}

// forget aims at the start-up rule: a follower misses a write, and then the
// leader dies, and another that held the write rolls back.
func (w *world) forget() {
	s := pick(w.rand, token.Stores[:]...)
	leader, stale, forgetful := w.leader(s), pick(w.rand, w.stores[s]...), pick(w.rand, w.stores[s]...)
	if leader == nil || stale == leader || stale == forgetful {
		return
	}
	if forgetful.backup == nil || w.chance(0.5) {
		forgetful.copyDisk()
	}
	w.cut([]*process{&leader.process}, []*process{&stale.process}, 3*time.Second)
	w.after(w.about(500*time.Millisecond), func() {
		if !w.calm {
			w.restartOnto(leader, leader.fs, "killed")
			w.loseDisk(forgetful, forgetful.backup, "older disk")
		}
	})
}

func (w *world) jumpClock() {
	p := &pick(w.rand, w.gateways...).process
	if n := w.anyNode(); n.index < w.voters[n.store]/2 && w.chance(0.7) {
		p = &n.process
	}
	size := w.about(pick(w.rand, 200*time.Millisecond, 200*time.Millisecond, time.Hour))
	p.clockError = pick(w.rand, size, -size)
	w.say("%s: clock off by %v", p.name, p.clockError)
	w.after(w.about(2*time.Second), func() { p.clockError = 0 })
}

func (w *world) crashGateway() {
	g := pick(w.rand, w.gateways...)
	w.say("%s: killed", g.name)
	g.end()
	w.after(w.downtime(), g.start)
}
