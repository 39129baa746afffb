package backup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestACatchUpRemovesTheScratchOfAKilledOneButNotOfARunningOne(t *testing.T) {
	parent := t.TempDir()
	running, end, err := makeScratch(parent)
	require.NoError(t, err)
	defer end()
	killed := filepath.Join(parent, scratchPrefix+"killed") // the same files, and no lock on them
	require.NoError(t, os.CopyFS(killed, os.DirFS(running)))

	next, remove, err := makeScratch(parent)
	require.NoError(t, err)
	remove()
	require.NoDirExists(t, killed)
	require.NoDirExists(t, next)
	require.DirExists(t, running)
}
