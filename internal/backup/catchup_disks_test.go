package backup

import (
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

// Root can read any folder, so a match in it is what shows that it was read.
func TestADiskIsSearchedWithoutLostAndFound(t *testing.T) {
	disk := t.TempDir()
	require.NoError(t, os.CopyFS(disk, fstest.MapFS{"lost+found/file": {}, "node/file": {}}))
	folders, err := foldersWith(disk, "file")
	require.NoError(t, err)
	require.Equal(t, []string{filepath.Join(disk, "node")}, folders)
}
