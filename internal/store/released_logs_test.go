package store_test

import (
	"archive/zip"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"log/slog"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/disk"
	"larkmoor.example/picket/internal/store/permissions"
	"larkmoor.example/picket/internal/store/state"
	"larkmoor.example/picket/internal/store/versions"
)

// A replica may find entries of an earlier release in its log after an upgrade, which its peers applied before it.
//
// Each archive has logs that the stores of its release were given by its own tests. Each file is named
// STORE-ORIGIN-DIGEST, and holds wire.LogEntry messages, each after its length. The digest is that release's.
func TestLogsOfEarlierReleasesKeepTheirEffect(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"0.1.2", "0.3.0", "0.3.1", "0.4.0"} {
		t.Run(release, func(t *testing.T) { testLogsOf(t, release) })
	}
}

func testLogsOf(t *testing.T, release string) {
	t.Parallel()
	archive, err := zip.OpenReader("testdata/logs-" + release + ".zip")
	require.NoError(t, err)
	defer archive.Close()
	require.NotEmpty(t, archive.File)
	machines := map[string]state.Machine{"permissions": permissions.Machine{}, "versions": versions.Machine{}}
	for _, file := range archive.File {
		t.Run(file.Name, func(t *testing.T) {
			log, err := fs.ReadFile(archive, file.Name)
			require.NoError(t, err)
			name := strings.Split(file.Name, "-")
			require.Equal(t, name[2], digestOfEffects(t, machines[name[0]], log))
		})
	}
}

// digestOfEffects covers every key and value that the entries write, their results, and which of them are rejected.
func digestOfEffects(t *testing.T, machine state.Machine, log []byte) string {
	s, err := state.Open(disk.Disk{FS: vfs.NewMem(), Dir: "/", Log: slog.New(slog.DiscardHandler)}, 0)
	require.NoError(t, err)
	defer s.Close()
	digest := sha256.New()
	for index := uint64(1); len(log) > 0; index++ {
		entry, size := protowire.ConsumeBytes(log)
		require.Positive(t, size)
		log = log[size:]
		require.NoError(t, state.CheckEntry(machine, entry))
		effect, err := s.Apply(machine, &wire.EntryID{Term: 1, Index: index}, entry)
		require.NoError(t, err)
		if effect.Rejection != nil {
			fmt.Fprintln(digest, index, connect.CodeOf(effect.Rejection))
		}
		for _, op := range effect.Change.GetOps() {
			fmt.Fprintf(digest, "%d %q %q %t\n", index, op.Key, op.Value, op.Deleted)
		}
		fmt.Fprintf(digest, "%d %q\n", index, effect.Outcome.GetResult())
	}
	return fmt.Sprintf("%x", digest.Sum(nil)[:8])
}
