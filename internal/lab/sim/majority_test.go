package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
)

func inZones(voters int) shape { return shape{voters: [2]int{voters, 3}, spareGateways: 1} }

// shutDown is stopAll, and turns the machines off.
func (w *world) shutDown(nodes ...*node) []*vfs.MemFS {
	images := w.stopAll(nodes...)
	for _, n := range nodes {
		n.note = nil
	}
	return images
}

// stopAll returns copies of the nodes' disks.
func (w *world) stopAll(nodes ...*node) (images []*vfs.MemFS) {
	for _, n := range nodes {
		n.stopped = func() {}
		n.replica.Stop()
	}
	for _, n := range nodes {
		w.await("it has stopped", func() bool { return !n.up })
		images = append(images, n.synced())
	}
	return images
}

func startAll(nodes ...*node) {
	for _, n := range nodes {
		n.start()
	}
}

// putBack leaves the permission store down, on earlier disks.
func (w *world) putBack(images []*vfs.MemFS) {
	w.rewind(token.Permissions)
	for i, n := range w.stores[token.Permissions] {
		n.killOnto(images[i])
	}
}

func (w *world) answersWithin(g *gateway, limit time.Duration) bool {
	before := g.answered
	for end := w.now + limit; w.now < end && g.answered == before; w.runFor(100 * time.Millisecond) {
		w.ask(g)
	}
	return g.answered > before
}

func TestOneMoreCrashAfterAZonesLoss(t *testing.T) {
	for _, voters := range []int{3, 5} {
		for _, how := range zoneFaults {
			require.NoError(t, tell(inZones(voters), func(w *world, _ *node, _ []*node) {
				for _, s := range token.Stores { // the zone has both leaders
					w.leader(s).replica.HandOver(1)
				}
				w.runFor(time.Second)
				w.strikeZone(1, how, time.Minute)
				w.commit(grant(true))
				for _, i := range []int{0, 2, 0} {
					n := w.stores[token.Permissions][i]
					n.kill()
					n.start()
					w.demand(w.answersWithin(w.gateways[0], 2*time.Second), "searches are served again")
					w.commit(grant(i == 0))
				}
			}), "%d replicas, and a zone %s", voters, how)
		}
	}
}

func TestACleanRestartNeedsNeitherEveryReplicaNorEveryGateway(t *testing.T) {
	for _, atOnce := range []int{1, 5} {
		require.NoError(t, tell(inZones(5), func(w *world, _ *node, _ []*node) {
			replicas := w.stores[token.Permissions]
			w.runFor(time.Second)
			w.gateways[2].end()
			for some := range slices.Chunk(replicas, atOnce) {
				w.stopAll(some...)
			}
			for range 2 {
				replicas[1].note = nil // a minority may reboot
				startAll(replicas[:4]...)
				w.demand(w.answersWithin(w.gateways[0], 7*time.Second), "searches are served")
				w.commit(grant(true))
				w.runFor(time.Second)
				w.stopAll(replicas[:4]...)
			}
			for _, n := range replicas {
				n.note = nil
			}
			startAll(replicas[:4]...)
			w.demand(!w.answersWithin(w.gateways[0], 7*time.Second), "after a reboot of all, the store waits for the gateway")
			w.gateways[2].start()
			w.demand(w.answersWithin(w.gateways[0], 7*time.Second), "it doesn't wait for the fifth replica")
		}), "stopped %d at a time", atOnce)
	}
}

func TestAnyMajorityServesAfterACleanStopInTurn(t *testing.T) {
	for missing := range 3 {
		story(t, 3, func(w *world, _ *node, _ []*node) {
			replicas := w.stores[token.Permissions]
			for _, n := range replicas {
				w.stopAll(n)
			}
			startAll(slices.Delete(slices.Clone(replicas), missing, missing+1)...)
			w.demand(w.answersWithin(w.gateways[0], 7*time.Second), "searches are served")
		})
	}
}

func TestACleanRestartNeedsNoCertainPeer(t *testing.T) {
	for dies := range 2 {
		story(t, 3, func(w *world, restarts *node, others []*node) {
			w.stopAll(restarts)
			others[dies].kill()
			restarts.start()
			w.demand(w.answersWithin(w.gateways[0], 3*time.Second), "searches are served")
		})
	}
}

func TestCleanRestartsWhileAReplicaIsLost(t *testing.T) {
	story(t, 3, func(w *world, lost *node, left []*node) {
		lost.kill()
		w.runFor(3 * time.Second)
		w.shutDown(left[0])
		left[0].start()
		w.demand(w.answersWithin(w.gateways[0], 3*time.Second), "one may reboot")
		w.stopAll(left[0])
		w.stopAll(left[1])
		startAll(left...)
		w.demand(w.answersWithin(w.gateways[0], 7*time.Second), "both may stop")
	})
}

// traps are stories in which a proof must not pass. Only the model judges them, and a planted bug springs each.
var traps = map[string]func() error{
	"an older disk under a note":        func() error { return tell(inZones(3), olderDiskUnderANote) },
	"so it is, and no witness answers":  func() error { return tell(inZones(3), olderDiskWithoutWitnesses) },
	"a sealed disk returns":             func() error { return tell(inZones(3), sealedDiskReturns) },
	"a sealed disk returns among five":  func() error { return tell(inZones(5), sealedDiskReturns) },
	"a start misses a proof's holder":   func() error { return tell(inZones(3), startMissesTheHolder) },
	"a sealed store returns":            func() error { return tell(inZones(3), sealedStoreReturns) },
	"all that are up return to a stop":  func() error { return tell(inZones(3), allReturnToACleanStop((*world).stopAll)) },
	"they return to it, and reboot":     func() error { return tell(inZones(5), allReturnToACleanStop((*world).shutDown)) },
	"a run from copies follows a crash": func() error { return tell(inZones(3), copiesRunAfterACrash) },
	"so it does among five":             func() error { return tell(inZones(5), copiesRunAfterACrash) },
	"an earlier build follows a note":   earlierBuildFollowsANote,
	"a clean stop follows a loss":       func() error { return tell(inZones(3), cleanStopFollowsALoss) },
}

func TestNoProofPassesAnOlderDisk(t *testing.T) {
	for name, trap := range traps {
		require.NoError(t, trap(), name)
	}
}

func olderDiskUnderANote(w *world, a *node, followers []*node) {
	b, c := followers[0], followers[1]
	b.copyDisk()
	w.cut([]*process{&a.process}, []*process{&c.process}, time.Minute)
	w.commit(grant(true))
	a.kill()
	b.killOnto(b.backup)
	b.start()
	w.answers()
}

// A witness would stop the election too, so here only the note can.
func olderDiskWithoutWitnesses(w *world, a *node, followers []*node) {
	b, c := followers[0], followers[1]
	pair := []*process{&b.process, &c.process}
	others := slices.DeleteFunc(w.processes(), func(p *process) bool { return slices.Contains(pair, p) })
	b.copyDisk()
	w.cut(others, []*process{&c.process}, time.Minute)
	w.commit(grant(true))
	a.kill()
	b.killOnto(b.backup)
	w.cut(others, pair, time.Minute)
	b.start()
	w.runFor(10 * time.Second)
}

// The replica comes back on its sealed disk a second time, and meets only peers that slept through the first.
func sealedDiskReturns(w *world, leader *node, followers []*node) {
	b, half := followers[0], len(followers)/2
	asleep, awake := followers[1:1+half], append([]*node{leader}, followers[1+half:]...)
	for _, n := range asleep {
		w.cut(w.processes(), []*process{&n.process}, time.Minute)
	}
	image := w.shutDown(b)[0]
	b.start()
	w.commit(grant(true))
	for _, n := range awake {
		n.kill()
	}
	b.killOnto(image)
	b.note = nil
	clear(w.cuts)
	b.start()
	w.answers()
}

// Were b to join c by its note, a would keep the proof, and honour it for a copy of the disk that b stopped with.
func startMissesTheHolder(w *world, a *node, followers []*node) {
	b, c := followers[0], followers[1]
	isolate := func(n *node) {
		clear(w.cuts)
		w.cut(w.processes(), []*process{&n.process}, time.Minute)
		w.cut([]*process{&n.process}, w.processes(), time.Minute)
	}
	isolate(c)
	w.runFor(3 * time.Second)
	image := w.stopAll(b)[0]
	isolate(a)
	b.start()
	w.submit(w.gateways[0], grant(true))
	w.runFor(6 * time.Second)
	b.killOnto(image)
	b.note = nil
	isolate(c)
	b.start()
	w.answers()
	clear(w.cuts)
}

// Only gateway-0 sees the revocation. The others take part in the hearing before it, and see nothing else.
// That run keeps its notes elsewhere, so the old ones confirm the seal.
func sealedStoreReturns(w *world, _ *node, _ []*node) {
	replicas := w.stores[token.Permissions]
	w.runFor(time.Second)
	images := w.stopAll(replicas...)
	var notes []notepad
	for _, n := range replicas {
		notes = append(notes, n.note)
	}
	startAll(replicas...)
	for !slices.ContainsFunc(replicas, (*node).ready) {
		w.runFor(100 * time.Microsecond)
	}
	w.loseARevocation(images)
	for i, n := range replicas {
		n.note = notes[i]
	}
	startAll(replicas...)
	w.askWithoutItsWitness()
}

// The store goes back to disks that were copied while it ran, and is stopped cleanly while it waits for gateway-0.
func cleanStopFollowsALoss(w *world, _ *node, _ []*node) {
	replicas := w.stores[token.Permissions]
	w.runFor(2 * time.Second)
	var images []*vfs.MemFS
	for _, n := range replicas {
		images = append(images, n.synced())
	}
	w.loseARevocation(images)
	startAll(replicas...)
	w.answers()
	w.stopAll(replicas...)
	startAll(replicas...)
	w.askWithoutItsWitness()
}

// The copies are on other machines, so the first disks still match their notes when the store returns to them.
func copiesRunAfterACrash(w *world, _ *node, _ []*node) {
	replicas := w.stores[token.Permissions]
	w.runFor(time.Second)
	var images []*vfs.MemFS
	var notes []notepad
	for _, n := range replicas {
		n.kill()
		images, notes, n.note = append(images, n.synced()), append(notes, n.note), nil
	}
	forget := w.rememberWitnesses()
	startAll(replicas...)
	w.await("it serves", w.allReady)
	w.loseARevocation(images)
	forget()
	for i, n := range replicas {
		n.note = notes[i]
	}
	startAll(replicas...)
	w.askWithoutItsWitness()
}

// loseARevocation leaves the store and its only witness down.
func (w *world) loseARevocation(images []*vfs.MemFS) {
	for _, g := range w.gateways[1:] {
		g.end()
	}
	w.commit(grant(true))
	w.gateways[0].end()
	w.putBack(images)
	for _, g := range w.gateways[1:] {
		g.start()
	}
}

func (w *world) askWithoutItsWitness() {
	w.answers()
	w.answers()
	w.operate(token.Permissions)
}

// Every witness but gateway-0 goes back with the store, so no disk that is up shows that anything followed the stop.
func allReturnToACleanStop(stop func(*world, ...*node) []*vfs.MemFS) func(*world, *node, []*node) {
	return func(w *world, _ *node, _ []*node) {
		replicas := w.stores[token.Permissions]
		w.runFor(time.Second)
		images := stop(w, replicas...)
		forget, reboots := w.rememberWitnesses(), replicas[0].note == nil
		startAll(replicas...)
		w.await("it serves", w.allReady)
		w.loseARevocation(images)
		forget()
		for _, n := range replicas {
			if reboots {
				n.note = nil
			}
		}
		startAll(replicas...)
		w.askWithoutItsWitness()
	}
}

// The disks are copied before a rollback, and return after it. The earlier build has left the notes as they were.
func earlierBuildFollowsANote() error {
	s := inZones(3)
	s.upgrading = true
	return tell(s, func(w *world, _ *node, _ []*node) {
		replicas := w.stores[token.Permissions]
		changeBuilds := func(upgraded bool) (images []*vfs.MemFS) {
			for _, n := range replicas {
				n.kill()
				n.upgraded, images = upgraded, append(images, n.synced())
			}
			startAll(replicas...)
			return images
		}
		changeBuilds(true)
		w.await("the later build serves", w.allReady)
		w.runFor(time.Second)
		for _, g := range w.gateways[1:] {
			g.end()
		}
		images, forget := changeBuilds(false), w.rememberWitnesses()
		for _, g := range w.gateways[1:] {
			g.start()
		}
		w.await("the earlier build serves", w.allReady)
		w.loseARevocation(images)
		forget()
		changeBuilds(true)
		w.askWithoutItsWitness()
	})
}

// rememberWitnesses returns a function that sets every witness but gateway-0 back to what it has seen now.
func (w *world) rememberWitnesses() (goBack func()) {
	seen := map[*process]*wire.Point{}
	for _, p := range w.processes() {
		seen[p] = p.witnesses[token.Permissions].Seen()
	}
	delete(seen, &w.gateways[0].process)
	return func() {
		for p, point := range seen {
			p.witnesses[token.Permissions].Recall(point)
		}
	}
}

func TestADeafLeaderIsReplacedInOneElection(t *testing.T) {
	for phase := range 7 { // of Raft's own check for a majority
		require.NoError(t, tell(inZones(5), func(w *world, _ *node, _ []*node) {
			w.leader(token.Permissions).replica.HandOver(1)
			w.runFor(time.Second + time.Duration(phase)*100*time.Millisecond)
			w.strikeZone(1, "deaf", time.Minute)
			w.runFor(1600 * time.Millisecond) // half a lease, a lease and the elections' spread, on the simulated clock
			w.demand(w.leader(token.Permissions) != nil && w.leader(token.Permissions).zone != 1, "another zone leads")
		}))
	}
}
