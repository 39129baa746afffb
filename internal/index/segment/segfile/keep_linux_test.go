package segfile

import (
	"bytes"
	"path/filepath"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestAFileIsLockedOnlyWhileThatIsAllowed(t *testing.T) {
	locked := func() uint64 {
		self, err := procfs.Self()
		require.NoError(t, err)
		status, err := self.NewStatus()
		require.NoError(t, err)
		return status.VmLck
	}
	yes, no := func() bool { return true }, func() bool { return false }
	path, array := filepath.Join(t.TempDir(), "kept"), bytes.Repeat([]byte("kept"), 4096) // within any limit on locking
	require.NoError(t, Save(path, "test 1", array))
	f, err := Open(path, "test 1")
	require.NoError(t, err)
	defer f.Close()

	f.Keep(yes, yes)
	require.GreaterOrEqual(t, locked(), uint64(len(array)))
	require.Equal(t, array, f.Array(0))
	f.Keep(no, yes)
	require.Zero(t, locked())
	f.Keep(yes, yes)
	f.Unlock()
	require.Zero(t, locked())
}
