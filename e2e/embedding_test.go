package e2e

import (
	"bytes"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/client"
	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/index/segment/segfile"
	"larkmoor.example/picket/internal/lab/embedtest"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/text/embed"
	"larkmoor.example/picket/internal/text/embed/endpoint"
)

func smallClusterWith(e cluster.Embedding) rig.Options {
	return rig.Options{Options: cluster.Options{
		Shards: 2, Replicas: 1, StoreReplicas: 1, Gateways: 1,
		Settings: cluster.Settings{StagingEpoch: 300 * time.Millisecond, Embedding: e},
	}}
}

// anyFileHolds looks through a directory whose files may be changing.
func anyFileHolds(dir string, wanted []byte) (found bool) {
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		data, _ := os.ReadFile(path)
		found = found || bytes.Contains(data, wanted)
		return nil
	})
	return found
}

func TestAClusterOfOtherDimensions(t *testing.T) {
	t.Parallel()
	const dimensions = 768
	space := embed.Space{Dimensions: dimensions, Model: "ours"}
	vector := func(text string) []float32 { return embedtest.Vector(text, dimensions) }
	chunk := func(text string) *pb.Chunk { return &pb.Chunk{Text: text, Vector: vector(text)} }
	near := func(user, text string) *pb.SearchRequest {
		return &pb.SearchRequest{User: user, Vector: vector(text), Limit: 1000}
	}
	backup := filepath.Join(t.TempDir(), "backup")
	var before []string

	require.True(t, t.Run("in use", func(t *testing.T) {
		c := rig.Start(t, smallClusterWith(cluster.Embedding{Space: space}))
		s := open(t, c)
		described, err := s.GetEmbedding(s.ctx(), &pb.GetEmbeddingRequest{})
		require.NoError(t, err)
		require.EqualValues(t, dimensions, described.Dimensions)
		require.Equal(t, "ours", described.Model)
		require.Equal(t, pb.Embedder_EMBEDDER_NONE, described.Embedder)

		t.Log("vectors of any other length are refused")
		short := &pb.Document{Id: "short", Chunks: []*pb.Chunk{chunk("a"), {Vector: vector("b")[:64]}}}
		_, err = s.PutDocuments(s.ctx(), docs(short))
		refused(t, err, connect.CodeInvalidArgument, "chunks[1]", "64 dimensions, not 768")
		_, err = s.Search(s.ctx(), &pb.SearchRequest{User: "ana", Vector: vector("b")[:64]})
		refused(t, err, connect.CodeInvalidArgument, "64 dimensions, not 768")

		t.Log("a chunk without a vector is found by its words alone")
		policy, hidden := doc("policy"), doc("hidden")
		policy.Chunks = []*pb.Chunk{chunk("flood damage"), {Text: "subsidence"}, chunk("struck clause")}
		hidden.Chunks = []*pb.Chunk{chunk("flood")}
		tokens := slices.Concat(s.share("ana", policy), s.share("bo", hidden))
		found := s.search(near("ana", "inundation"), tokens...)
		require.Equal(t, []string{"flood damage", "struck clause"}, textsOf(found))
		require.InDelta(t, cosine(vector("flood"), vector("flood damage")), found.Results[0].Score, 0.002)
		require.Equal(t, []string{"subsidence"}, textsOf(s.search(&pb.SearchRequest{User: "ana", Text: "subsidence"})))
		hybrid := near("ana", "inundation")
		hybrid.Text = "subsidence"
		require.Equal(t, []string{"flood damage", "subsidence"}, textsOf(s.search(hybrid)))
		refused(t, errorOf(s.Search(s.ctx(), everything("ana"))), connect.CodeInvalidArgument, "can't embed")
		stored := s.get("ana", "policy").Document.Chunks
		require.Equal(t, vector("flood damage"), stored[0].Vector)
		require.Empty(t, stored[1].Vector)

		t.Log("a retracted chunk's vector is erased")
		struck := segfile.Bytes(vector("struck clause"))
		require.True(t, anyFileHolds(c.Dir, struck))
		_, err = s.RetractDocuments(s.ctx(), &pb.RetractDocumentsRequest{
			Retractions: []*pb.Retraction{{DocumentId: "policy", Chunks: []uint32{2}, ExpectedVersion: new(uint64(1))}},
		})
		require.NoError(t, err)
		rig.Eventually(t, "the vector is erased", func() bool { return !anyFileHolds(c.Dir, struck) })

		t.Log("the commands take long vectors")
		asJSON := func(v []float32) string { return strings.Join(strings.Fields(fmt.Sprint(v)), ",") }
		line := func(v []float32) string {
			return `{"id": "lines", "chunks": [{"text": "fire", "vector": ` + asJSON(v) + "}]}"
		}
		_, err = rig.Run(t, "import", "--dir", c.Dir, inputFile(t, "short.jsonl", line(vector("fire")[:64])))
		require.ErrorContains(t, err, "short.jsonl:1")
		require.ErrorContains(t, err, "64 dimensions, not 768")
		type row struct {
			ID        string    `parquet:"id"`
			Text      string    `parquet:"text"`
			Embedding []float32 `parquet:"embedding,list"`
		}
		table := filepath.Join(t.TempDir(), "table.parquet")
		require.NoError(t, parquet.WriteFile(table, []row{{"table", "theft", vector("theft")}}))
		importFiles(t, c, inputFile(t, "long.jsonl", line(vector("fire"))), table)
		granted := s.permit("doc:lines viewer user:ana", "doc:table viewer user:ana")
		before = textsOf(s.search(near("ana", "anything"), granted))
		require.Equal(t, []string{"fire", "flood damage", "theft"}, before)
		asked := inputFile(t, "query.json", asJSON(vector("burglary")))
		printed := mustRun(t, "search", "--dir", c.Dir, "--user", "ana", "--limit", "1", "--vector", asked)
		require.Contains(t, printed, "theft")
		mustRun(t, "audit", "verify", "--dir", c.Dir)
		mustRun(t, "backup", "--dir", c.Dir, backup)

		t.Log("a node that is told of another embedding is refused, by its own data or by the others")
		changed, index := c.Clone(), c.Replicas(0)[0]
		changed.Dir, changed.Settings.Embedding.Model = filepath.Join(t.TempDir(), "changed"), "theirs"
		require.NoError(t, c.Bundle(changed.Dir, c.Nodes, true))
		require.NoError(t, changed.Save())
		out, err := rig.Run(t, "status", "--dir", changed.Dir)
		require.Contains(t, fmt.Sprint(out, err), "from the model theirs")
		c.Stop(index)
		_, err = rig.Run(t, "node", "--dir", changed.Dir, "--name", index)
		require.ErrorContains(t, err, "have 768 dimensions from the model ours")
		c.Start(index)
		c.WaitReady()
		require.Equal(t, before, textsOf(s.search(near("ana", "anything"))))
	}))

	t.Log("a backup keeps its vectors in a cluster with its embedding")
	c := rig.Start(t, smallClusterWith(cluster.Embedding{Space: space}))
	mustRun(t, "restore", "--dir", c.Dir, backup)
	mustRun(t, "release", "--accept-gap", "--dir", c.Dir)
	c.WaitReady()
	require.Equal(t, before, textsOf(open(t, c).search(near("ana", "anything"))))
}

func TestInitChecksTheEmbedding(t *testing.T) {
	t.Parallel()
	url := embedtest.Start(t).URL
	for flags, cause := range map[string]string{
		"--dimensions 0":         "1 to 2048",
		"--dimensions 2049":      "1 to 2048",
		"--embedding-url " + url: "model",
		"--embedding-model m --embedding-url " + url + "?key=" + embedtest.Key:                  "no parameter",
		"--embedding-model m --embedding-url " + url + " --embedding-key-file " + embedtest.Key: "a file that exists",
	} {
		dir := filepath.Join(t.TempDir(), "cluster")
		_, err := rig.Run(t, append([]string{"init", "--dir", dir}, strings.Fields(flags)...)...)
		require.Error(t, err, flags)
		_, said, _ := strings.Cut(err.Error(), "exit status")
		require.Contains(t, said, cause)
		require.NotContains(t, said, embedtest.Key)
		require.NoDirExists(t, dir)
	}
}

// inputsOf leaves out the known text that ends each call.
func inputsOf(calls []embedtest.Request) (inputs []string) {
	for _, call := range calls {
		inputs = append(inputs, call.Input...)
	}
	return slices.DeleteFunc(inputs, func(input string) bool { return input == endpoint.Probe })
}

// refusingText is a model that fails on one text.
func refusingText(text string) embedtest.Fault {
	return func(w http.ResponseWriter, _ *http.Request, asked embedtest.Request) bool {
		isBad := slices.Contains(asked.Input, text)
		if isBad {
			embedtest.Refuse(w, http.StatusBadRequest, "", "embedding contains NaN")
		}
		return isBad
	}
}

// otherModel gives other vectors under the same name.
func otherModel(w http.ResponseWriter, _ *http.Request, asked embedtest.Request) bool {
	asked.Input = slices.Clone(asked.Input)
	for i, text := range asked.Input {
		asked.Input[i] = strings.ReplaceAll(text+" ", " ", "2 ")
	}
	embedtest.Answer(w, asked)
	return true
}

func TestAClusterThatEmbedsThroughAnEndpoint(t *testing.T) {
	const dimensions = 1536
	service, keyFile := embedtest.Start(t), inputFile(t, "key", embedtest.Key)
	c, s := start(t, smallClusterWith(cluster.Embedding{
		Space:  embed.Space{Dimensions: dimensions, Model: embedtest.Model},
		Config: endpoint.Config{URL: service.URL, KeyFile: keyFile},
	}))
	byMeaning := func(text string) *pb.SearchRequest {
		return &pb.SearchRequest{User: "ana", Text: text, Mode: pb.SearchMode_SEARCH_MODE_VECTOR, Limit: 1}
	}
	byKeyword := &pb.SearchRequest{User: "ana", Text: "flood", Mode: pb.SearchMode_SEARCH_MODE_KEYWORD}

	t.Run("chunks and queries without vectors are embedded", func(t *testing.T) {
		s, policy := s.in(t), doc("policy", "flood", "fire", "fire", "own")
		policy.Chunks[3].Vector = embedtest.Vector("theft", dimensions)
		tokens := s.share("ana", policy)
		require.Equal(t, []string{"flood", "fire"}, inputsOf(service.TakeCalls()))
		require.Equal(t, []string{"flood"}, textsOf(s.search(byMeaning("inundation"), tokens...)))
		require.Equal(t, []string{"own"}, textsOf(s.searchOnce(byMeaning("burglary"))))
		require.Equal(t, []string{"flood"}, textsOf(s.searchOnce(&pb.SearchRequest{User: "ana", Text: "inundation"})))
		require.Equal(t, []string{"inundation", "burglary", "inundation"}, inputsOf(service.TakeCalls()))
	})

	t.Run("a repeated request gets the same answer", func(t *testing.T) {
		req := docs(doc("repeated", "some words"))
		req.RequestId = "once"
		first, err := s.PutDocuments(s.in(t).ctx(), req)
		require.NoError(t, err)
		second, err := s.PutDocuments(s.in(t).ctx(), req)
		require.NoError(t, err)
		require.Equal(t, first.String(), second.String())
	})

	t.Run("an import embeds only what it stores", func(t *testing.T) {
		lines := each(3000, `{"id": "row%d", "chunks": [{"text": "row %[1]d"}, {"text": "a"}, {"text": "b"}]}`)
		importFiles(t, c, inputFile(t, "rows.jsonl", lines...))
		_, err := s.RetractDocuments(s.in(t).ctx(), &pb.RetractDocumentsRequest{
			Retractions: []*pb.Retraction{{DocumentId: "row7", Chunks: []uint32{0}, ExpectedVersion: new(uint64(1))}},
		})
		require.NoError(t, err)
		service.TakeCalls()
		lines[7] = strings.Replace(lines[7], `"b"`, `"changed"`, 1)
		importFiles(t, c, inputFile(t, "rows.jsonl", lines...))
		require.Equal(t, []string{"a", "changed"}, inputsOf(service.TakeCalls()))
	})

	t.Run("a request that is unauthorised or invalid sends nothing out", func(t *testing.T) {
		ctx := s.in(t).ctx()
		made, err := client.Service(s.Client, picketv1connect.NewCredentialServiceClient).
			CreateKey(ctx, &pb.CreateKeyRequest{Name: "bo", Scopes: []string{"search"}, User: "bo"})
		require.NoError(t, err)
		stranger, bo := c.Client(client.Config{Key: "wrong"}), c.Client(client.Config{Key: made.Secret})
		_, err = bo.GetEmbedding(ctx, &pb.GetEmbeddingRequest{})
		require.NoError(t, err)
		refused(t, errorOf(stranger.Search(ctx, byMeaning("secret"))), connect.CodeUnauthenticated)
		refused(t, errorOf(bo.Search(ctx, byMeaning("secret"))), connect.CodePermissionDenied)
		refused(t, errorOf(bo.PutDocuments(ctx, docs(doc("a", "secret")))), connect.CodePermissionDenied)
		for _, req := range []*pb.SearchRequest{{Limit: 1001}, {AtLeast: []string{"damaged"}}, {PageToken: "damaged"}} {
			req.User, req.Text = "ana", "secret"
			refused(t, errorOf(s.Search(ctx, req)), connect.CodeInvalidArgument)
		}
		damaged := docs(doc("a", "secret"))
		damaged.BasedOn = "damaged"
		for _, req := range []*pb.PutDocumentsRequest{
			damaged, docs(doc("a", "secret"), doc("", "secret")), docs(doc("a", each(11_000, "secret %d")...)),
		} {
			refused(t, errorOf(s.PutDocuments(ctx, req)), connect.CodeInvalidArgument)
		}
		require.Empty(t, service.TakeCalls())
	})

	t.Run("a silent endpoint holds up nothing else, and no revocation is missed", func(t *testing.T) {
		s, arrived, release := s.in(t), make(chan struct{}, 100), make(chan struct{})
		service.SetFault(func(http.ResponseWriter, *http.Request, embedtest.Request) bool {
			arrived <- struct{}{}
			<-release
			return false
		})
		defer service.SetFault(nil)
		const waiting = 20
		answers, put := make(chan *pb.SearchResponse, waiting), make(chan error, 1)
		go func() { put <- errorOf(s.PutDocuments(s.ctx(), docs(doc("slow", "words")))) }()
		for range waiting {
			go func() {
				found, _ := s.Search(s.ctx(), byMeaning("flood"))
				answers <- found
			}()
		}
		for range 1 + waiting {
			<-arrived
		}
		require.Equal(t, []string{"flood"}, textsOf(s.search(byKeyword)))
		s.permit("-doc:policy viewer user:ana")
		close(release)
		for range waiting {
			found := <-answers
			require.NotNil(t, found)
			require.Empty(t, found.Results)
		}
		require.NoError(t, <-put)
	})

	t.Run("an edited copy gets a new vector for what was edited", func(t *testing.T) {
		s := s.in(t)
		s.share("ana", doc("memo", "dismissal", "heading"))
		edited := s.get("ana", "memo").Document
		edited.Chunks[0].Text = "parking"
		service.TakeCalls()
		s.requireVersions([]uint64{2}, edited)
		require.Equal(t, []string{"parking"}, inputsOf(service.TakeCalls()))
		stored := s.get("ana", "memo").Document.Chunks
		require.InDelta(t, 1, cosine(embedtest.Vector("parking", dimensions), stored[0].Vector), 0.001)
		require.Equal(t, edited.Chunks[1].Vector, stored[1].Vector)

		rebuilt := doc("memo", "permits", "heading") // by a client that knows only text and vector
		rebuilt.Chunks[0].Vector, rebuilt.Chunks[1].Vector = stored[0].Vector, stored[1].Vector
		s.requireVersions([]uint64{3}, rebuilt)
		require.Equal(t, []string{"permits"}, inputsOf(service.TakeCalls()))
		require.InDelta(t, 1, cosine(embedtest.Vector("permits", dimensions), s.get("ana", "memo").Document.Chunks[0].Vector), 0.001)
	})

	t.Run("a chunk that the model can't embed is named, and a load stores the rest", func(t *testing.T) {
		s := s.in(t)
		service.SetFault(refusingText("0 0 0"))
		defer service.SetFault(nil)
		s.share("ana", doc("ledger", "old figure"))
		_, err := s.PutDocuments(s.ctx(), docs(doc("innocent", "hail"), doc("ledger", "totals", "0 0 0")))
		refused(t, err, connect.CodeFailedPrecondition, `chunk 1 of "ledger"`, "nothing was done")
		printed := mustRun(t, "import", "--dir", c.Dir, inputFile(t, "ledger.jsonl",
			`{"id": "innocent", "chunks": [{"text": "hail"}]}`, `{"id": "ledger", "chunks": [{"text": "totals"}, {"text": "0 0 0"}]}`))
		require.Contains(t, printed, `"ledger", chunks [1]`)
		require.Contains(t, printed, "1 added, 1 replaced")
		stored := s.get("ana", "ledger").Document.Chunks
		require.NotEmpty(t, stored[0].Vector)
		require.Equal(t, "0 0 0", stored[1].Text)
	})

	t.Run("another model is refused, also by a gateway that has never met the right one", func(t *testing.T) {
		s, gateway := s.in(t), c.ByRole(cluster.Gateway)[0].Name
		c.Stop(gateway)
		service.SetFault(otherModel)
		defer service.SetFault(nil)
		c.Start(gateway)
		c.WaitReady()
		refused(t, errorOf(s.Search(s.ctx(), byMeaning("flood"))), connect.CodeFailedPrecondition, "another model")
		refused(t, errorOf(s.PutDocuments(s.ctx(), docs(doc("unsaved", "words")))), connect.CodeFailedPrecondition, "another model")
		require.Contains(t, mustRun(t, "status", "--dir", c.Dir), "another model")
	})

	t.Run("a wrong key is reported and never shown, and can be replaced", func(t *testing.T) {
		s, wrong := s.in(t), "sk-wrong-9876543210"
		require.NoError(t, os.WriteFile(keyFile, []byte(wrong), 0o600))
		_, err := s.PutDocuments(s.ctx(), docs(doc("unsaved", "words")))
		refused(t, err, connect.CodeFailedPrecondition, "401", "nothing was done")
		status := mustRun(t, "status", "--dir", c.Dir)
		require.Contains(t, status, "embedding key")
		require.NotContains(t, status+err.Error(), wrong)

		require.NoError(t, os.WriteFile(keyFile, []byte(embedtest.Key), 0o600))
		s.requireVersions([]uint64{1}, doc("unsaved", "words"))
		require.False(t, anyFileHolds(c.Dir, []byte(wrong)) || anyFileHolds(c.Dir, []byte(embedtest.Key)))
	})
}
