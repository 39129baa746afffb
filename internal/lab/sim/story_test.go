package sim

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
)

// story runs a script in fair weather, under several seeds. The model checks it
// as it does any run, and then the cluster must recover.
func story(t *testing.T, voters int, script plot) {
	require.NoError(t, tell(shape{voters: [2]int{voters, 3}}, script))
}

type plot func(w *world, leader *node, followers []*node)

// tell returns the first violation in a story.
func tell(s shape, script plot) error {
	s.logKeep, s.pageBytes, s.weather = cmp.Or(s.logKeep, 3), cmp.Or(s.pageBytes, 200), fairWeather
	for seed := range uint64(5) {
		w := newWorld(seed, nil)
		w.calm = true
		err := w.play(s, func() {
			w.await("the cluster is up", w.allReady)
			w.commit(&write{store: token.Versions, version: &versionChange{doc: "d1"}})
			w.commit(grant(false))
			leader := w.leader(token.Permissions)
			script(w, leader, slices.DeleteFunc(slices.Clone(w.stores[token.Permissions]), func(n *node) bool { return n == leader }))
			w.recover()
		}).Violation
		if err != nil {
			return fmt.Errorf("seed %d: %w", seed, err)
		}
	}
	return nil
}

func grant(remove bool) *write { return &write{edge: &edge{"doc:d1", "viewer", "user:ana", remove}} }

func (w *world) commit(wr *write) {
	w.submit(w.gateways[0], wr)
	w.await("a write is acknowledged", func() bool { return wr.settled })
}

// answers asks 50 queries in five seconds, and counts the answers.
func (w *world) answers() int {
	before := w.counts.Answered
	for range 50 {
		w.ask(pick(w.rand, w.gateways...))
		w.runFor(100 * time.Millisecond)
	}
	return w.counts.Answered - before
}

func (w *world) demand(ok bool, what string) {
	if !ok {
		w.violate("expected that %s%s", what, w.problems())
	}
}

func TestNothingIsServedUntilAForgottenRevocationIsBack(t *testing.T) {
	story(t, 3, func(w *world, a *node, followers []*node) {
		b, c := followers[0], followers[1]
		b.copyDisk()
		w.cut([]*process{&a.process}, []*process{&c.process}, time.Minute)
		w.commit(grant(true))
		a.kill()
		b.killOnto(b.backup)
		b.start()
		w.demand(w.answers() == 0, "nothing is served")
	})
}

func TestAPausedLeaderWakesDeposed(t *testing.T) {
	story(t, 3, func(w *world, leader *node, _ []*node) {
		leader.pausedUntil = w.now + 8*time.Second
		w.demand(w.answers() == 50, "searches go on through the election")
		w.commit(grant(true))
		w.demand(w.now < leader.pausedUntil, "writes go on")
		w.demand(w.answers() == 50 && w.leader(token.Permissions) != leader, "it wakes as a follower")
	})
}

func TestOneStoreLosesItsMajority(t *testing.T) {
	story(t, 3, func(w *world, _ *node, followers []*node) {
		followers[0].kill()
		followers[1].kill()
		w.commit(&write{store: token.Versions, version: &versionChange{doc: "d1", retract: true}})
		w.demand(w.answers() == 0, "queries are refused")
	})
}

func TestFiveReplicasRejoinWithOneDown(t *testing.T) {
	story(t, 5, func(w *world, _ *node, followers []*node) {
		followers[0].kill()
		w.wipeNode(followers[1])
		for range 10 {
			w.commit(grant(true))
		}
		w.await("it has rejoined", followers[1].ready)
	})
}

func TestARollingRestartRefusesNoSearch(t *testing.T) {
	story(t, 3, func(w *world, _ *node, _ []*node) {
		for _, n := range w.nodes {
			life := n.life
			n.replica.Stop()
			w.demand(w.answers() == 50, "searches go on")
			w.await("it is back", func() bool { return n.life > life && n.ready() })
		}
	})
}

// One follower fetches the state, and has yet to fetch its history when the leader's disk is lost. The other follower's log
// is then the last copy of a write that it hasn't applied, and that log is too old to go on from.
func TestHistoryThatOnlyALogHasSurvivesAStateTransfer(t *testing.T) {
	story(t, 3, func(w *world, a *node, _ []*node) {
		nodes := w.stores[token.Permissions]
		for a == nodes[0] {
			a.replica.HandOver(1 + w.rand.IntN(2)) // after a restart it might fetch the state, which holds the leader's log
			w.runFor(time.Second)
			a = w.leader(token.Permissions)
		}
		b, c := nodes[3-a.index], nodes[0] // b asks c for history first
		w.cut([]*process{&a.process}, []*process{&b.process}, time.Minute)
		for range 10 {
			w.commit(grant(true))
			w.commit(grant(false))
		}
		c.killOnto(c.synced())
		clear(w.cuts)
		w.await("it has the state", func() bool { return b.replica.MissingHistory() != nil })
		for i := range 8 { // so that b drops the start of its log
			w.submit(w.gateways[0], grant(i%2 == 0))
			w.runFor(20 * time.Millisecond)
		}
		w.runFor(100 * time.Millisecond)
		w.demand(b.replica.MissingHistory() != nil, "it still lacks the history")
		w.wipeNode(a)
		w.runFor(2 * time.Second)
	})
}

func TestFollowersDoNotWaitForHistoryThatOnlyADeadReplicaHas(t *testing.T) {
	story(t, 3, func(w *world, a *node, followers []*node) {
		b, c := followers[0], followers[1]
		w.cut([]*process{&a.process}, []*process{&b.process}, time.Minute)
		for range 10 {
			w.commit(grant(true))
			w.commit(grant(false))
		}
		c.kill()
		clear(w.cuts)
		for b.replica.MissingHistory() == nil {
			w.runFor(100 * time.Microsecond)
		}
		a.kill()
		w.runFor(3 * time.Second)
		batch, err := b.replica.Changes(&wire.FollowRequest{After: &wire.Point{History: b.replica.Status().History, Revision: 4}})
		w.demand(err == nil && batch.Gone, "a follower is told to scan")
	})
}
