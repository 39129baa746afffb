package segfile

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// A patch's sync fails, and the system drops its pages. Its caller has nothing more to ask for, since it saw the change made.
func TestTheChangesOfAFailedPatchAreWrittenByTheNext(t *testing.T) {
	path, _ := saved(t)
	old, err := os.ReadFile(path)
	require.NoError(t, err)
	f, err := Open(path, "test 1")
	require.NoError(t, err)
	defer f.Close()
	usual := syncFile
	syncFile = func(*os.File) error { return unix.EIO }
	err = Patch(path, f, []Change{{1, 0, []byte("-----")}})
	syncFile = usual
	require.ErrorIs(t, err, unix.EIO)
	require.NoError(t, os.WriteFile(path, old, 0o600))

	require.NoError(t, Patch(path, f, nil))
	after, err := Open(path, "test 1")
	require.NoError(t, err)
	defer after.Close()
	require.Equal(t, "-----", string(after.Array(1)))
}
