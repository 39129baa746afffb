package e2e

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/base/header"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

func checkHealth(t *testing.T, c *rig.Cluster, gateway int) (status int, headers http.Header) {
	req, err := http.NewRequestWithContext(t.Context(), http.MethodGet, c.URL(gateway)+"/readyz", nil)
	require.NoError(t, err)
	resp, err := http.DefaultClient.Do(req)
	require.NoError(t, err)
	defer resp.Body.Close()
	return resp.StatusCode, resp.Header
}

func passesHealthCheck(t *testing.T, c *rig.Cluster, gateway int) bool {
	status, _ := checkHealth(t, c, gateway)
	return status == http.StatusOK
}

// isPartial searches without require_complete.
func (s session) isPartial() bool {
	found, err := s.Search(s.ctx(), everything("ana"))
	require.NoError(s.t, err)
	return found.GetPartial()
}

func TestAGatewayThatCantReachAShardStepsAsideWhileAnotherCan(t *testing.T) {
	c, s := start(t, rig.Options{Options: cluster.Options{Shards: 2, Replicas: 1}, Links: true})
	s.texts("ana", s.permit(each(40, "doc:d%d viewer user:ana")...), s.put(scattered(1, each(40, "d%d"))...))
	c.WaitReady()

	c.Cut([]string{"gateway-0"}, c.Replicas(0))
	rig.Eventually(t, "gateway-0 steps aside", func() bool {
		return strings.Contains(c.Status("gateway-0").GetProblem(), "stepped aside")
	})
	require.False(t, passesHealthCheck(t, c, 0))
	out, err := rig.Run(t, "status", "--dir", c.Dir)
	require.Error(t, err, out)
	require.True(t, open(t, c, 0).isPartial(), "it still answers whoever asks")
	_, headers := checkHealth(t, c, 0)
	require.NotEmpty(t, headers.Get(header.Avoid))
	both, whole := open(t, c, 0, 1), 0
	rig.Eventually(t, "a client keeps to the other", func() bool {
		if whole++; both.isPartial() {
			whole = 0
		}
		return whole == 50
	})

	c.Cut([]string{"gateway-1"}, c.Replicas(0))
	for i, name := range c.Role(cluster.Gateway) {
		rig.Eventually(t, name+" stays, and says what it lacks", func() bool {
			return passesHealthCheck(t, c, i) && strings.Contains(strings.Join(c.Status(name).GetFaults(), "\n"), "no replica of shard 0")
		})
		require.True(t, open(t, c, i).isPartial())
	}

	c.Heal()
	c.WaitReady()
	require.Len(t, open(t, c, 0).texts("ana"), 40)
}

func TestStatusShowsAGatewayThatRelaysItsWrites(t *testing.T) {
	c, _ := start(t, rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1}, Links: true})
	s := open(t, c, 0)
	relays := func() bool {
		s.permit("doc:d viewer user:ana")
		return strings.Contains(strings.Join(c.Status("gateway-0").GetWarnings(), "\n"), "only through its followers")
	}
	var cutFrom string
	rig.Eventually(t, "the warning comes", func() bool {
		if leader, _ := c.Leader(cluster.Permissions); leader != cutFrom { // a busy machine may have an election
			c.Heal()
			c.Cut([]string{"gateway-0"}, []string{leader})
			cutFrom = leader
		}
		return relays()
	})
	c.Heal()
	rig.Eventually(t, "the warning goes", func() bool { return !relays() })
}
