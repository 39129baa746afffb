package e2e

import (
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/client"
	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

// forEachStore runs a test on a cluster of its own for each store.
func forEachStore(t *testing.T, options rig.Options, test func(*testing.T, *rig.Cluster, session, cluster.Role)) {
	t.Parallel()
	for _, store := range stores {
		t.Run(string(store), func(t *testing.T) {
			c, s := start(t, options)
			test(t, c, s, store)
		})
	}
}

// withdraw takes a document from a user by a write to the given store.
func (s session) withdraw(store cluster.Role, user, id string) {
	s.t.Helper()
	if store == cluster.Permissions {
		s.permit("-doc:" + id + " viewer user:" + user)
	} else {
		s.retract(id)
	}
}

func except(names []string, left ...string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(left, name) })
}

// A and B commit a revocation that C missed. A dies, and B comes back with an
// older disk: B and C are a majority, and neither has heard of the revocation.
func TestAnOlderDiskCannotUndoARevocation(t *testing.T) {
	forEachStore(t, rig.Options{Links: true}, func(t *testing.T, c *rig.Cluster, s session, store cluster.Role) {
		// A copy made after a clean stop holds that stop's ticket, which must not work twice.
		for id, stop := range map[string]func(...string){"crashed": c.Kill, "stopped": c.Stop} {
			t.Log("the copy is of a replica that had", id)
			s.sees("ana", id, true, s.share("ana", doc(id, "text"))...)
			c.WaitReady()
			_, followers := c.Leader(store)
			b := followers[0]
			stop(b)
			restore := c.CopyDisk(b)
			c.Start(b)
			c.WaitReady()
			a, missed := except(c.Role(store), b, followers[1])[0], followers[1]

			c.Cut([]string{missed}, []string{a, b})
			s.withdraw(store, "ana", id)
			// gateway-1 starts afresh, so that it doesn't remember the revocation either.
			c.Kill(a, b, "gateway-1")
			c.Wipe("gateway-1")
			restore()
			c.Heal()
			c.Start(b, "gateway-1")
			askers := []*client.Client{once(c, 0), once(c, 1)}
			for end := time.Now().Add(6 * time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
				for _, asker := range askers {
					_, err := asker.Search(s.ctx(), everything("ana"))
					require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err), "%v", err)
				}
			}
			rig.Eventually(t, "the replica says whom it waits for", func() bool { return strings.Contains(c.Status(b).GetProblem(), a) })

			c.Start(a)
			open(t, c, 1).sees("ana", id, false)
			open(t, c, 0).sees("ana", id, false)
		}
	})
}

// The deposed leader wakes where only it and one other replica can be reached.
func TestAPausedLeaderWakesAfterBeingDeposed(t *testing.T) {
	forEachStore(t, rig.Options{Links: true}, func(t *testing.T, c *rig.Cluster, s session, store cluster.Role) {
		s.sees("ana", "d", true, s.share("ana", doc("d", "text"))...)
		h := record(c, open(t, c, 0), once(c, 0), once(c, 1))
		old, others := c.Leader(store)
		c.Pause(old)
		c.Cut([]string{old}, others)
		c.Cut([]string{"gateway-1"}, others)
		h.cycle()
		open(t, c, 0).withdraw(store, "ana", "d")

		t.Log("its word alone serves no query and acknowledges no write")
		c.Resume(old)
		requireRefusals(t, once(c, 1), "ana", "d")
		_, err := once(c, 1).WritePermissions(within(t, 2*time.Second), changes("doc:other viewer user:ana"))
		if store == cluster.Versions {
			_, err = once(c, 1).SetExpiry(within(t, 2*time.Second), &pb.SetExpiryRequest{DocumentIds: []string{"d"}, NeverExpires: true})
		}
		require.Error(t, err)

		c.Heal()
		c.Cut([]string{"gateway-1"}, others[:1])
		open(t, c, 1).sees("ana", "d", false)
		h.cycle()
		c.Heal()
		c.WaitReady()
		h.check()
	})
}

func TestOneStoreLosesItsMajority(t *testing.T) {
	forEachStore(t, rig.Options{}, func(t *testing.T, c *rig.Cluster, s session, store cluster.Role) {
		h := record(c, s, once(c, 0), once(c, 1))
		lost := c.Role(store)[:2]
		for _, fault := range [][2]func(...string){{c.Kill, c.Start}, {c.Pause, c.Resume}} {
			// The last write to the lost store is the one that makes the other store's safe.
			h.revoke()
			if store == cluster.Versions {
				h.publish("secret")
				h.withdraw()
			}
			fault[0](lost...)
			requireRefusals(t, once(c, 0), reader, constant)
			requireRefusals(t, once(c, 1), reader, constant)
			if store == cluster.Versions {
				h.grant()
				h.revoke()
				h.grant()
			} else {
				h.publish("secret")
				h.publish("secret")
				h.withdraw()
			}
			_, err := rig.Run(t, "status", "--dir", c.Dir, "--wait", "0s")
			require.Error(t, err)

			fault[1](lost...)
			if store == cluster.Permissions {
				h.grant()
			}
			h.publish("public")
			h.awaitReads(20)
			c.WaitReady()
		}
		h.check()
	})
}

// A follower, a gateway and an index node each fall so far behind that the log
// they need is gone.
func TestCatchingUpFromBehindCompaction(t *testing.T) {
	settings := cluster.Settings{LogKeep: 16, HistoryKeep: time.Second}
	c, _ := start(t, rig.Options{Options: cluster.Options{Shards: 1, Settings: settings}, Links: true})
	s := open(t, c, 0)
	s.texts("ana", s.share("ana", doc("revoked", "revoked"), doc("retracted", "retracted"), doc("superseded", "superseded"))...)
	c.WaitReady()
	_, permissions := c.Leader(cluster.Permissions)
	_, versions := c.Leader(cluster.Versions)
	behind := []string{permissions[0], versions[0], "gateway-1", "index-0-0"}
	logs := map[string]string{}
	for _, name := range behind {
		logs[name] = c.Log(name)
	}
	c.Cut(behind, c.All())

	s.permit("-doc:revoked viewer user:ana")
	s.retract("retracted")
	s.put(doc("superseded", "a new text"))
	want := []string{"a new text"}
	for _, id := range each(150, "d%03d") {
		s.share("ana", doc(id, id))
		want = append(want, id)
		time.Sleep(20 * time.Millisecond) // three times as long, in all, as history is kept
	}
	// Replicas also serve recent changes from memory, which a restart empties.
	for _, name := range except(storeNodes(c), behind...) {
		c.Stop(name)
		c.Start(name)
		rig.Eventually(t, name+" is back", func() bool { return c.Status(name).GetReady() })
	}
	c.Heal()
	c.WaitReady()
	for _, name := range behind {
		since := strings.TrimPrefix(c.Log(name), logs[name])
		require.Regexp(t, "installed the fetched state|loaded the mirror|loaded partitions", since, "%s was not behind compaction", name)
	}

	t.Log("each now serves where nothing else can")
	c.Kill(permissions[1], versions[1], "gateway-0", "index-0-1", "index-0-2")
	require.Equal(t, want, open(t, c, 1).texts("ana"))
}
