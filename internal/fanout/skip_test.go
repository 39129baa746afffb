package fanout

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
		from := &source{}
		from.mistakes().addFolder([]byte("lost"))
		from.skip.since = time.Now().Add(-MaxLag)
		from.tell(req)
		require.Equal(t, names, len(req.ClosedFolders) > 0, req)
	}
}
