package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/embed"
	"larkmoor.example/picket/internal/embed/endpoint"
	"larkmoor.example/picket/internal/lab/embedtest"
	"larkmoor.example/picket/internal/lab/rig"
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
