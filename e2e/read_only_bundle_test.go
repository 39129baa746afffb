package e2e

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

// changeTimes shows any write under a directory, even of a file that was removed again. Permissions would not
// stop a test that runs as root.
func changeTimes(t *testing.T, dir string) map[string]time.Time {
	times := map[string]time.Time{}
	require.NoError(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		info, err := entry.Info()
		if err == nil {
			times[path] = info.ModTime()
		}
		return err
	}))
	return times
}

func TestNodesRunAndRotateWithoutWritingToTheirBundles(t *testing.T) {
	data := t.TempDir() // it must outlast the nodes
	c, s := start(t, rig.Options{Options: cluster.Options{Shards: 1, Replicas: 2, TLS: true}})
	s.texts("ana", s.share("ana", doc("memo", "flood"))...)
	c.Kill(c.All()...)
	bundles := t.TempDir()
	bundle := func(name string) string { return filepath.Join(bundles, name) }
	run := func(names ...string) {
		for _, name := range names {
			c.StartWith(name, "--dir", bundle(name), "--data", data)
		}
		c.WaitReady()
	}
	for _, node := range c.Nodes {
		mustRun(t, "bundle", "--dir", c.Dir, "--name", node.Name, "--out", bundle(node.Name))
		require.NoError(t, os.Rename(node.DataDir, filepath.Join(data, node.Name)))
	}
	untouched := changeTimes(t, bundles)
	run(c.All()...)

	rotate := []string{"rotate", "certificates", "--dir", c.Dir}
	mustRun(t, append(rotate, "--ca", "begin")...)
	mustRun(t, append(rotate, "--ca", "finish")...)
	mustRun(t, rotate...)
	mustRun(t, "rotate", "secret", "--dir", c.Dir)
	mustRun(t, "rotate", "admin-key", "--dir", c.Dir)
	s = open(t, c)
	s.texts("ana", s.share("ana", doc("note", "hail"))...)
	serves := func() {
		t.Helper()
		for i := range c.ByRole(cluster.Gateway) {
			require.Equal(t, []string{"flood", "hail"}, open(t, c, i).texts("ana"))
			requireShowsNewestCertificate(t, c, i)
		}
	}
	serves()

	t.Log("the new keys outlast a crash")
	c.Kill(c.All()...)
	run(c.All()...)
	serves()
	require.Equal(t, untouched, changeTimes(t, bundles))
	require.NoFileExists(t, filepath.Join(data, "index-0-0", "keys", "gateway.secret"))

	t.Log("a new bundle wins over the keys on an old disk, and serves an empty one")
	old, empty := "versions-1", "gateway-1"
	c.Stop(old, empty)
	oldKeys := filepath.Join(t.TempDir(), "keys")
	require.NoError(t, os.CopyFS(oldKeys, os.DirFS(filepath.Join(data, old, "keys"))))
	run(old, empty)
	mustRun(t, rotate...)
	c.Stop(old, empty)
	require.NoError(t, os.RemoveAll(filepath.Join(data, old, "keys")))
	require.NoError(t, os.Rename(oldKeys, filepath.Join(data, old, "keys")))
	require.NoError(t, os.RemoveAll(filepath.Join(data, empty)))
	picketFails(t, "was revoked", "node", "--dir", bundle(old), "--data", data, "--name", old)
	for _, name := range []string{old, empty} {
		require.NoError(t, os.RemoveAll(bundle(name)))
		mustRun(t, "bundle", "--dir", c.Dir, "--name", name, "--out", bundle(name))
	}
	run(old, empty)
	serves()

	t.Log("a damaged key is named, and the bundle's older one is not used in silence")
	c.Stop("index-0-0")
	damaged := filepath.Join(data, "index-0-0", "keys", "ca.pem")
	require.NoError(t, os.WriteFile(damaged, []byte("{"), 0o600))
	picketFails(t, damaged+" is damaged", "node", "--dir", bundle("index-0-0"), "--data", data, "--name", "index-0-0")
	picketFails(t, "--data is empty", "node", "--dir", bundle("index-0-0"), "--data", "", "--name", "index-0-0")
}
