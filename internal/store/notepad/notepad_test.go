package notepad

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func bootAt(id byte, began time.Duration) boot {
	return boot{id: [16]byte{id}, began: func() int64 { return int64(began) }}
}

func mustOpen(t *testing.T, dir, dataDir string, b boot) *Pad {
	pad, err := open(dir, dataDir, b)
	require.NoError(t, err)
	t.Cleanup(pad.Close)
	return pad
}

func TestANoteOutlastsItsProcessAndNothingElse(t *testing.T) {
	dir, data := t.TempDir(), t.TempDir()
	pad := mustOpen(t, dir, data, bootAt(1, 0))
	require.Nil(t, pad.Read())
	require.NoError(t, pad.Write([]byte("a longer note")))
	require.NoError(t, pad.Write([]byte("note")))
	pad.Close()
	require.Equal(t, "note", string(mustOpen(t, dir, data, bootAt(1, time.Millisecond)).Read()))
	require.Nil(t, mustOpen(t, dir, data, bootAt(2, 0)).Read(), "a reboot")
	require.Nil(t, mustOpen(t, dir, data, bootAt(1, time.Minute)).Read(), "a machine that has missed a minute")
	require.Nil(t, mustOpen(t, dir, t.TempDir(), bootAt(1, 0)).Read(), "a copy of the directory")
}

func TestADamagedNoteIsNone(t *testing.T) {
	pad := mustOpen(t, t.TempDir(), t.TempDir(), bootAt(1, 0))
	require.NoError(t, pad.Write([]byte("note")))
	whole, err := os.ReadFile(pad.file.Name())
	require.NoError(t, err)
	for i := range whole {
		flipped := slices.Clone(whole)
		flipped[i] ^= 0x80
		for _, damaged := range [][]byte{flipped, whole[:i]} {
			require.NoError(t, os.WriteFile(pad.file.Name(), damaged, 0o600))
			require.Nil(t, pad.Read())
		}
	}
}

func TestANoteThatCannotBeReplacedIsRemoved(t *testing.T) {
	dir, data := t.TempDir(), t.TempDir()
	pad := mustOpen(t, dir, data, bootAt(1, 0))
	require.NoError(t, pad.Write([]byte("older")))
	require.NoError(t, pad.file.Close())
	require.NoError(t, pad.Write([]byte("newer")))
	require.NoError(t, pad.Write([]byte("newest")))
	require.Nil(t, mustOpen(t, dir, data, bootAt(1, 0)).Read())
}

func TestTheNotesOfRemovedReplicasAreFreed(t *testing.T) {
	dir, data := t.TempDir(), t.TempDir()
	gone := mustOpen(t, dir, data, bootAt(1, 0))
	require.NoError(t, os.Remove(data))
	require.NoError(t, os.Chtimes(gone.file.Name(), time.Time{}, time.Now().Add(-2*keptWithoutDirectory)))
	mustOpen(t, dir, t.TempDir(), bootAt(1, 0))
	require.FileExists(t, gone.file.Name(), "its disk may be on its way back, however old the note is")
	sweep(dir, time.Now().Add(2*keptWithoutDirectory))
	left, err := filepath.Glob(gone.file.Name() + "*")
	require.NoError(t, err)
	require.Empty(t, left)
}

func TestANoteOutlastsEachShortAbsenceOfItsDirectory(t *testing.T) {
	dir, data := t.TempDir(), t.TempDir()
	require.NoError(t, mustOpen(t, dir, data, bootAt(1, 0)).Write([]byte("note")))
	for _, later := range []time.Duration{0, 2 * keptWithoutDirectory} {
		require.NoError(t, os.Remove(data))
		sweep(dir, time.Now().Add(later))
		require.NoError(t, os.Mkdir(data, 0o700))
		require.Equal(t, []byte("note"), mustOpen(t, dir, data, bootAt(1, 0)).Read())
	}
}
