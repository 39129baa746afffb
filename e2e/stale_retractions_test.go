package e2e

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/client"
	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

// Each claim keeps its title, and loses a chunk and a value.
func TestShardsThatHaveMissedManyRetractionsAnswerAsTheyWillLater(t *testing.T) {
	c, s := start(t, threeLoneShards)
	const secret = "An admission of fault was made by the driver."
	documents, struck := []*pb.Document{doc("z", "The driver saw a storm.")}, &pb.RetractDocumentsRequest{}
	documents = append(documents, with(doc("open", "storm"), func(d *pb.Document) { d.Metadata = map[string]string{"note": secret} }))
	for _, id := range each(300, "claim%03d") {
		d := titled(id, "Motor wording", "storm", secret)
		d.Metadata = map[string]string{"note": secret}
		documents = append(documents, d)
		struck.Retractions = append(struck.Retractions, &pb.Retraction{DocumentId: id, Chunks: []uint32{1}, ExpectedVersion: new(uint64(1))})
	}
	s.texts("ana", s.share("ana", documents...)...)
	c.Cut(c.Role(cluster.Index), storeNodes(c))
	_, err := s.RetractDocuments(s.ctx(), struck)
	require.NoError(t, err)
	for _, d := range documents {
		rig.Eventually(t, "the title is cleared", func() bool { return s.titleOf(d.Id) == d.Title })
	}
	without := map[string]*pb.Condition{"note": client.Not(client.Equal(secret))}
	requests := []*pb.SearchRequest{
		{Text: "storm"},
		{Text: "motor driver", Count: true},
		{Sort: "note:asc", Limit: 1},
		{Filter: map[string]string{"note": secret}, Limit: 1},
		{Filter: map[string]string{"note": secret}, Text: "storm"},
		{Where: without, Facets: []string{"note"}},
		{Where: without, Text: "storm", Count: true},
		{Where: without, Text: "storm", Mode: pb.SearchMode_SEARCH_MODE_VECTOR, Within: &pb.Within{Documents: []string{"claim007", "open"}}},
	}
	var whileStale []*pb.SearchResponse
	for _, req := range requests {
		req.User = "ana"
		ctx, cancel := context.WithTimeout(s.ctx(), 10*time.Second) // the client repeats a refused search
		found, err := s.Search(ctx, req)
		cancel()
		require.NoError(t, err, req)
		assert.False(t, found.Partial, req)
		whileStale = append(whileStale, found)
	}
	c.Heal()
	c.WaitReady()
	for i, req := range requests {
		require.Equal(t, told(s.search(req, whileStale[i].Snapshot)), told(whileStale[i]), req)
	}
}
