package permissionstest

import (
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/permissions"
)

// UpgradeStep takes a step of the upgrade as a leader does, and reports whether there was one.
func (s *Store) UpgradeStep() bool {
	at, _ := s.state.Applied()
	raise := &wire.LogEntry{Command: s.encode(&wire.Command{RaiseProtocol: s.Protocol}), Protocol: s.Protocol}
	_, err := s.state.Apply(permissions.Machine{}, &wire.EntryID{Term: 1, Index: at.Index + 1}, s.encode(raise))
	require.NoError(s.t, err)
	view, err := s.state.View()
	require.NoError(s.t, err)
	needed, err := permissions.Machine{}.NeedsUpgrade(view)
	view.Close()
	require.NoError(s.t, err)
	if !needed {
		return false
	}
	at, _ = s.state.Applied()
	entry := &wire.LogEntry{Command: s.encode(&wire.Command{Upgrade: true}), Protocol: s.Protocol}
	effect, err := s.state.Apply(permissions.Machine{}, &wire.EntryID{Term: 1, Index: at.Index + 1}, s.encode(entry))
	require.NoError(s.t, err)
	require.NoError(s.t, effect.Rejection)
	return true
}
