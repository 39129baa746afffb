package versions

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/disk"
	"larkmoor.example/picket/internal/store/state"
)

// heldStore returns a function that applies a command to a store in which "held" is held, and "other" is not.
func heldStore(t *testing.T, protocol uint32) (apply func(*wire.VersionCommand) error) {
	s, err := state.Open(disk.Disk{FS: vfs.NewMem(), Dir: "/", Log: slog.New(slog.DiscardHandler)}, 0)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, s.Close()) })
	index := uint64(0)
	apply = func(c *wire.VersionCommand) error {
		body, _ := c.MarshalVT()
		command, _ := (&wire.Command{Body: body}).MarshalVT()
		entry, _ := (&wire.LogEntry{Command: command, Protocol: protocol}).MarshalVT()
		index++
		effect, err := s.Apply(Machine{}, &wire.EntryID{Term: 1, Index: index}, entry)
		require.NoError(t, err)
		return effect.Rejection
	}
	require.NoError(t, apply(&wire.VersionCommand{
		Puts:      []*wire.VersionCommand_Put{plainPut("held"), plainPut("other"), copyPut("held")},
		Retention: &wire.VersionCommand_Retention{Id: "held", Hold: &wire.HoldRecord{Reason: "matter"}},
	}))
	return apply
}

func plainPut(id string) *wire.VersionCommand_Put {
	return &wire.VersionCommand_Put{Id: id, Version: &wire.Version{Content: 1, Chunks: 1}}
}

func copyPut(id string) *wire.VersionCommand_Put {
	put := plainPut(keys.CopyID(id, 1))
	put.CopyOf = &wire.VersionCommand_CopyOf{Id: id, Number: 1}
	return put
}

func TestAHoldReachesNoLiveVersionWithoutItsCopy(t *testing.T) {
	for name, cmd := range map[string]*wire.VersionCommand{
		"a hold": {Retention: &wire.VersionCommand_Retention{Id: "other", Hold: &wire.HoldRecord{Reason: "matter"}}},
		"a move": {Withdrawals: []*wire.VersionCommand_Withdraw{{Id: "held", Number: 1, MovedTo: "other"}}},
	} {
		t.Run(name, func(t *testing.T) {
			require.NoError(t, heldStore(t, 2)(cmd), "an entry that an earlier release logged")

			apply := heldStore(t, wire.Protocol)
			require.Equal(t, Replan, refusal.ReasonOf(apply(cmd)))
			cmd.Puts = append(cmd.Puts, copyPut("other"))
			require.NoError(t, apply(cmd))
		})
	}
}

func TestAnEntryOfTheSecondReleaseReachesACopyAsItDidThen(t *testing.T) {
	require.NoError(t, heldStore(t, 2)(retractionOf(keys.CopyID("held", 1))))
}

func TestNoCommandWritesACopyByName(t *testing.T) {
	apply, id := heldStore(t, wire.Protocol), keys.CopyID("held", 1)
	require.Error(t, apply(&wire.VersionCommand{Puts: []*wire.VersionCommand_Put{plainPut(id)}}))
	require.Error(t, apply(&wire.VersionCommand{Retracts: []*wire.VersionCommand_Retract{{Id: id}}}))
	require.Error(t, apply(&wire.VersionCommand{Expire: &wire.VersionCommand_Expire{Ids: []string{id}}}))
}
