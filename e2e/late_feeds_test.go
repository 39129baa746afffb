package e2e

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/base/header"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/lab/rig"
)

// abandoned returns a put as a client would have sent it just now, to be delivered later.
func abandoned(s session, c *rig.Cluster, req *pb.PutDocumentsRequest) (deliver func() error) {
	key, err := c.AdminKey()
	require.NoError(s.t, err)
	seen := s.search(everything("nobody")).Snapshot
	headers := connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
			req.Header().Set("Authorization", "Bearer "+key)
			req.Header().Set(header.Basis, seen)
			return next(ctx, req)
		}
	})
	late := picketv1connect.NewDocumentServiceClient(http.DefaultClient, c.URL(0), connect.WithInterceptors(headers))
	return func() error { return errorOf(late.PutDocuments(s.ctx(), req)) }
}

// claimsOfDay writes a file of lines, which is so many days old. An id that begins with a minus has no text.
func claimsOfDay(t *testing.T, daysAgo int, ids ...string) string {
	var lines strings.Builder
	for _, id := range ids {
		id, isEmpty := strings.CutPrefix(id, "-")
		fmt.Fprintf(&lines, "{\"id\": %q, \"text\": %q}\n", id, map[bool]string{false: "A flood in " + id}[isEmpty])
	}
	path, at := inputFile(t, fmt.Sprint("day", daysAgo, ".jsonl"), lines.String()), time.Now().AddDate(0, 0, -daysAgo)
	require.NoError(t, os.Chtimes(path, at, at))
	return path
}

func TestALatePutUndoesNoLaterWordOfAFeed(t *testing.T) {
	c, s := start(t, oneOfEach)
	load := func(command string, daysAgo int, ids ...string) {
		mustRun(t, command, "--dir", c.Dir, "--source", "claims", claimsOfDay(t, daysAgo, ids...))
	}
	isLate := func(id string, deliver func() error) {
		t.Helper()
		assert.Equal(t, refusal.StaleBasis, refusal.ReasonOf(deliver()), id)
		assert.Nil(t, s.get("ana", id), id)
	}
	s.permit("doc:emptied viewer user:ana", "doc:lacked viewer user:ana", "doc:unheard viewer user:ana", "doc:old viewer user:ana", "doc:new viewer user:ana")
	load("sync", 9, "a", "emptied", "lacked")
	load("sync", 8, "a", "-emptied")
	load("sync", 7, "a", "-emptied", "b")

	deliver := abandoned(s, c, docs(doc("emptied", "a diagnosis")))
	load("import", 6, "-emptied", "c")
	isLate("emptied", deliver)

	deliver = abandoned(s, c, docs(doc("lacked", "a diagnosis")))
	unheard := abandoned(s, c, &pb.PutDocumentsRequest{Documents: []*pb.Document{doc("unheard", "a diagnosis")}, Load: &pb.Load{Source: "claims"}})
	load("sync", 5, "a", "b", "c", "d")
	isLate("lacked", deliver)
	isLate("unheard", unheard)

	s.put(doc("old", "a flood", "a diagnosis"))
	moved := doc("new", "a flood", "a diagnosis")
	moved.MovedFrom = []string{"old"}
	deliver = abandoned(s, c, &pb.PutDocumentsRequest{Documents: []*pb.Document{moved}, Load: &pb.Load{Source: "claims"}})
	s.put(doc("old", "a flood", "a plumber"))
	isLate("new", deliver)
	assert.NotNil(t, s.get("ana", "old"))
}

func TestAnOlderBatchBesideAnExportKeepsNoRowThatTheExportLacks(t *testing.T) {
	c, s := start(t, oneOfEach)
	s.permit("doc:erased viewer user:ana", "doc:newer viewer user:ana")
	mustRun(t, "sync", "--dir", c.Dir, "--source", "claims", claimsOfDay(t, 4, "a", "b"))
	batches := []string{claimsOfDay(t, 3, "erased"), claimsOfDay(t, 1, "newer")}

	gateway, err := url.Parse(c.URL(0))
	require.NoError(t, err)
	var first sync.Once
	slow := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == picketv1connect.LoadServiceWithdrawFilesProcedure {
			first.Do(func() {
				for _, batch := range batches {
					_, err := rig.Run(t, "import", "--dir", c.Dir, "--source", "claims", batch)
					assert.NoError(t, err)
				}
			})
		}
		httputil.NewSingleHostReverseProxy(gateway).ServeHTTP(w, r)
	}))
	defer slow.Close()
	key, err := c.AdminKey()
	require.NoError(t, err)
	export := exec.Command(rig.Binary(t), "sync", "--url", slow.URL, "--source", "claims", claimsOfDay(t, 2, "a", "b", "c"))
	export.Env, export.Stderr = append(os.Environ(), "PICKET_KEY="+key), t.Output()
	require.NoError(t, export.Run())
	assert.Nil(t, s.get("ana", "erased"))
	assert.NotNil(t, s.get("ana", "newer"))
}

func TestAnExportWithdrawsAnImportedRowThatAnApplicationLoadedFirst(t *testing.T) {
	c, s := start(t, oneOfEach)
	s.permit("doc:erased viewer user:ana")
	mustRun(t, "sync", "--dir", c.Dir, "--source", "claims", claimsOfDay(t, 1, "a", "b"))
	_, err := s.PutDocuments(s.ctx(), &pb.PutDocumentsRequest{Documents: []*pb.Document{doc("erased", "A flood in erased")}, Load: &pb.Load{Source: "claims"}})
	require.NoError(t, err)
	mustRun(t, "import", "--dir", c.Dir, "--source", "claims", claimsOfDay(t, 0, "erased"))
	require.NotNil(t, s.get("ana", "erased"))
	mustRun(t, "sync", "--dir", c.Dir, "--source", "claims", claimsOfDay(t, 0, "a", "b", "c"))
	require.Nil(t, s.get("ana", "erased"))
}

func TestAMoveThatWasRefusedGetsTheSameAnswerAgain(t *testing.T) {
	_, s := start(t, oneOfEach)
	s.share("ana", doc("old", "a flood"))
	moved := doc("new", "a flood")
	moved.MovedFrom, moved.ExpectedVersion = []string{"old"}, new(uint64(1))
	req := &pb.PutDocumentsRequest{RequestId: "night-1", Documents: []*pb.Document{moved}, Load: &pb.Load{Source: "claims"}}
	_, first := s.PutDocuments(s.ctx(), req)
	require.Equal(t, refusal.Conflict, refusal.ReasonOf(first))
	s.put(doc("new", "hail"))
	require.Equal(t, first.Error(), errorOf(s.PutDocuments(s.ctx(), req)).Error())
	require.NotNil(t, s.get("ana", "old"))
}

func TestALateBatchKeepsItsExpiryAndUndoesNoEmptying(t *testing.T) {
	c, s := start(t, oneOfEach)
	s.permit("doc:expired viewer user:ana", "doc:emptied viewer user:ana")
	load := func(command string, daysAgo int, line string) {
		path, at := inputFile(t, fmt.Sprint("day", daysAgo, ".jsonl"), line+"\n"), time.Now().AddDate(0, 0, -daysAgo)
		require.NoError(t, os.Chtimes(path, at, at))
		_, _ = rig.Run(t, command, "--dir", c.Dir, "--source", "claims", path) // a late one may exit with 1
	}
	load("sync", 8, `{"id": "other", "text": "hail"}`)
	load("import", 9, `{"id": "expired", "text": "a quote", "expires_at": "2020-01-01"}`)
	load("import", 7, `{"id": "expired", "text": "a new quote"}`)
	assert.Nil(t, s.get("ana", "expired"))
	load("import", 6, `{"id": "expired", "text": "a new quote", "expires_at": "2200-01-01"}`)
	assert.NotNil(t, s.get("ana", "expired"))

	load("import", 5, `{"id": "emptied", "text": "a flood", "source_version": 1}`)
	load("import", 3, `{"id": "emptied", "text": ""}`)
	load("import", 4, `{"id": "emptied", "text": "a diagnosis", "source_version": 2}`)
	assert.Nil(t, s.get("ana", "emptied"))
	load("import", 4, `{"id": "emptied", "text": "", "source_version": 3}`)
	load("import", 4, `{"id": "emptied", "text": "a diagnosis", "source_version": 4}`)
	assert.Nil(t, s.get("ana", "emptied"))
	load("import", 2, `{"id": "emptied", "text": "a plumber", "source_version": 5}`)
	assert.NotNil(t, s.get("ana", "emptied"))
}
