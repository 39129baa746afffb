package sim

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// The older disk has the membership from before the replacement, so its replica calls the replaced process.
func TestAReplacedReplicaDoesNotAnswerForItsSuccessor(t *testing.T) {
	for _, replacedExits := range []bool{false, true} {
		story(t, 3, func(w *world, old *node, followers []*node) {
			forgetful, asleep := followers[0], followers[1]
			older := forgetful.synced()
			old.kill()
			successor := w.succeed(old, vfs.NewCrashableMem())
			successor.start()
			w.await("it has caught up", w.allReady)
			asleep.kill()
			w.commit(grant(true))
			successor.kill()
			forgetful.killOnto(older)
			successor.unknownTo[&forgetful.process] = true
			startAll(forgetful, old)
			w.runFor(time.Second)
			if replacedExits {
				w.endReplaced()
			}
			asleep.start()
			w.answers()
			w.demand(forgetful.replica.Status().Starting, "it waits for the successor")
		})
	}
}

func TestAReplacedReplicaDoesNotUnseatItsSuccessor(t *testing.T) {
	story(t, 5, func(w *world, _ *node, followers []*node) {
		old, neighbour := followers[0], followers[1]
		old.kill()
		neighbour.kill()
		successor := w.succeed(old, vfs.NewCrashableMem())
		successor.start()
		w.await("it has caught up", successor.ready)
		life := successor.life
		successor.unknownTo[&neighbour.process] = true
		w.cut(w.processes(), []*process{&old.process, &neighbour.process}, 3*time.Second)
		delete(w.cuts, [2]*process{&old.process, &neighbour.process})
		delete(w.cuts, [2]*process{&neighbour.process, &old.process})
		for range 3 {
			old.kill()
			neighbour.kill()
			startAll(old, neighbour)
			w.runFor(500 * time.Millisecond)
		}
		w.runFor(5 * time.Second)
		w.demand(successor.life == life, "the successor runs on")
	})
}

func TestARestartDuringARepairWaitsForNoGateway(t *testing.T) {
	for _, cleanly := range []bool{false, true} {
		require.NoError(t, tell(inZones(3), func(w *world, leader *node, followers []*node) {
			lost, restarts := followers[0], followers[1]
			lost.kill()
			w.gateways[2].end()
			w.runFor(3 * time.Second)
			if cleanly {
				w.stopAll(restarts)
			}
			restarts.kill()
			w.cut([]*process{&leader.process}, []*process{&restarts.process}, 500*time.Millisecond)
			startAll(w.succeed(lost, vfs.NewCrashableMem()), restarts)
			w.runFor(3 * time.Second)
			w.demand(w.answersWithin(w.gateways[0], 3*time.Second), "searches are served")
		}))
	}
}
