package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/lab/rig"
)

func TestTheHistoryShowsWhoImportedARootByPath(t *testing.T) {
	c, _ := start(t, rig.Options{Options: releaseShape})
	share := filepath.Join(t.TempDir(), "share")
	require.NoError(t, os.Mkdir(share, 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(share, "memo.md"), []byte("The cellar is dry again."), 0o600))
	mustRun(t, "import", "--dir", c.Dir, "--folders", share)
	require.NotContains(t, mustRun(t, "audit", "changes", "--dir", c.Dir), "by path")

	mustRun(t, "import", "--dir", c.Dir, "--folders", "--by-path", share)
	mustRun(t, "import", "--dir", c.Dir, "--folders", "--by-path=false", share)
	for _, name := range [][]string{nil, {"folder:share"}} {
		history := mustRun(t, append([]string{"audit", "changes", "--dir", c.Dir}, name...)...)
		require.Regexp(t, `(?s)admin +by path +folder:share .*admin +by text +folder:share `, history)
	}
}
