package state

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster/protocol"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/disk"
)

func TestOnlyALoggedRaiseChangesAStoresProtocol(t *testing.T) {
	const first, next = wire.FirstLoggedProtocol, wire.Protocol + 1
	f := newFixture(t)
	appliedBy := func(command *wire.Command) (seen uint32) {
		command.Author = "admin"
		f.apply(machineFunc(func(tx Txn, _ []byte) ([]byte, error) {
			seen = tx.Protocol()
			return nil, nil
		}), &wire.LogEntry{Protocol: first}, command)
		return seen
	}
	f.apply(nil, &wire.LogEntry{Protocol: first, Mint: history + 1, MintProtocol: next}, nil)
	require.EqualValues(t, first, appliedBy(&wire.Command{}), "a second mint does nothing")
	require.EqualValues(t, first, appliedBy(&wire.Command{RaiseProtocol: next}))
	require.EqualValues(t, next, appliedBy(&wire.Command{RaiseProtocol: first}), "its leader had not applied the raise")
	require.EqualValues(t, next, f.Protocol(), "it is never lowered")

	// A replica would have stopped before that raise, and opens no state that has had it.
	raise, _ := (&wire.Command{RaiseProtocol: next}).MarshalVT()
	require.ErrorIs(t, CheckCommand(setKey, raise), protocol.ErrUnspoken)
	err := f.readSummary()
	require.ErrorIs(t, err, protocol.ErrUnspoken)
	require.False(t, disk.IsDamage(err), "damage would have the files set aside")
}

func TestAReplicaStopsAtTheMintOfANewerCluster(t *testing.T) {
	s, err := Open(disk.Disk{FS: vfs.NewMem(), Dir: "/", Log: slog.New(slog.DiscardHandler)}, 0)
	require.NoError(t, err)
	defer s.Close()
	mint, _ := (&wire.LogEntry{Protocol: wire.Protocol, Mint: history, MintProtocol: wire.Protocol + 1}).MarshalVT()
	_, err = s.Apply(nil, &wire.EntryID{Term: 1, Index: 1}, mint)
	require.ErrorIs(t, err, protocol.ErrUnspoken)
	applied, _ := s.Applied()
	require.Zero(t, applied.Index)
}
