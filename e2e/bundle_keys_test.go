package e2e

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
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

// A spare takes a gateway's place, and then loses its disk while the other gateway is down. No host ever has the admin key.
func TestASpareGatewayReturnsFromAnEmptyDiskAlone(t *testing.T) {
	d := deploy(t, map[cluster.Role]string{
		cluster.Permissions: "abc", cluster.Versions: "abc", cluster.Index: "a", cluster.Gateway: "ab", cluster.Spare: "a",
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
	d.repairAfter("never")
	d.Stop("spare-0", "gateway-1")
	require.NoError(t, os.RemoveAll(filepath.Join(data, "spare-0")))
	d.run("spare-0")
	require.Equal(t, []string{"flood"}, open(t, d.Cluster, 0).texts("ana", tokens...))
	for _, key := range []string{first, adminKeyOf(t, d.Dir)} {
		require.Empty(t, filesWith(t, key, d.bundles, data))
	}
}

// requireShowsNewestCertificate checks that a gateway's clients get the certificate that the operator has issued last.
func requireShowsNewestCertificate(t *testing.T, c *rig.Cluster, gateway int) {
	t.Helper()
	path := filepath.Join(c.Dir, "keys", c.ByRole(cluster.Gateway)[gateway].ProcessName(), "api")
	issued, err := tls.LoadX509KeyPair(path+".pem", path+".key")
	require.NoError(t, err)
	roots := x509.NewCertPool()
	roots.AddCert(issued.Leaf)
	conn, err := tls.Dial("tcp", strings.TrimPrefix(c.URL(gateway), "https://"), &tls.Config{RootCAs: roots})
	require.NoError(t, err)
	require.NoError(t, conn.Close())
}
