package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/fanout"
	"larkmoor.example/picket/internal/lab/rig"
)

// A shard takes less care over its last hits only when it is one of over 16 and
// sees 8,192 chunks. No other test's cluster is both that wide and that full.
func TestLongListsFromTwentyShards(t *testing.T) {
	c, s := start(t, rig.Options{Options: cluster.Options{Shards: 20, Replicas: 1, Gateways: 1}, Links: true})
	l := newLibrary(6000, 40)
	tokens := []string{s.permit(append(each(len(l.documents), "doc:%d parent folder:all"), "folder:all viewer user:ana")...), ""}
	for batch := range slices.Chunk(l.documents, 500) {
		tokens[1] = s.put(batch...)
	}
	s.texts("ana", tokens...)
	c.WaitReady()

	var queries [][]float32
	for random := seeded(2); len(queries) < 60; {
		queries = append(queries, randomVector(random), near(l.documents[random.IntN(len(l.documents))].Chunks[0].Vector, randomVector(random), 1))
	}
	best := l.judge(t, queries, askForLists(queries, func(req *pb.SearchRequest) *pb.SearchResponse { return s.search(req) }))

	// A reply carries a document's label only with its best chunk. That chunk now goes, unknown to the shards.
	cutAt := time.Now()
	c.Cut(c.Role(cluster.Index), storeNodes(c))
	req := retractions()
	for id, chunk := range best {
		req.Retractions = append(req.Retractions, &pb.Retraction{DocumentId: id, Chunks: []uint32{chunk}, ExpectedVersion: new(uint64(1))})
		delete(l.live, chunkName(id, chunk))
	}
	_, err := s.RetractDocuments(s.ctx(), req)
	require.NoError(t, err)
	for id := range best { // a large retraction leaves some titles to be checked afterwards
		rig.Eventually(t, "the title of "+id+" is cleared", func() bool { return s.titleOf(id) != "" })
	}
	l.judge(t, queries, askForLists(queries, func(req *pb.SearchRequest) *pb.SearchResponse {
		req.RequireComplete = time.Since(cutAt) < fanout.MaxLag/2
		found, err := s.Search(s.ctx(), req)
		require.NoError(t, err)
		// On a slow machine the shards come to lag by more than a complete answer allows. Their results must be the same.
		require.True(t, !found.GetPartial() || time.Since(cutAt) > fanout.MaxLag-time.Second, "partial, though the shards don't lag enough")
		return found
	}))
}

var listLimits = []int{10, 50, 100, 200, 1000}

// askForLists returns each query's answer at each limit. They are judged afterwards, since that is slow.
func askForLists(queries [][]float32, search func(*pb.SearchRequest) *pb.SearchResponse) [][]*pb.SearchResponse {
	answers := make([][]*pb.SearchResponse, len(queries))
	for q, query := range queries {
		for _, limit := range listLimits {
			answers[q] = append(answers[q], search(&pb.SearchRequest{User: "ana", Vector: query, Limit: uint32(limit)}))
		}
	}
	return answers
}

// A library is documents, and what a search of them should find.
type library struct {
	documents []*pb.Document
	live      map[string]*pb.Chunk // by chunkName
}

// newLibrary makes every other document's chunks alike, so that they are found
// together. A few texts are too long to come with a shard's first reply.
func newLibrary(documents, chunksEach int) *library {
	random := seeded(1)
	l := &library{live: map[string]*pb.Chunk{}}
	for i, id := range each(documents, "%d") {
		d, topic := doc(id, each(chunksEach, id+" clause %d")...), randomVector(random)
		d.Title, d.Metadata = "title of "+id, map[string]string{"id": id, "empty": ""}
		for position, chunk := range d.Chunks {
			if chunk.Vector = randomVector(random); i%2 == 0 {
				chunk.Vector = near(topic, chunk.Vector, 0.7)
			}
			if random.IntN(200) == 0 {
				chunk.Text += strings.Repeat(" and so on", 900)
			}
			l.live[chunkName(id, uint32(position))] = chunk
		}
		l.documents = append(l.documents, d)
	}
	return l
}

func near(centre, noise []float32, spread float32) []float32 {
	for i := range noise {
		noise[i] = centre[i] + spread*noise[i]
	}
	return noise
}

// around returns the live chunks that are at all near a query, which are thousands.
func (l *library) around(query []float32) chunkVectors {
	vectors := chunkVectors{}
	for name, chunk := range l.live {
		if cosine(query, chunk.Vector) > 0.27 {
			vectors[name] = chunk.Vector
		}
	}
	return vectors
}

// judge checks every result and the mean recall at several limits. It returns the best chunk of some documents that were found.
func (l *library) judge(t *testing.T, queries [][]float32, answers [][]*pb.SearchResponse) map[string]uint32 {
	leading, whole, best := make([]float64, len(listLimits)), make([]float64, len(listLimits)), map[string]uint32{}
	for q, query := range queries {
		around := l.around(query)
		for i, limit := range listLimits {
			found := answers[q][i]
			whole[i] += around.recall(t, query, limit, found) / float64(len(queries))
			leading[i] += around.recall(t, query, 10, &pb.SearchResponse{Results: found.Results[:10]}) / float64(len(queries))
			for _, r := range found.Results {
				id := r.DocumentId
				require.True(t, proto.Equal(r, &pb.Result{
					DocumentId: id, Version: 1, Chunk: r.Chunk, Score: r.Score, Text: l.live[chunkName(id, r.Chunk)].GetText(),
					Title: "title of " + id, Metadata: map[string]string{"id": id, "empty": ""}, Snapshot: found.Snapshot,
				}), "%v", r)
			}
			for _, r := range slices.Backward(found.Results[:10]) {
				best[r.DocumentId] = r.Chunk
			}
		}
	}
	for i, limit := range listLimits {
		recalls := fmt.Sprintf("limit %d: recall@10 %.4f, and %.4f of the whole list", limit, leading[i], whole[i])
		t.Log(recalls)
		require.GreaterOrEqual(t, min(leading[i], whole[i]), 0.95, recalls)
	}
	return best
}
