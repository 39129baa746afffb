package e2e

import (
	"slices"
	"strings"
	"testing"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

// gateway-0 keeps the old address of a replica that a copy has replaced. The old process
// and a replica that missed a revocation then look like a majority to it.
func TestAReplacedReplicaAnswersNoFence(t *testing.T) {
	options := rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1}, Links: true}
	forEachStore(t, options, func(t *testing.T, c *rig.Cluster, s session, store cluster.Role) {
		s.sees("ana", "d", true, s.share("ana", doc("d", "text"))...)
		c.WaitReady()
		old, current, missed := c.Role(store)[0], c.Role(store)[1], c.Role(store)[2]
		c.Cut([]string{old}, []string{current, missed}) // so that nothing tells it
		clone := c.StartClone(old, current, missed, "gateway-1", "index-0-0")
		fresh := open(t, c, 1)
		fresh.sees("ana", "d", true)
		rig.Eventually(t, missed+" serves", func() bool { return c.Status(missed).GetReady() })

		t.Log("the old gateway catches up with all but the revocation")
		c.Heal()
		c.Cut([]string{old}, []string{current, missed})
		open(t, c, 0).sees("ana", "d", true)
		c.Cut([]string{"gateway-0"}, []string{current})
		c.Cut([]string{missed}, []string{current, clone})
		fresh.withdraw(store, "ana", "d")
		for range 3 {
			requireRefusals(t, once(c, 0), "ana", "d")
		}

		c.Heal()
		open(t, c, 0).sees("ana", "d", false)
		rig.Eventually(t, "the old process says that it was replaced", func() bool {
			return strings.Contains(c.Status(old).GetProblem(), "another process has taken its place")
		})
		fresh.sees("ana", "d", false)
	})
}

// An only replica has no peer to disagree with, so the other store is the witness.
func TestAReplacedOnlyReplicaAnswersNoFence(t *testing.T) {
	options := rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1}, Links: true}
	forEachStore(t, options, func(t *testing.T, c *rig.Cluster, s session, store cluster.Role) {
		s.sees("ana", "d", true, s.share("ana", doc("d", "text"))...)
		c.WaitReady()
		c.Hold(c.Role(store), c.All()) // a background write that the copy lacks would put the clone on hold at its hearing
		c.StartClone(c.Role(store)[0], slices.Concat(c.Replicas(0), []string{"gateway-1"})...)
		fresh := open(t, c, 1)
		fresh.sees("ana", "d", true)
		c.Heal()
		fresh.withdraw(store, "ana", "d")
		requireRefusals(t, once(c, 0), "ana", "d")
		c.Kill("gateway-0")
		c.Wipe("gateway-0")
		c.Start("gateway-0")
		awaitHeld(t, c, 0)
		fresh.sees("ana", "d", false)
	})
}
