package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/embedtest"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/text/embed"
	"larkmoor.example/picket/internal/text/embed/endpoint"
)

// withEndpoint returns the embedding of a cluster whose gateways call the service.
func withEndpoint(t *testing.T, service *embedtest.Service, dimensions int) cluster.Embedding {
	return cluster.Embedding{
		Space:  embed.Space{Dimensions: dimensions, Model: embedtest.Model},
		Config: endpoint.Config{URL: service.URL, KeyFile: inputFile(t, "key", embedtest.Key)},
	}
}

// retire kills a cluster, and copies its data to a place that outlives it.
func retire(t *testing.T, c *rig.Cluster, to string) {
	c.Kill(c.All()...)
	require.NoError(t, os.CopyFS(to, os.DirFS(filepath.Join(c.Dir, "data"))))
}

func TestAChangeOfModelKeepsEveryRestriction(t *testing.T) {
	t.Parallel()
	backup, old := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	var directoryKey string
	require.True(t, t.Run("the old cluster", func(t *testing.T) {
		c := rig.Start(t, smallClusterWith(withEndpoint(t, embedtest.Start(t), 48)))
		s := open(t, c)
		directoryKey = fillRestricted(c, s)
		s.share("ana", doc("perils", "flood", "fire"))
		mustRun(t, "backup", "--dir", c.Dir, backup)
		restrictFurther(c, s)
		retractUnmarked(c, s)
		retire(t, c, old)
	}))
	change := func(t *testing.T, to cluster.Embedding, flags ...string) (*rig.Cluster, session, string) {
		c := rig.Start(t, smallClusterWith(to))
		said := mustRun(t, append([]string{"restore", "--dir", c.Dir, backup}, flags...)...)
		mustRun(t, "catch-up", "--dir", c.Dir, old)
		mustRun(t, "release", "--dir", c.Dir)
		c.WaitReady()
		return c, open(t, c), said
	}
	nearest := func(s session, text string) *pb.Result {
		return s.search(&pb.SearchRequest{User: "ana", Text: text, Mode: byVector}).GetResults()[0]
	}

	t.Run("to an endpoint", func(t *testing.T) {
		service := embedtest.Start(t)
		c, s, _ := change(t, withEndpoint(t, service, 384))
		sent := strings.Join(inputsOf(service.TakeCalls()), "\n")
		require.Contains(t, sent, coveredClause)
		require.Contains(t, sent, "quillfeather", "an expired document may be revived")
		for _, text := range []string{retractedClause, heldWording, "Yellowhammer", "marzipan"} {
			require.NotContains(t, sent, text)
		}
		require.Equal(t, "flood", nearest(s, "inundation").GetText())
		require.Len(t, s.get("ana", "perils").GetDocument().GetChunks()[0].GetVector(), 384)
		requireRestricted(t, c, directoryKey, true)
	})

	t.Run("to a model that fails on one text", func(t *testing.T) {
		service := embedtest.Start(t)
		service.SetFault(refusingText("fire"))
		_, s, said := change(t, withEndpoint(t, service, 96))
		require.Contains(t, said, `chunk 1 of "perils"`)
		require.Equal(t, "flood", nearest(s, "inundation").GetText())
		require.Equal(t, "fire", s.get("ana", "perils").GetDocument().GetChunks()[1].GetText())
	})

	t.Run("to an endpoint that then serves another model", func(t *testing.T) {
		service := embedtest.Start(t)
		c, s, _ := change(t, withEndpoint(t, service, 96))
		c.Stop("gateway-0")
		service.SetFault(otherModel)
		c.Start("gateway-0")
		_, err := s.Search(s.ctx(), &pb.SearchRequest{User: "ana", Text: "flood", Mode: byVector})
		require.ErrorContains(t, err, "another model")
	})

	t.Run("to another model under the old name", func(t *testing.T) {
		service := embedtest.Start(t)
		service.SetFault(otherModel)
		c, s := startSite(t, smallClusterWith(withEndpoint(t, service, 48)))
		picketFails(t, "--embed-again", "restore", "--dir", c.Dir, backup)
		mustRun(t, "catch-up", "--dir", c.Dir, old)
		mustRun(t, "release", "--dir", c.Dir)
		c.WaitReady()
		_, err := s.Search(s.ctx(), &pb.SearchRequest{User: "ana", Text: "flood", Mode: byVector})
		require.ErrorContains(t, err, "another model")
	})

	t.Run("to the built-in embedding", func(t *testing.T) {
		c, s, _ := change(t, cluster.Embedding{}, "--allow-missing-vectors")
		require.InDelta(t, 1, nearest(s, "flood").GetScore(), 0.02)
		requireRestricted(t, c, directoryKey, true)
	})

	t.Run("to vectors that clients bring", func(t *testing.T) {
		c, s, said := change(t, cluster.Embedding{Space: embed.Space{Dimensions: 48, Model: "another"}})
		require.Contains(t, said, "only by their words")
		require.Equal(t, []string{"flood"}, textsOf(s.search(&pb.SearchRequest{User: "ana", Text: "flood"})))
		byOldModel := &pb.SearchRequest{User: "ana", Vector: embedtest.Vector("flood", 48)}
		require.Empty(t, s.search(byOldModel).GetResults(), "a vector of the old model is left")

		t.Log("the new vectors arrive, and bring no retracted text with them")
		withVector := func(text string) string {
			vector := strings.Join(strings.Fields(fmt.Sprint(embedtest.Vector(text, 48))), ",")
			return fmt.Sprintf(`{"text": %q, "vector": %s}`, text, vector)
		}
		mustRun(t, "import", "--dir", c.Dir, inputFile(t, "vectors.jsonl",
			`{"id": "shelf/clauses.md", "chunks": [`+withVector(coveredClause)+", "+withVector(retractedClause)+"]}",
			`{"id": "shelf/purged.md", "chunks": [`+withVector(restrictedFiles["purged.md"])+"]}",
			`{"id": "shelf/expired.md", "chunks": [`+withVector(restrictedFiles["expired.md"])+"]}"))
		byNewModel := &pb.SearchRequest{User: "fay", Vector: embedtest.Vector(retractedClause, 48)}
		require.Equal(t, []string{coveredClause}, textsOf(s.search(byNewModel)))
	})
}

func TestAnInterruptedChangeOfModelPaysOnce(t *testing.T) {
	t.Parallel()
	const documents, chunks = 40, 64
	backup := filepath.Join(t.TempDir(), "backup")
	require.True(t, t.Run("the old cluster", func(t *testing.T) {
		c := rig.Start(t, smallClusterWith(cluster.Embedding{}))
		all := []*pb.Document{{Id: "picture", Chunks: []*pb.Chunk{{Vector: ramp()}}}}
		for _, id := range each(documents, "d%d") {
			all = append(all, doc(id, each(chunks, id+" part%d")...))
		}
		open(t, c).share("ana", all...)
		mustRun(t, "backup", "--dir", c.Dir, backup)
	}))
	service := embedtest.Start(t)
	c := rig.Start(t, smallClusterWith(withEndpoint(t, service, 96)))

	t.Log("a vector without text can't be made again")
	picketFails(t, `"picture"`, "restore", "--dir", c.Dir, backup)
	require.Empty(t, service.TakeCalls())
	require.Contains(t, mustRun(t, "release", "--dir", c.Dir), "not on hold")

	t.Log("the service limits the rate once, and runs out of quota after every third call")
	var calls atomic.Int32
	var mu sync.Mutex
	var paid []string
	service.SetFault(func(w http.ResponseWriter, _ *http.Request, asked embedtest.Request) bool {
		switch n := calls.Add(1); {
		case n == 1:
			embedtest.Refuse(w, http.StatusTooManyRequests, "rate_limit_exceeded", "Slow down")
		case n > 4:
			embedtest.Refuse(w, http.StatusTooManyRequests, "insufficient_quota", "Pay up")
		default:
			mu.Lock()
			defer mu.Unlock()
			paid = append(paid, inputsOf([]embedtest.Request{asked})...)
			return false
		}
		return true
	})
	restore := []string{"restore", "--dir", c.Dir, "--allow-missing-vectors", backup}
	for range 3 {
		picketFails(t, "quota", restore...)
		picketFails(t, "unfinished", "release", "--dir", c.Dir)
		calls.Store(1)
	}
	mustRun(t, restore...)
	mustRun(t, "release", "--accept-gap", "--dir", c.Dir)
	c.WaitReady()

	require.Len(t, paid, documents*chunks)
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(paid))), documents*chunks)
	s := open(t, c)
	for _, id := range each(documents, "d%d") {
		last := s.get("ana", id).GetDocument().GetChunks()[chunks-1]
		require.InDelta(t, 1, cosine(last.GetVector(), embedtest.Vector(last.GetText(), 96)), 0.001)
	}
}

// The manual says to keep a replaced cluster without its index nodes' data, for its trail.
func TestAnOldClusterAnswersAuditorsWithoutItsIndex(t *testing.T) {
	c, s := start(t, smallClusterWith(cluster.Embedding{}))
	require.Len(t, s.texts("ana", s.share("ana", doc("memo", "zebrawood"))...), 1)
	c.Stop("gateway-0")
	c.Stop(slices.Concat(c.Role(cluster.Index), c.Role(cluster.Permissions), c.Role(cluster.Versions))...)
	for _, node := range c.ByRole(cluster.Index) {
		require.NoError(t, os.RemoveAll(node.DataDir))
	}
	require.False(t, occursUnder(c.Dir, "zebrawood"))

	c.Start(c.All()...)
	rig.Eventually(t, "the trail is read", func() bool {
		out, err := rig.Run(t, "audit", "who", "--dir", c.Dir, "--doc", "memo")
		return err == nil && strings.Contains(out, "ana")
	})
	require.Contains(t, mustRun(t, "explain", "--dir", c.Dir, "--user", "ana", "--doc", "memo"), "ana may see")
	require.Contains(t, mustRun(t, "audit", "changes", "--dir", c.Dir, "doc:memo"), "user:ana")
	mustRun(t, "audit", "verify", "--dir", c.Dir)
}
