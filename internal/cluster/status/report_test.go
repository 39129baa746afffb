package status

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/schema/wire"
)

func TestJudge(t *testing.T) {
	config, err := cluster.Init(t.TempDir(), cluster.Options{})
	require.NoError(t, err)
	type statuses = map[string]*wire.NodeStatus
	for want, harm := range map[string]func(statuses){
		"":                                        func(s statuses) { s["gateway-0"].Versions++ },
		"index-1-2: no answer":                    func(s statuses) { s["index-1-2"] = nil },
		"gateway-1: at version revision 4 of 5":   func(s statuses) { s["gateway-1"].Versions-- },
		"versions-1: waits for versions-2":        func(s statuses) { s["versions-1"] = &wire.NodeStatus{Problem: "waits for versions-2"} },
		"the versions store has no majority":      func(s statuses) { s["versions-0"], s["versions-1"] = nil, nil },
		"the permissions store has no leader":     func(s statuses) { s["permissions-0"].Leader = false },
		"permissions-1: still upgrading":          func(s statuses) { s["permissions-1"].Upgrading = true },
		"index-0-0 and index-0-2 differ":          func(s statuses) { s["index-0-2"].Digest++ },
		"index-0-1: still lacks the content of 2": func(s statuses) { s["index-0-1"].MissingContent = 2 },
	} {
		all := statuses{}
		for _, node := range config.Nodes {
			all[node.Name] = &wire.NodeStatus{Ready: true, Leader: node.Replica == 0, Permissions: 7, Versions: 5, Digest: uint64(node.Shard)}
		}
		harm(all)
		var answers []Answer
		for _, node := range config.Nodes {
			answers = append(answers, Answer{Node: node, Status: all[node.Name], Err: errors.New("refused")})
		}
		report := Judge(answers, Revisions{Permissions: 7, Versions: 5})
		require.Equal(t, want == "", report.Healthy(), want)
		require.Contains(t, strings.Join(report.Problems, "\n"), want)
	}
}
