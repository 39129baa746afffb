package loadingtest

import (
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// Hold places a legal hold, which passes to other documents as a real one does. No copies of versions are kept.
func (s *Store) Hold(id string) error {
	s.anyHeld.Store(true)
	_, _, err := s.Commit(&wire.VersionCommand{Retention: &wire.VersionCommand_Retention{Id: id, Hold: &wire.HoldRecord{Reason: "test"}}})
	return err
}

// IsHeld reports whether a document has a legal hold, or will have one with its first version.
func (s *Store) IsHeld(id string) bool {
	found, err := s.Backend.Read(s.t.Context(), &wire.GetRequest{Keys: [][]byte{keys.Under(keys.HoldsPrefix, id)}})
	require.NoError(s.t, err)
	return len(found.Ops) > 0
}
