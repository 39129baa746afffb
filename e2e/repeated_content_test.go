package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/embedtest"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/text/embed"
	"larkmoor.example/picket/internal/text/embed/endpoint"
)

func TestARepeatedLoadSendsContentAgainOnlyWithItsVectors(t *testing.T) {
	service := embedtest.Start(t)
	c, s := start(t, smallClusterWith(cluster.Embedding{
		Space:  embed.Space{Dimensions: 16, Model: embedtest.Model},
		Config: endpoint.Config{URL: service.URL, KeyFile: inputFile(t, "key", embedtest.Key)},
	}))
	s.permit("doc:claim viewer user:ana")
	load := func() {
		_, err := s.PutDocuments(s.ctx(), &pb.PutDocumentsRequest{
			RequestId: "night-1", Load: &pb.Load{Source: "feed"}, Documents: []*pb.Document{doc("claim", "flood damage")},
		})
		require.NoError(t, err)
	}
	load()
	require.NotEmpty(t, service.TakeCalls())

	index := c.Role(cluster.Index)
	c.Kill(index...)
	c.Wipe(index...)
	c.Start(index...)
	load()
	rig.Eventually(t, "the content is back", func() bool { return len(holders(c, "flood damage")) > 0 })
	vector := s.get("ana", "claim").GetDocument().GetChunks()[0].GetVector()
	require.Len(t, vector, 16)
	require.InDelta(t, 1, cosine(embedtest.Vector("flood damage", 16), vector), 0.001)
}

func TestARepeatedLoadKeepsTheTextThatIsStillToBeMarked(t *testing.T) {
	c, s := start(t, rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1, Gateways: 1}})
	load := func(requestID, last string) []uint32 {
		loaded, err := s.PutDocuments(s.ctx(), &pb.PutDocumentsRequest{
			RequestId: requestID, Load: &pb.Load{Source: "feed"}, Documents: []*pb.Document{doc("claim", "The kitchen burnt.", last)},
		})
		require.NoError(t, err)
		return loaded.GetOutcomes()[0].GetHeldChunks()
	}
	const secret = "The insured set the fire himself."
	load("night-1", secret)
	c.Kill("index-0-0")
	c.Wipe("index-0-0")
	_, err := s.RetractDocuments(s.ctx(), &pb.RetractDocumentsRequest{Retractions: []*pb.Retraction{
		{DocumentId: "claim", Chunks: []uint32{1}, ExpectedVersion: new(uint64(1))},
	}})
	require.NoError(t, err)
	c.Start("index-0-0")
	load("night-1", secret)
	c.WaitReady()
	require.Empty(t, load("night-2", "The roof is sound."), "innocent text is held back")
	require.Equal(t, []uint32{1}, load("night-3", secret))
}
