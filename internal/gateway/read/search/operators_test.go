package search

import (
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster/protocol"
	"larkmoor.example/picket/internal/schema/wire"
)

func TestAPrefixThatIsCountedInOutdatedPostingsIsPartial(t *testing.T) {
	own := protocol.Own
	protocol.Own.Oldest = wire.PostingsProtocol
	t.Cleanup(func() { protocol.Own.Oldest = own.Oldest })
	runScript(t, func(s *script) {
		s.listsFromOutdatedPostings = true
		resp, err := s.service.Search(s.t.Context(), &request{User: "ana", Text: "covid*", Count: true, Mode: picketv1.SearchMode_SEARCH_MODE_KEYWORD})
		require.NoError(s.t, err)
		require.True(s.t, resp.Partial)
		require.Contains(s.t, resp.Interpreted, "still being upgraded")
	})
}
