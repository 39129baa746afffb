package kubernetes

import (
	"encoding/json"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
)

func newCluster(t *testing.T, edit func(cluster.Hosts)) *cluster.Config {
	hosts := cluster.Hosts{}
	for _, role := range cluster.Roles {
		hosts[role] = []string{string(role) + "-0.picket.search.svc"}
	}
	edit(hosts)
	config, err := cluster.Init(t.TempDir(), cluster.Options{Hosts: hosts, Replicas: 1, AcceptRisk: true})
	require.NoError(t, err)
	return config
}

func TestASecretWithItsItemsIsTheNodesBundle(t *testing.T) {
	config := newCluster(t, func(hosts cluster.Hosts) {
		hosts[cluster.Index] = append(hosts[cluster.Index], "more-0.picket.search.svc.cluster.local")
	})
	values, err := Values(config)
	require.NoError(t, err)
	secrets, err := Secrets(config)
	require.NoError(t, err)
	var list struct {
		Items []struct {
			Metadata struct{ Name, Namespace string }
			Data     map[string][]byte
		}
	}
	text, err := json.Marshal(secrets)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, &list))
	require.Len(t, list.Items, len(config.Nodes))

	var groups []string
	for i, pod := range values["cluster"].Pods {
		secret, dir := list.Items[i], t.TempDir()
		require.Equal(t, "search/"+pod.Secret, secret.Metadata.Namespace+"/"+secret.Metadata.Name)
		require.NoError(t, config.Bundle(dir, config.Nodes[i:i+1], false))
		bundled, mounted := map[string][]byte{}, map[string][]byte{}
		require.NoError(t, fs.WalkDir(os.DirFS(dir), ".", func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				bundled[path], err = os.ReadFile(filepath.Join(dir, path))
			}
			return err
		}))
		for _, item := range pod.Items {
			mounted[item.Path] = secret.Data[item.Key]
		}
		require.Equal(t, bundled, mounted)
		require.Len(t, secret.Data, len(bundled))
		groups = append(groups, pod.Group)
	}
	require.Equal(t, []string{"permissions", "versions", "shard-0", "shard-1", "gateway"}, groups)

	text, err = json.Marshal(values)
	require.NoError(t, err)
	require.NotContains(t, string(text), "PRIVATE KEY")
}

func TestWhatTheChartCouldNotRunIsRefused(t *testing.T) {
	for _, test := range []struct {
		role          cluster.Role
		host, refusal string
	}{
		{cluster.Gateway, "gw.example.com", "must be a pod's name"},
		{cluster.Gateway, "gw-1.picket.search.svc", "must be a pod's name"},
		{cluster.Gateway, "Gw-0.picket.search.svc", "must be a pod's name"},
		{cluster.Gateway, strings.Repeat("g", 53) + "-0.picket.search.svc", "must be a pod's name"},
		{cluster.Gateway, "gw-0.picket.other.svc", "namespace of the others"},
		{cluster.Gateway, "gw-0.other.search.svc", "namespace of the others"},
		{cluster.Gateway, "index-0.picket.search.svc.cluster.local", "runs index-0-0 already"},
		{cluster.Spare, "spare-0.picket.search.svc", "no spares"},
	} {
		config := newCluster(t, func(hosts cluster.Hosts) { hosts[test.role] = []string{test.host} })
		_, err := Secrets(config)
		require.ErrorContains(t, err, test.refusal, test.host)
		_, err = Values(config)
		require.ErrorContains(t, err, test.refusal, test.host)
	}
}
