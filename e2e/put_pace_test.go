package e2e

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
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
	batch := func(id string) *pb.PutDocumentsRequest {
		return &pb.PutDocumentsRequest{RequestId: id, Documents: []*pb.Document{withVector(id, 2), withVector(id+"-b", 2)}}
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
	probes := 0
	rig.Eventually(t, "a batch is refused", func() bool {
		probes++
		_, err := plain.PutDocuments(within(t, 300*time.Millisecond), batch(fmt.Sprint("probe", probes)))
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
