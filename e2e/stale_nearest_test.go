package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

// Ana loses 600 documents that have a word only in their titles, and are nearer than the one whose text has it. The shard
// doesn't hear of that, and passes over so many matches that it would give up the place for the nearest.
func TestHiddenTitlesAtAStaleShardCostTheNearestNoPlace(t *testing.T) {
	c, s := start(t, rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1, Gateways: 1}, Links: true})
	// The query's vector is the first axis, and the lower the slope, the nearer a chunk.
	sloped := func(slope float32) []float32 { return append([]float32{1, slope}, make([]float32, 62)...) }
	chunk := func(id, title, text string, slope float32) *pb.Document {
		return &pb.Document{Id: id, Title: title, Chunks: []*pb.Chunk{{Text: text, Vector: sloped(slope)}}}
	}
	var documents []*pb.Document
	for _, id := range each(600, "deal%d") {
		documents = append(documents, chunk(id, "Quillfeather", "Terms of the deal.", 1))
	}
	for _, id := range each(30, "best%d") {
		documents = append(documents, chunk(id, "", "Quillfeather hail roof.", 1.3))
	}
	s.share("ana", documents...)
	s.texts("ana", s.share("ana", chunk("nearest", "", "Quillfeather wrote.", 1.15))...)

	c.Cut(c.Role(cluster.Index), storeNodes(c))
	s.permit(each(600, "-doc:deal%d viewer user:ana")...)
	found := s.search(&pb.SearchRequest{User: "ana", Text: "quillfeather hail roof", Vector: sloped(0), Limit: 2})
	require.False(t, found.Partial)
	require.Equal(t, []string{"best0", "nearest"}, idsFound(found))
}

// A document leaves a folder, and Ana then loses the folder. The shard hears of neither. Whether she finds the document
// must not tell whether the folder has something near her vector.
func TestALostFolderAtAStaleShardCostsASearchByAVectorNoResult(t *testing.T) {
	c, s := start(t, oneLoneShard)
	towards := func(x, y float32) []float32 { return append([]float32{x, y}, make([]float32, 62)...) }
	documents := []*pb.Document{{Id: "left", Chunks: []*pb.Chunk{{Text: "Minutes.", Vector: towards(1, 1)}}}}
	for _, id := range each(200, "deal%d") {
		documents = append(documents, &pb.Document{Id: id, Chunks: []*pb.Chunk{{Text: "Terms.", Vector: towards(1, 0)}}})
	}
	s.permit(each(200, "doc:deal%d parent folder:lost")...)
	s.texts("ana", s.permit("doc:left parent folder:lost", "folder:lost viewer user:ana", "folder:open viewer user:ana"), s.put(documents...))

	c.Cut(c.Role(cluster.Index), storeNodes(c))
	s.permit("doc:left parent folder:open")
	s.permit("-folder:lost viewer user:ana")
	for _, vector := range [][]float32{towards(0, 1), towards(1, 0)} {
		found := s.search(&pb.SearchRequest{User: "ana", Vector: vector, Limit: 1})
		require.False(t, found.Partial)
		require.Equal(t, []string{"left"}, idsFound(found), vector)
	}
}
