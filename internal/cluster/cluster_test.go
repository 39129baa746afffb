package cluster

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func mustInit(t *testing.T, options Options) *Config {
	t.Helper()
	config, err := Init(t.TempDir(), options)
	require.NoError(t, err)
	return config
}

func hostsFrom(t *testing.T, text string) (Hosts, error) {
	path := filepath.Join(t.TempDir(), "hosts")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	hosts, _, err := ReadHosts(path)
	return hosts, err
}

func requireDistinctPorts(t *testing.T, nodes []Node, want int) {
	t.Helper()
	ports := map[int]bool{}
	for _, node := range nodes {
		for _, port := range node.ports() {
			ports[port] = true
		}
	}
	require.Len(t, ports, want)
}

func TestACopiedDirectoryIsTheSameCluster(t *testing.T) {
	made := mustInit(t, Options{Settings: Settings{StagingEpoch: time.Second}})
	requireDistinctPorts(t, made.Nodes, Options{}.Ports())
	loaded, err := Load(made.Dir)
	require.NoError(t, err)
	require.Equal(t, made, loaded)

	elsewhere := t.TempDir()
	require.NoError(t, os.CopyFS(elsewhere, os.DirFS(made.Dir)))
	copied, err := Load(elsewhere)
	require.NoError(t, err)
	require.Equal(t, filepath.Join(elsewhere, "data", "permissions-0"), copied.Nodes[0].DataDir)
}

func TestInitLeavesALostClustersKeysAlone(t *testing.T) {
	config := mustInit(t, Options{})
	key, err := config.AdminKey()
	require.NoError(t, err)
	require.NoError(t, os.Remove(filepath.Join(config.Dir, configFile)))
	_, err = Init(config.Dir, Options{})
	require.ErrorContains(t, err, "already holds a cluster")
	after, err := config.AdminKey()
	require.NoError(t, err)
	require.Equal(t, key, after)
}

func TestHosts(t *testing.T) {
	hosts, err := hostsFrom(t, "\ufeff# stores\r\npermissions a\r\nversions a # shared\n\ngateway b\ngateway fd00::1\n"+strings.Repeat("index b\nindex c\n", 2))
	require.NoError(t, err)
	_, err = Init(t.TempDir(), Options{Hosts: hosts, Replicas: 3})
	require.ErrorContains(t, err, "--replicas")
	for _, options := range []Options{{Hosts: hosts, Replicas: 2}, {Hosts: hosts, Shards: 2}} {
		config := mustInit(t, options)
		var addrs []string
		for _, node := range config.Nodes {
			addrs = append(addrs, strings.TrimSpace(node.Name+" "+node.Addr+" "+node.URL))
		}
		require.Equal(t, []string{
			"permissions-0 a:7400", "versions-0 a:7401", "index-0-0 b:7401", "index-0-1 c:7400", "index-1-0 b:7402", "index-1-1 c:7401",
			"gateway-0 b:7403 https://b:7400", "gateway-1 [fd00::1]:7401 https://[fd00::1]:7400",
		}, addrs)
		api, err := config.GatewayTLS("gateway-1")
		require.NoError(t, err)
		served, err := api.GetCertificate(nil)
		require.NoError(t, err)
		require.NoError(t, served.Leaf.VerifyHostname("fd00::1"))
		require.Equal(t, ":7400", config.ByRole(Gateway)[0].APIListenAddr())
	}
	for text, want := range map[string]string{"gateway a\nindx b": ":2: want ROLE HOST", "gateway a:80": ":1:", "gateway a": "no permissions line"} {
		_, err := hostsFrom(t, text)
		require.ErrorContains(t, err, want)
	}
}

func TestBadConfigurationsAreRefused(t *testing.T) {
	config := mustInit(t, Options{})
	good, err := config.Encode()
	require.NoError(t, err)
	for _, edit := range [][3]string{
		{`"format": 6`, `"format": 7, "new": 1`, "format 7"},
		{`"history_keep"`, `"history_kept"`, "history_kept"},
		{`"1m0s"`, `"-1m"`, "positive"},
		{`http://127.0.0.1:7400`, `http://gateway.test:7400`, "must be https"},
		{`data/versions-1`, `data/versions-0`, "data_dir"},
		{`"name": "index-0-0"`, `"name": "../index"`, "index-0-0"},
	} {
		_, err := parse(config.Dir, []byte(strings.Replace(string(good), edit[0], edit[1], 1)))
		require.ErrorContains(t, err, edit[2])
	}
}

func TestABundleHasOnlyItsOwnKeys(t *testing.T) {
	config := mustInit(t, Options{TLS: true})
	for name, want := range map[string][]string{
		"index-0-0": {"ca.pem", "index-0-0/node.key", "index-0-0/node.pem"},
		"gateway-1": {"admin.sha256", "ca.pem", "gateway-1/api.key", "gateway-1/api.pem", "gateway-1/node.key", "gateway-1/node.pem", "gateway.secret"},
	} {
		node, _ := config.Node(name)
		out := t.TempDir()
		require.NoError(t, config.Bundle(out, []Node{node}, false))
		require.ElementsMatch(t, want, privateFiles(t, out))
	}
	require.Contains(t, privateFiles(t, config.Dir), "ca.key")
}

// privateFiles lists a directory's keys, which only their owner may read.
func privateFiles(t *testing.T, dir string) (files []string) {
	require.NoError(t, fs.WalkDir(os.DirFS(filepath.Join(dir, keysDir)), ".", func(path string, entry fs.DirEntry, err error) error {
		require.NoError(t, err)
		info, err := entry.Info()
		require.NoError(t, err)
		require.Zero(t, info.Mode().Perm()&0o077, path)
		if !entry.IsDir() {
			files = append(files, path)
		}
		return nil
	}))
	return files
}

func TestAddedNodesReachAWatcher(t *testing.T) {
	config := mustInit(t, Options{})
	live, err := Watch(t.Context(), config.Dir)
	require.NoError(t, err)
	_, err = config.Add(NewNode(Index, 1, 0, loopback))
	require.ErrorContains(t, err, "another node has its name")
	_, err = config.Add(NewNode(Index, 2, 0, loopback))
	require.NoError(t, err)
	require.Eventually(t, func() bool { return len(live.Config().Shards()) == 3 }, time.Minute, 10*time.Millisecond)
	requireDistinctPorts(t, live.Config().Nodes, Options{}.Ports()+2)
	_, err = live.Config().NodeTLS("index-2-0")
	require.NoError(t, err)
}

func TestFreePortsAreGivenOnce(t *testing.T) {
	given := map[int]bool{}
	for range 20 {
		base, err := FreeBasePort(40)
		require.NoError(t, err)
		for port := base; port < base+40; port++ {
			require.False(t, given[port])
			given[port] = true
		}
	}
}

func TestARetiredNodesPortsAreNotGivenOutAgain(t *testing.T) {
	config, err := Init(t.TempDir(), Options{})
	require.NoError(t, err)
	retired := config.Shard(1)
	require.NoError(t, config.Retire(retired...))
	config, err = Load(config.Dir)
	require.NoError(t, err)
	moved, err := config.Move("index-0-0", loopback)
	require.NoError(t, err)
	for _, node := range retired {
		require.Greater(t, slices.Min(moved.ports()), slices.Max(node.ports()))
	}
}
