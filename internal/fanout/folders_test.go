package fanout

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
)

func TestOnlyASearchByAVectorAloneNamesClosedFolders(t *testing.T) {
	vector := []float32{1}
	for req, names := range map[*wire.ShardSearchRequest]bool{
		{Vector: vector}: true,
		{Vector: vector, Selection: &wire.Selection{Where: make([]*wire.Clause, 1)}}: false,
		{Vector: vector, Keywords: &wire.Keywords{}}:                                 false,
		{Keywords: &wire.Keywords{}}:                                                 false,
		{SampleTerms: []uint64{1}}:                                                   false,
		{}:                                                                           false,
	} {
		c := &Candidate{document: &document{source: &source{}}}
		c.source.progress = &wire.Progress{Permissions: 5, PermissionsHistory: 1}
		c.CloseFolder([]byte("lost"), token.Point{History: 1, Revision: 5})
		c.CloseFolder([]byte("lost later"), token.Point{History: 1, Revision: 6})
		c.source.tellFolders(req)
		if names {
			require.Equal(t, [][]byte{[]byte("lost")}, req.ClosedFolders)
		} else {
			require.Empty(t, req.ClosedFolders, req)
		}
	}
}

// A shard's first reply is current, so it is told of a folder. The next comes from a replica that may lack a move out of that.
func TestAReplicaThatIsBehindIsAskedAgainWithoutTheFolder(t *testing.T) {
	for revision, calls := range map[uint64]int{5: 1, 4: 2} {
		runScript(t, 1, 1, func(s *script) {
			change(s.nodes[0], func(n *fakeNode) { n.revision, n.scores = 5, []float32{0.9, 0.8, 0.7, 0.6} })
			found, _ := s.search(Caller{}, 1)
			for _, c := range found.Rank().Take(4) {
				c.DropDocument()
				c.CloseFolder([]byte("lost"), token.Point{History: 1, Revision: 5})
			}
			change(s.nodes[0], func(n *fakeNode) { n.revision = revision })
			s.takeSearchCounts(0)
			require.Len(s.t, s.answer(found, 1, noneHidden), 1)
			require.Equal(s.t, []int{calls}, s.takeSearchCounts(0))
			require.Zero(s.t, found.sources[0].repeats)
		})
	}
}
