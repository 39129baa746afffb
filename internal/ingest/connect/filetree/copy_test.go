package filetree

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/ingest/source"
	"larkmoor.example/picket/internal/ingest/tree"
)

func TestAnEarlierReleasesStateGivesIdentitiesAndNoBytes(t *testing.T) {
	dir := t.TempDir()
	name := filepath.Join(dir, filesFolder, "a.txt")
	require.NoError(t, os.Mkdir(filepath.Dir(name), 0o700))
	require.NoError(t, os.WriteFile(name, []byte("text"), 0o600))
	info, err := os.Stat(name)
	require.NoError(t, err)
	local := tree.IdentityAt(name)
	if local == "" {
		t.Skip("this file system gives no identities")
	}
	stored := fmt.Sprintf(`{"Format":1,"Records":{"7f":{"Inode":%d,"Stamp":{"Size":4,"Born":255}}},"Import":{"Digest":1}}`, source.StatusOf(info).Inode)
	require.NoError(t, os.WriteFile(filepath.Join(dir, stateFile), []byte(stored), 0o600))

	for range 2 { // the second is after a kill
		c, err := openCopy(dir)
		require.NoError(t, err)
		require.NoError(t, c.tidy(func(string) bool { return true }, nil))
		require.Equal(t, map[string]string{local: "@7f:ff"}, c.state.Former)
		require.Nil(t, c.state.Import)
		require.NoFileExists(t, name)
	}
}
