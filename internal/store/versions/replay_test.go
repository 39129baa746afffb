package versions

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/disk"
	"larkmoor.example/picket/internal/store/state"
)

func TestAPutOfTheFirstReleaseGetsTheResultThatItHadThen(t *testing.T) {
	s, err := state.Open(disk.Disk{FS: vfs.NewMem(), Dir: "/", Log: slog.New(slog.DiscardHandler)}, 0)
	require.NoError(t, err)
	defer s.Close()
	put := &wire.VersionCommand_Put{Id: "a", Version: &wire.Version{Content: 9, Chunks: 1}}
	body, _ := (&wire.VersionCommand{Puts: []*wire.VersionCommand_Put{put}}).MarshalVT()
	command, _ := (&wire.Command{Body: body}).MarshalVT()
	entry, _ := (&wire.LogEntry{Command: command}).MarshalVT()
	effect, err := s.Apply(Machine{}, &wire.EntryID{Term: 1, Index: 1}, entry)
	require.NoError(t, err)
	then, _ := (&wire.VersionResult{Versions: []uint64{1}}).MarshalVT()
	require.Equal(t, then, effect.Outcome.Result)
}
