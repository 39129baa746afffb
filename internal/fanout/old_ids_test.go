package fanout

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

func TestAShardThatProposesManyOldIDsIsToldOfAllThatAreClosed(t *testing.T) {
	c, listings := &Candidate{document: &document{source: &source{}}}, 0
	for i := range 3 * manyUnhinted {
		require.Equal(t, min(1, i/manyUnhinted), listings)
		c.NoteUnhinted(listings > 0, func() []uint64 { listings++; return []uint64{7, 8} })
	}
	var req wire.ShardSearchRequest
	c.source.tell(&req)
	require.Equal(t, []uint64{7, 8}, req.Skip)
}

func TestOldIDsThatHaveBeenListedAreToldToTheNextShardAtOnce(t *testing.T) {
	c := &Candidate{document: &document{source: &source{}}}
	c.NoteUnhinted(true, func() []uint64 { return []uint64{7, 8} })
	var req wire.ShardSearchRequest
	c.source.tell(&req)
	require.Equal(t, []uint64{7, 8}, req.Skip)
}
