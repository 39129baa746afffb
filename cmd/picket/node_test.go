package main

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
)

// A host's name is looked up before listening, and a stop interrupts that.
func TestANodeThatIsStoppedAsItStartsEndsWell(t *testing.T) {
	options := cluster.Options{Hosts: cluster.Hosts{}}
	for _, role := range cluster.Roles {
		options.Hosts[role] = []string{"localhost"}
	}
	var err error
	options.BasePort, err = cluster.FreeBasePort(cluster.Options{}.Ports())
	require.NoError(t, err)
	config, err := cluster.Init(t.TempDir(), options)
	require.NoError(t, err)
	stopped, stop := context.WithCancel(t.Context())
	stop()
	for _, node := range config.Nodes {
		root := rootCommand()
		root.SetArgs([]string{"node", "--dir", config.Dir, "--name", node.Name})
		require.NoError(t, root.ExecuteContext(stopped), node.Name)
	}
}
