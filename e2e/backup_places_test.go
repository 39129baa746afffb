package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
)

func TestABackupTakesADirectoryThatAKillLeftOrWhoseNameIsLatin1(t *testing.T) {
	t.Parallel()
	c, s := startSite(t, smallClusterWith(cluster.Embedding{}))
	s.share("ana", doc("memo", "Quill has been ill."))
	dir := filepath.Join(t.TempDir(), "M\xe4rz")
	require.NoError(t, os.MkdirAll(filepath.Join(dir, "unfinished"), 0o700))
	mustRun(t, "backup", "--dir", c.Dir, dir)
	require.Contains(t, mustRun(t, "purge", "--dir", c.Dir, "memo"), "M\uFFFDrz")
}
