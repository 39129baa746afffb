package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/consistency/token"
)

func inZones(voters int) shape { return shape{voters: [2]int{voters, 3}, spareGateways: 1} }

// shutDown stops nodes cleanly, turns their machines off, and returns copies of their disks.
func (w *world) shutDown(nodes ...*node) (images []*vfs.MemFS) {
	for _, n := range nodes {
		n.stopped = func() { n.note = nil }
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

// putBack puts the permission store on earlier disks.
func (w *world) putBack(images []*vfs.MemFS) {
	w.rewind(token.Permissions)
	for i, n := range w.stores[token.Permissions] {
		n.killOnto(images[i])
	}
	startAll(w.stores[token.Permissions]...)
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
				w.shutDown(some...)
			}
			for range 2 {
				startAll(replicas[:4]...)
				w.demand(w.answersWithin(w.gateways[0], 7*time.Second), "searches are served")
				w.commit(grant(true))
				w.runFor(time.Second)
				w.shutDown(replicas[:4]...)
			}
		}), "stopped %d at a time", atOnce)
	}
}

// traps are stories in which a proof must not pass. Only the model judges them, and a planted bug springs each.
var traps = map[string]func() error{
	"an older disk under a note":       func() error { return tell(inZones(3), olderDiskUnderANote) },
	"a sealed disk returns":            func() error { return tell(inZones(3), sealedDiskReturns) },
	"a sealed disk returns among five": func() error { return tell(inZones(5), sealedDiskReturns) },
	"a sealed store returns":           func() error { return tell(inZones(3), sealedStoreReturns) },
	"a clean stop follows a loss":      func() error { return tell(inZones(3), cleanStopFollowsALoss) },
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

// Only gateway-0 sees the revocation. The others take part in the hearing before it, and see nothing else.
func sealedStoreReturns(w *world, _ *node, _ []*node) {
	replicas := w.stores[token.Permissions]
	w.runFor(time.Second)
	images := w.shutDown(replicas...)
	startAll(replicas...)
	for !slices.ContainsFunc(replicas, (*node).ready) {
		w.runFor(100 * time.Microsecond)
	}
	w.loseARevocation(images)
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
	w.answers()
	w.shutDown(replicas...)
	startAll(replicas...)
	w.askWithoutItsWitness()
}

// loseARevocation leaves its only witness down.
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

// This is promise 10's exception: all that are up have gone back to one clean stop. It ends when the witness returns.
func TestAnAbsentWitnessThatReturnsPutsASealedStoreOnHold(t *testing.T) {
	require.NoError(t, tell(inZones(3), func(w *world, _ *node, _ []*node) {
		replicas := w.stores[token.Permissions]
		w.runFor(time.Second)
		images := w.shutDown(replicas...)
		var forget []func()
		for _, p := range w.processes() {
			if witness := &p.witnesses[token.Permissions]; p != &w.gateways[0].process {
				seen := witness.Seen()
				forget = append(forget, func() { witness.Recall(seen) })
			}
		}
		startAll(replicas...)
		w.await("it serves", w.allReady)
		w.loseARevocation(images)
		for _, goBack := range forget {
			goBack()
		}
		w.await("it serves again", w.allReady)
		w.demand(w.counts.Holds == 0, "nobody who is up can tell")
		w.gateways[0].start()
		w.await("the store is on hold", func() bool { return w.counts.Holds > 0 })
		w.operate(token.Permissions)
	}))
}
