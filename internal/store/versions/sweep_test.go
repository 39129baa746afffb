package versions

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/disk"
	"larkmoor.example/picket/internal/store/state"
)

func TestAMinuteTooLargeForOneWriteIsSweptInParts(t *testing.T) {
	s, err := state.Open(disk.Disk{FS: vfs.NewMem(), Dir: "/", Log: slog.New(slog.DiscardHandler)}, 0)
	require.NoError(t, err)
	defer s.Close()
	apply := func(c *wire.VersionCommand) (dropped int) {
		body, _ := c.MarshalVT()
		command, _ := (&wire.Command{Body: body}).MarshalVT()
		entry, _ := (&wire.LogEntry{Command: command, Protocol: wire.Protocol}).MarshalVT()
		at, _ := s.Applied()
		effect, err := s.Apply(Machine{}, &wire.EntryID{Term: 1, Index: at.Index + 1}, entry)
		require.NoError(t, err)
		require.NoError(t, effect.Rejection)
		for _, op := range effect.Change.GetOps() {
			if op.Deleted && keys.BucketOf(op.Key) != keys.Retention {
				dropped++
			}
		}
		return dropped
	}
	// Long ids stand for many documents: together their records are more than a command may change.
	const documents = 3000
	long := strings.Repeat("x", 16<<10)
	for i := range documents + 1 {
		id := fmt.Sprint(i, long)
		put := copyPut(id)
		put.CopyOf.Since = uint64(10 + i/documents) // the last one is not due
		apply(&wire.VersionCommand{Puts: []*wire.VersionCommand_Put{put}})
	}
	sweep := func(before uint64) int {
		return apply(&wire.VersionCommand{Retention: &wire.VersionCommand_Retention{SweepBefore: before}})
	}
	dropped := 0
	for n := sweep(11); n > 0; n = sweep(11) {
		dropped += n
	}
	require.Equal(t, documents, dropped)
	require.Equal(t, 1, sweep(12))
}
