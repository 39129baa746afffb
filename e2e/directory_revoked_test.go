package e2e

import (
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

func TestAKeyThatIsRevokedBeforeItsSCIMBodyArrivesWritesNothing(t *testing.T) {
	c, admin := start(t, smallClusterWith(cluster.Embedding{}))
	p := provisioner{admin, c.URL(0) + "/scim/v2", createKey(t, c, "--scope=permissions", "directory")}
	admin.put(doc("claim", "the file"))
	admin.permit("doc:claim viewer group:claims")
	members := listOf(p.user("ana"))

	body, rest := io.Pipe()
	req, err := http.NewRequestWithContext(p.ctx(), http.MethodPost, p.base+"/Groups", body)
	require.NoError(t, err)
	req.Header = http.Header{"Authorization": {"Bearer " + p.key}, "Expect": {"100-continue"}}
	status := make(chan int, 1)
	go func() {
		defer close(status)
		if resp, err := (&http.Transport{ExpectContinueTimeout: rig.Patience, DisableKeepAlives: true}).RoundTrip(req); err == nil {
			defer resp.Body.Close()
			status <- resp.StatusCode
		}
	}()
	require.NoError(t, errorOf(io.WriteString(rest, "{")), "the gateway has admitted the key, and asks for the body")
	mustRun(t, "key", "revoke", "--dir", c.Dir, "directory")
	require.NoError(t, errorOf(io.WriteString(rest, `"displayName": "claims", "members": `+members+"}")))
	require.NoError(t, rest.Close())
	require.Equal(t, http.StatusUnauthorized, <-status)
	require.Nil(t, admin.get("ana", "claim"))
}
