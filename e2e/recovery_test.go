package e2e

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/client"
	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

// The new version is on two replicas only, and one of those two is wiped.
func TestANewVersionSurvivesACrashAndAWipedReplica(t *testing.T) {
	c, s := start(t, rig.Options{Options: cluster.Options{Shards: 1}})
	replicas := c.Replicas(0)
	s.sees("ana", "d", true, s.share("ana", doc("d", "old"))...)
	c.Kill(replicas[2])
	token := s.put(doc("d", "new"))
	c.Kill(except(c.All(), replicas[2])...)
	c.Wipe(replicas[0])

	t.Log("while the only copy is away, no answer has the old text")
	c.Start(except(c.All(), replicas[1])...)
	for range 20 {
		found, err := s.Search(s.ctx(), everything("ana"))
		require.NoError(t, err)
		require.Empty(t, found.GetResults())
		time.Sleep(50 * time.Millisecond)
	}
	_, err := once(c, 0).GetDocument(s.ctx(), &pb.GetDocumentRequest{User: "ana", DocumentId: "d"})
	refused(t, err, connect.CodeUnavailable)

	c.Start(replicas[1])
	require.Equal(t, []string{"new"}, s.texts("ana", token))
	c.WaitReady()
	c.Kill(replicas[1:]...)
	require.Equal(t, []string{"new"}, s.texts("ana"))
}

func TestEveryNodeIsKilledUnderLoad(t *testing.T) {
	c, s := start(t, rig.Options{})
	h := record(c, s, once(c, 0), once(c, 1))
	ctx, stop := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	var acked [4]atomic.Uint64
	for i, id := range each(len(acked), "busy%d") {
		s.permit("doc:" + id + " viewer user:ben")
		writers.Go(func() {
			for ctx.Err() == nil {
				if saved, err := s.PutDocuments(ctx, docs(doc(id, "text"))); err == nil {
					if want := acked[i].Add(1); saved.GetVersions()[0] != want {
						t.Errorf("put %d of %s made version %d", want, id, saved.GetVersions()[0])
						return
					}
				}
			}
		})
	}
	for range 3 {
		h.cycle()
		h.revoke()
		c.Kill(c.All()...)
		c.Start(c.All()...)
		h.publish("public")
		h.awaitReads(10)
		h.grant()
	}
	stop()
	writers.Wait()
	for i, id := range each(len(acked), "busy%d") {
		require.GreaterOrEqual(t, s.get("ben", id).GetVersion(), acked[i].Load())
	}
	h.check()
}

// Every file of one replica of each store and shard is damaged, and the replica
// must mend itself and then serve as one that is needed.
func TestDamagedFiles(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(data []byte) []byte{
		"flipped bit": func(data []byte) []byte { data[len(data)/2] ^= 0x10; return data },
		"cut short":   func(data []byte) []byte { return data[:len(data)/2] },
	} {
		t.Run(name, func(t *testing.T) {
			c, s := start(t, rig.Options{Options: cluster.Options{Shards: 1}})
			replica := func(i int) []string {
				return []string{c.Role(cluster.Permissions)[i], c.Role(cluster.Versions)[i], c.Replicas(0)[i]}
			}
			ids := each(1000, "d%03d")
			s.share("ana", scattered(1, ids)...)
			s.permit("-doc:d000 viewer user:ana")
			s.retract("d001")
			// First only the files large enough to hold data, so that the node starts on them; then all.
			for _, least := range []int{16 << 10, 0} {
				c.WaitReady()
				c.Stop(replica(0)...)
				for _, name := range replica(0) {
					damaged := 0
					c.Damage(name, func(data []byte) []byte {
						if len(data) <= least {
							return data
						}
						damaged++
						return damage(data)
					})
					require.Positive(t, damaged, name)
				}
				c.Start(replica(0)...)
				require.Equal(t, ids[2:], s.texts("ana"))
				c.WaitReady()
				requireEqualReplicas(t, c, len(ids)-1)
			}
			c.Kill(append(replica(1), c.Replicas(0)[2], "gateway-0", "gateway-1")...)
			c.Start("gateway-0")
			require.Equal(t, ids[2:], s.texts("ana"))
		})
	}
}

// The readers' client may turn to the other gateway, but asks neither twice.
func TestARollingRestartRefusesNoSearch(t *testing.T) {
	c, s := start(t, rig.Options{})
	h := record(c, s, c.Client(client.Config{RetryFor: -1}))
	for _, name := range c.All() {
		c.Stop(name)
		h.cycle()
		c.Start(name)
		c.WaitReady()
	}
	h.check()
	require.Empty(t, h.errors)
	require.False(t, slices.ContainsFunc(h.reads, func(r read) bool { return r.found.GetPartial() }), "an answer was partial")
}

func TestOverloadIsShedAndRevocationsGetThrough(t *testing.T) {
	// Not parallel: the flood would starve the other tests' clusters.
	c := rig.Start(t, rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1, Gateways: 1}})
	s := open(t, c)
	s.share("ben", scattered(1, each(10, "own%d"))...)
	s.texts("ana", s.share("ana", scattered(2, each(10_000, "d%d"))...)...)

	ctx, stop := context.WithCancel(t.Context())
	var flood sync.WaitGroup
	defer flood.Wait()
	defer stop()
	var answered, shed atomic.Int64
	flooder := c.Client(client.Config{RetryFor: -1, Patience: time.Minute, MaxReads: 2000}) // only the gateway sheds
	for range 2000 {
		flood.Go(func() {
			for ctx.Err() == nil {
				switch _, err := flooder.Search(ctx, everything("ana")); {
				case err == nil:
					answered.Add(1)
				case connect.CodeOf(err) == connect.CodeResourceExhausted && client.Reason(err) != "":
					shed.Add(1)
					time.Sleep(200 * time.Millisecond)
				case ctx.Err() == nil:
					t.Errorf("overload must be resource_exhausted, not %v", err)
					stop()
				}
			}
		})
	}
	rig.Eventually(t, "searches are both shed and answered", func() bool {
		return t.Failed() || (shed.Load() > 1000 && answered.Load() > 100)
	})
	urgent := session{once(c, 0), t}
	for i, id := range each(10, "own%d") {
		urgent.withdraw(stores[i%2], "ben", id)
	}
	stop()
	flood.Wait()
	rig.Eventually(t, "the flood has drained", func() bool {
		_, err := s.Search(s.ctx(), everything("ben"))
		return err == nil
	})
	require.Empty(t, s.texts("ben"))
}
