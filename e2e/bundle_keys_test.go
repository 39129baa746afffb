package e2e

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

// filesWith returns the files below some directories that have a text.
func filesWith(t *testing.T, text string, dirs ...string) (found []string) {
	for _, dir := range dirs {
		require.NoError(t, filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
			if data, err := os.ReadFile(path); err == nil && bytes.Contains(data, []byte(text)) { // running nodes remove files
				found = append(found, path)
			}
			return nil
		}))
	}
	return found
}

// The only gateway is lost, and later so is its successor's disk. No host ever has the admin key.
func TestTheLastGatewayIsReplacedAndReturnsFromAnEmptyDisk(t *testing.T) {
	d := deploy(t, map[cluster.Role]string{
		cluster.Permissions: "abc", cluster.Versions: "abc", cluster.Index: "a", cluster.Gateway: "a", cluster.Spare: "a",
	})
	first := adminKeyOf(t, d.Dir)
	mustRun(t, "rotate", "secret", "--dir", d.Dir)
	mustRun(t, "rotate", "admin-key", "--dir", d.Dir)
	tokens := open(t, d.Cluster).share("ana", doc("memo", "flood"))
	secrets, err := d.GatewaySecrets()
	require.NoError(t, err)
	data := filepath.Join(d.Dir, "data")
	rig.Eventually(t, "the permission store's replicas, and no other nodes, have the new secret", func() bool {
		return len(filesWith(t, string(secrets[1]), data)) == 3
	})
	backup := t.TempDir()
	mustRun(t, "backup", "--dir", d.Dir, backup)
	require.Empty(t, filesWith(t, string(secrets[1]), backup))

	d.repairAfter("2s")
	d.Kill("gateway-0")
	rig.Eventually(t, "the spare is the gateway", func() bool {
		d.awaitWhole()
		return d.holderOf("gateway-0") == "spare-0"
	})
	require.Equal(t, []string{"flood"}, open(t, d.Cluster).texts("ana", tokens...))

	d.Stop("spare-0")
	require.NoError(t, os.RemoveAll(filepath.Join(data, "spare-0")))
	d.run("spare-0")
	d.awaitWhole()
	require.Equal(t, []string{"flood"}, open(t, d.Cluster).texts("ana", tokens...))
	for _, key := range []string{first, adminKeyOf(t, d.Dir)} {
		require.Empty(t, filesWith(t, key, d.bundles, data))
	}
}
