package e2e

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/embedtest"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/text/embed"
	"larkmoor.example/picket/internal/text/embed/endpoint"
)

// One key's batches pile up behind some that never end. Its next is refused, and leaves nothing. But the repeat of an
// earlier one gets its answer, and a single put, a retraction and a revocation go through.
func TestOnlyNewBatchesAreRefusedBehindAPileOfThem(t *testing.T) {
	service := embedtest.Start(t)
	c, s := start(t, smallClusterWith(cluster.Embedding{
		Space:  embed.Space{Dimensions: 16, Model: embedtest.Model},
		Config: endpoint.Config{URL: service.URL, KeyFile: inputFile(t, "key", embedtest.Key)},
	}))
	withVector := func(id string, chunks int) *pb.Document {
		d := &pb.Document{Id: id}
		for range chunks {
			d.Chunks = append(d.Chunks, &pb.Chunk{Text: strings.Repeat("flood ", 1000), Vector: embedtest.Vector("flood", 16)})
		}
		return d
	}
	// A key's pace is learnt from its batches that end. These are too small to raise it, however quickly they do.
	batch := func(id string) *pb.PutDocumentsRequest {
		return &pb.PutDocumentsRequest{RequestId: id, Documents: []*pb.Document{doc(id, "flood"), doc(id+"-b", "flood")}}
	}
	s.permit("doc:first viewer user:ana", "doc:first-b viewer user:ana", "doc:late viewer user:ana", "doc:single viewer user:ana")
	first, err := s.PutDocuments(s.ctx(), batch("first"))
	require.NoError(t, err)

	var callers sync.WaitGroup
	defer callers.Wait()
	stuck, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	service.SetFault(func(_ http.ResponseWriter, _ *http.Request, asked embedtest.Request) bool {
		if strings.Contains(fmt.Sprint(asked), "stuck") {
			<-stuck.Done()
		}
		return false
	})
	plain := once(c, 0)
	for i := range 24 {
		docs := []*pb.Document{doc(fmt.Sprint("a", i), fmt.Sprint("stuck ", i)), withVector(fmt.Sprint("b", i), 250)}
		callers.Go(func() { _, _ = plain.PutDocuments(stuck, &pb.PutDocumentsRequest{Documents: docs}) })
	}
	rig.Eventually(t, "a batch is refused", func() bool {
		_, err := plain.PutDocuments(within(t, time.Second), docs(doc("probe", "stuck"), doc("probe-b", "stuck")))
		return connect.CodeOf(err) == connect.CodeResourceExhausted
	})
	refused(t, errorOf(plain.PutDocuments(s.ctx(), batch("late"))), connect.CodeResourceExhausted, "same request_id")
	s.sees("ana", "late", false)

	again, err := plain.PutDocuments(s.ctx(), batch("first"))
	require.NoError(t, err)
	require.EqualExportedValues(t, first, again)
	s = session{plain, t}
	s.put(withVector("single", 1))
	s.retract("first")
	s.withdraw(cluster.Permissions, "ana", "first-b")
	for id, want := range map[string]bool{"single": true, "first": false, "first-b": false} {
		s.sees("ana", id, want)
	}

	giveUp()
	require.NoError(t, errorOf(open(t, c).PutDocuments(s.ctx(), batch("late"))))
	s.sees("ana", "late", true)
}

// Callers put more than the pace lets in, and repeat each batch until it has an outcome, while nodes are killed.
// Every batch makes one version, its repeat gets the same answer, and what was closed meanwhile stays so after a restore.
func TestPacedPutsAreEachAppliedOnceThroughKillsAndARestore(t *testing.T) {
	c, s := start(t, rig.Options{Options: cluster.Options{Shards: 1, Replicas: 3, StoreReplicas: 3, Gateways: 1}})
	const callers, rounds = 16, 4
	s.share("ana", doc("kept", "flood"), doc("revoked", "flood"), doc("retracted", "flood"))
	s.permit(each(callers, "doc:a%d viewer user:ben")...)
	putRounds := func(t *testing.T, c *rig.Cluster, first int) *sync.WaitGroup {
		open(t, c).sees("ana", "kept", true) // a shard that was never searched asks for no pace
		var all sync.WaitGroup
		plain := once(c, 0)
		untilAnswered := func(req *pb.PutDocumentsRequest) (resp *pb.PutDocumentsResponse) {
			assert.Eventually(t, func() bool {
				resp, _ = plain.PutDocuments(within(t, 5*time.Second), req)
				return resp != nil
			}, rig.Patience, 20*time.Millisecond, req.RequestId)
			return resp
		}
		for caller := range callers {
			all.Go(func() {
				for round := first; round < first+rounds; round++ {
					req := docs(doc(fmt.Sprint("a", caller), fmt.Sprint("round ", round)), doc(fmt.Sprint("b", caller), fmt.Sprint(round)))
					req.RequestId = fmt.Sprint(caller, "-", round)
					for range 30 {
						req.Documents[1].Chunks = append(req.Documents[1].Chunks, &pb.Chunk{Text: strings.Repeat("flood ", 1000)})
					}
					answer := untilAnswered(req)
					assert.Equal(t, answer.GetVersions(), untilAnswered(req).GetVersions(), req.RequestId)
					if first == 1 {
						assert.Equal(t, []uint64{uint64(round), uint64(round)}, answer.GetVersions(), req.RequestId)
					}
				}
			})
		}
		return &all
	}
	putting, random := putRounds(t, c, 1), seeded(60)
	leader, _ := c.Leader(cluster.Versions)
	victims := []string{leader, c.Replicas(0)[random.IntN(3)], "gateway-0"}
	random.Shuffle(len(victims), func(i, j int) { victims[i], victims[j] = victims[j], victims[i] })
	for i, victim := range victims {
		c.Kill(victim)
		c.Start(victim)
		[]func(){
			func() { s.permit("-doc:revoked viewer user:ana") }, func() { s.retract("retracted") }, func() { s.sees("ana", "kept", true) },
		}[i]()
	}
	putting.Wait()
	backup := filepath.Join(t.TempDir(), "backup")
	mustRun(t, "backup", "--dir", c.Dir, backup)
	c.Kill(c.All()...)

	c, s = restoredFrom(t, backup)
	serveAgain(t, c)
	putRounds(t, c, 1+rounds).Wait()
	require.Equal(t, slices.Repeat([]string{fmt.Sprint("round ", 2*rounds)}, callers), s.texts("ben", s.allWrites()))
	require.Equal(t, []string{"flood"}, s.texts("ana"))
}
