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

func TestAPutThatMakesNoVersionSendsNothingToTheEndpoint(t *testing.T) {
	service := embedtest.Start(t)
	_, s := start(t, smallClusterWith(cluster.Embedding{
		Space:  embed.Space{Dimensions: 64, Model: embedtest.Model},
		Config: endpoint.Config{URL: service.URL, KeyFile: inputFile(t, "key", embedtest.Key)},
	}))
	numbered := func(text string, version uint64) *pb.Document {
		d := doc("note", text)
		d.SourceVersion = &version
		return d
	}
	s.put(doc("claim", "flood"), numbered("fire", 5))
	s.retract("claim")
	service.TakeCalls()

	unexpected := doc("other", "hail")
	unexpected.ExpectedVersion = new(uint64(7))
	for _, refused := range []*pb.Document{doc("claim", "flood"), doc("note", "theft"), unexpected} {
		_, err := s.PutDocuments(s.ctx(), docs(refused, doc("innocent", "storm")))
		require.Error(t, err)
	}
	s.put(numbered("older", 4), doc("innocent", "frost"))
	require.Equal(t, []string{"frost"}, inputsOf(service.TakeCalls()))
}

func TestCheckSaysWhoseTitleIsWithheld(t *testing.T) {
	_, s := start(t, rig.Options{Options: titleShape})
	s.share("ana", titled("memo", struckTitle, struckTitle+".", otherClause), titled("plain", "Home policy", otherClause))
	s.strike("memo", 0)
	checked, err := s.Check(s.ctx(), &pb.CheckRequest{User: "ana", Citations: []*pb.Citation{
		{DocumentId: "plain", Version: 1}, {DocumentId: "memo", Version: 1}, {DocumentId: "memo", Version: 1, Chunk: 1},
	}})
	require.NoError(t, err)
	require.Equal(t, []bool{true, false, true}, checked.Allowed)
	require.Equal(t, []uint32{2}, checked.LabelsWithheld)
}
