package versions

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/disk"
	"larkmoor.example/picket/internal/store/state"
)

func TestASweepDropsOnlyWhatIsDueAndNotHeld(t *testing.T) {
	s, err := state.Open(disk.Disk{FS: vfs.NewMem(), Dir: "/", Log: slog.New(slog.DiscardHandler)}, 0)
	require.NoError(t, err)
	defer s.Close()
	index, protocol := uint64(0), uint32(0)
	// apply returns the kept versions that the command dropped.
	apply := func(c *wire.VersionCommand) (dropped []string) {
		body, _ := c.MarshalVT()
		command, _ := (&wire.Command{Body: body}).MarshalVT()
		entry, _ := (&wire.LogEntry{Command: command, Protocol: protocol}).MarshalVT()
		index++
		effect, err := s.Apply(Machine{}, &wire.EntryID{Term: 1, Index: index}, entry)
		require.NoError(t, err)
		require.NoError(t, effect.Rejection)
		for _, op := range effect.Change.GetOps() {
			if op.Deleted && keys.BucketOf(op.Key) != keys.Retention {
				dropped = append(dropped, string(keys.Name(op.Key)))
			}
		}
		return dropped
	}
	keep := func(id string, minute uint64) {
		apply(&wire.VersionCommand{Puts: []*wire.VersionCommand_Put{
			{Id: id, Version: &wire.Version{Content: 1, Chunks: 1}},
			{Id: keys.CopyPrefix + id, Version: &wire.Version{Content: 2, Chunks: 1}, CopyOf: &wire.VersionCommand_CopyOf{Id: id, Number: 1, Since: minute}},
		}})
	}
	retain := func(r *wire.VersionCommand_Retention) []string { return apply(&wire.VersionCommand{Retention: r}) }
	sweep := func(before uint64) (dropped []string) {
		for range 3 {
			dropped = append(dropped, retain(&wire.VersionCommand_Retention{SweepBefore: before})...)
		}
		return dropped
	}
	keep("early", 10)
	keep("held", 10)
	keep("late", 20)
	retain(&wire.VersionCommand_Retention{Id: "held", Hold: &wire.HoldRecord{Reason: "matter"}})

	require.Empty(t, sweep(10))
	require.Equal(t, []string{keys.CopyPrefix + "early"}, sweep(20))
	require.Equal(t, []string{keys.CopyPrefix + "late"}, sweep(30))
	retain(&wire.VersionCommand_Retention{Id: "held", Minute: 35})
	require.Empty(t, sweep(35))
	require.Equal(t, []string{keys.CopyPrefix + "held"}, sweep(36))

	keep("ahead", 1500)
	retain(&wire.VersionCommand_Retention{Id: "ahead", Hold: &wire.HoldRecord{Reason: "matter"}})
	protocol = wire.Protocol
	retain(&wire.VersionCommand_Retention{Id: "ahead", Minute: 40})
	require.Empty(t, sweep(40))
	require.Equal(t, []string{keys.CopyPrefix + "ahead"}, sweep(41), "a copy that a fast clock dated")
}
