package permissionstest

import "larkmoor.example/picket/internal/schema/wire"

// Commit applies a command as an operator's, which may lift nothing.
func (s *Store) Commit(cmd *wire.PermissionCommand) error {
	defer func(was bool) { s.NoLift = was }(s.NoLift)
	s.NoLift = true
	_, err := s.commit(cmd)
	return err
}
