package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
)

func countSettled(writes []*write) (n int) {
	for _, wr := range writes {
		if wr.settled {
			n++
		}
	}
	return n
}

// idleEntriesAfter counts the applied entries that made no change, as a repeat's doesn't.
func (n *node) idleEntriesAfter(revision uint64) (idle int) {
	for status := n.replica.Status(); revision < status.Applied; {
		batch, err := n.replica.Changes(&wire.FollowRequest{After: &wire.Point{History: status.History, Revision: revision}})
		n.w.must(err)
		idle, revision = idle+int(batch.Through-revision)-len(batch.Changes), batch.Through
	}
	return idle
}

// Two of five replicas are dead, and a third applies less than one caller sends. That caller repeats whatever is slow.
// The store must go on at the pace of the slow replica, log each request once, and take another caller's restrictions at once.
func TestASlowSurvivorSlowsOnlyTheFlood(t *testing.T) {
	const applyTime, warmUp, judged = 25 * time.Millisecond, 3 * time.Second, 5 * time.Second
	retraction := func() *write {
		return &write{store: token.Versions, version: &versionChange{doc: "d1", retract: true, chunks: []uint32{1}}}
	}
	revocation := func() *write { return grant(true) }
	for name, c := range map[string]struct {
		flood, urgent func() *write
		slowLeader    bool
	}{
		"grants":                  {flood: func() *write { return grant(false) }, urgent: revocation},
		"grants at a slow leader": {flood: func() *write { return grant(false) }, urgent: revocation, slowLeader: true},
		"revocations":             {flood: revocation, urgent: revocation},
		"bulk writes":             {flood: func() *write { return &write{edge: grant(false).edge, bulk: true} }, urgent: revocation},
		"puts":                    {flood: func() *write { return &write{version: &versionChange{doc: "d2"}} }, urgent: retraction},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := c.urgent().store
			sizes := shape{voters: [2]int{1, 1}, logKeep: 1000, pageBytes: 1 << 20}
			sizes.voters[s] = 5
			require.NoError(t, tell(sizes, func(w *world, _ *node, _ []*node) {
				leader := w.leader(s)
				after := func(n int) *node { return w.stores[s][(leader.index+n)%5] }
				after(1).kill()
				after(2).kill()
				slow := after(3)
				if c.slowLeader {
					slow = leader
				}
				slow.applyTime = applyTime
				first := w.model.logs[s].through
				sent := w.startFlood(flood{store: s, every: applyTime * 2 / 3, lasts: warmUp + judged, draw: c.flood})
				w.runFor(warmUp)
				before := countSettled(*sent)
				for range judged / time.Second {
					urgent := w.submit(w.gateways[0], c.urgent())
					w.runFor(time.Second)
					w.demand(urgent.settled, "a restriction is acknowledged within a second")
				}
				w.demand(leader.idleEntriesAfter(first) == 0, "no repeat is logged")
				done, can := countSettled(*sent)-before, int(judged/applyTime)
				w.demand(done > can*3/4, fmt.Sprintf("most of the %d that can be applied are acknowledged, not %d", can, done))
				slow.applyTime = 0
			}))
		})
	}
}
