package permissionstest

import (
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

// Read answers as a replica does.
func (s *Store) Read(req *wire.GetRequest) *wire.GetResponse {
	view, err := s.state.View()
	require.NoError(s.t, err)
	defer view.Close()
	ops, err := view.Get(req.GetKeys(), req.GetPrefixes())
	require.NoError(s.t, err)
	return &wire.GetResponse{Position: view.Position, Ops: ops}
}
