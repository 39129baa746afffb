package disk

import (
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestASpareLogThatIsGoneIsMadeAnew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := NewWatchedFS(vfs.NewMem())
		file, err := fs.ReuseForWrite("000001.log", "000002.log", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write([]byte("entry"))
		require.NoError(t, err)
		require.NoError(t, file.Close())
	})
}

func TestALogIsWatchedUntilItIsRemovedOrReused(t *testing.T) {
	fs := NewWatchedFS(vfs.NewMem())
	for _, name := range []string{"1.log", "2.log", "3.log"} {
		file, err := fs.Create(name, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
	require.NoError(t, fs.Remove("1.log"))
	_, err := fs.ReuseForWrite("2.log", "4.log", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.NoError(t, fs.CheckDeleted())

	require.NoError(t, fs.FS.Remove("3.log"))
	require.ErrorIs(t, fs.CheckDeleted(), ErrClosedLog)
	require.NoError(t, fs.CheckDeleted(), "it is reported once")
	require.NoError(t, fs.FS.Remove("4.log"))
	require.ErrorIs(t, fs.CheckDeleted(), ErrDamaged)
}

func TestTheLogsOfARemovedDirectoryAreNotMissed(t *testing.T) {
	fs := NewWatchedFS(vfs.NewMem())
	for _, dir := range []string{"state-1", "state-10"} {
		require.NoError(t, fs.MkdirAll(dir, 0o700))
		file, err := fs.Create(dir+"/1.log", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
	require.NoError(t, fs.RemoveAll("state-1"))
	require.NoError(t, fs.CheckDeleted())
	require.NoError(t, fs.FS.Remove("state-10/1.log"))
	require.ErrorIs(t, fs.CheckDeleted(), ErrClosedLog)
}
