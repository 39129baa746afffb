package loadingtest

import (
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/versions"
)

// Raise puts a protocol in force, and takes no step of the upgrade.
func (s *Store) Raise(protocol uint32) {
	s.protocol = protocol
	s.applyOwn(&wire.Command{RaiseProtocol: protocol})
}

// Upgrade takes all the steps that the store's leader would.
func (s *Store) Upgrade() {
	for s.needsUpgrade() {
		s.applyOwn(&wire.Command{Upgrade: true})
	}
}

func (s *Store) needsUpgrade() bool {
	view, err := s.state.View()
	require.NoError(s.t, err)
	defer view.Close()
	needed, err := versions.Machine{}.NeedsUpgrade(view)
	require.NoError(s.t, err)
	return needed
}

func (s *Store) applyOwn(command *wire.Command) {
	at, _ := s.state.Applied()
	entry := s.encode(&wire.LogEntry{Command: s.encode(command), Protocol: s.protocol})
	effect, err := s.state.Apply(versions.Machine{}, &wire.EntryID{Term: 1, Index: at.Index + 1}, entry)
	require.NoError(s.t, err)
	require.NoError(s.t, effect.Rejection)
}
