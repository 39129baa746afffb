package space

import (
	"io/fs"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheNamedFileSystemIsRoomy(t *testing.T) {
	dir := t.TempDir()
	for named, want := range map[string]bool{"": true, dir: true, filepath.Join(dir, "absent"): false, "/dev/null": false} {
		t.Setenv(RoomyVariable, named)
		usage, err := Of(dir)
		require.NoError(t, err)
		require.Equal(t, want, usage == roomy, named)
	}
	_, err := Of(filepath.Join(dir, "absent"))
	require.ErrorIs(t, err, fs.ErrNotExist)
}
