package e2e

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

func TestADirectorysRequestOfManyStepsEnds(t *testing.T) {
	c, s := start(t, rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1, Gateways: 1}})
	key := strings.TrimSpace(picket(t, "key", "create", "--dir", c.Dir, "--scope", "permissions,lift", "directory"))
	p := provisioner{s, c.URL(0) + "/scim/v2", key}
	ids := []string{p.user("ana")}
	for i := range 60_000 { // they name nobody, take steps all the same, and sort first
		ids = append(ids, fmt.Sprint("-", i))
	}
	group := "/Groups/" + p.group("claims")
	require.Len(t, p.call(200, "PUT", group, `{"displayName": "claims", "members": %s}`, listOf(ids...)).Members, 1)
}

// heldUp sends a PATCH whose body comes only after the gateway has waited long for it, and something else has happened.
func (p provisioner) heldUp(path, operation string, meanwhile func()) (status int) {
	body, sender := io.Pipe()
	arrived, answered := make(chan struct{}), make(chan int, 1)
	ctx := httptrace.WithClientTrace(p.ctx(), &httptrace.ClientTrace{Got100Continue: func() { close(arrived) }})
	req, err := http.NewRequestWithContext(ctx, http.MethodPatch, p.base+path, body)
	require.NoError(p.t, err)
	req.Header = http.Header{"Authorization": {"Bearer " + p.key}, "Content-Type": {"application/scim+json"}, "Expect": {"100-continue"}}
	go func() {
		defer close(answered)
		if resp, err := http.DefaultClient.Do(req); err == nil {
			defer resp.Body.Close()
			answered <- resp.StatusCode
		}
	}()
	select {
	case <-arrived:
	case status := <-answered:
		require.FailNow(p.t, "the gateway did not wait for the body", "status %d", status)
	}
	time.Sleep(time.Second) // any longer will do
	meanwhile()
	_, err = io.WriteString(sender, `{"Operations": [`+operation+`]}`)
	require.NoError(p.t, err)
	require.NoError(p.t, sender.Close())
	return <-answered
}

func TestADirectorysLateAdditionYieldsToAFeedsRevocation(t *testing.T) {
	c, s := start(t, rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1, Gateways: 1}})
	key := strings.TrimSpace(picket(t, "key", "create", "--dir", c.Dir, "--scope", "permissions,lift", "directory"))
	p := provisioner{s, c.URL(0) + "/scim/v2", key}
	ben, group := p.user("ben"), "/Groups/"+p.group("claims")
	s.put(doc("claim", "secret"))
	s.permit("doc:claim viewer group:claims")
	feed := func(line string) {
		req := changes(line)
		req.Source = "hr"
		_, err := s.WritePermissions(s.ctx(), req)
		require.NoError(t, err)
	}

	feed("group:claims member user:ben")
	status := p.heldUp(group, `{"op": "add", "path": "members", "value": `+listOf(ben)+`}`, func() { feed("-group:claims member user:ben") })
	require.Equal(t, http.StatusServiceUnavailable, status)
	require.Empty(t, p.reads("ben", "claim"))
}

// On a busy machine either may be refused for having been held up.
func TestADeactivationTakesTurnsWithEditsOfItsUser(t *testing.T) {
	c, s := start(t, smallClusterWith(cluster.Embedding{}))
	key := strings.TrimSpace(picket(t, "key", "create", "--dir", c.Dir, "--scope", "permissions", "directory"))
	p := provisioner{s, c.URL(0) + "/scim/v2", key}
	for i := range 20 {
		path := "/Users/" + p.user(fmt.Sprint("leaver", i))
		var together errgroup.Group
		for _, value := range []string{`{"title": "Former adjuster"}`, `{"active": false}`} {
			together.Go(func() error {
				status, answer, err := p.try("PATCH", path, `{"Operations": [{"op": "replace", "value": `+value+`}]}`)
				if err == nil && status != http.StatusOK && !strings.Contains(answer.Detail, "held up") && !strings.Contains(answer.Detail, "stalled") {
					err = fmt.Errorf("%s got %d: %s", value, status, answer.Detail)
				}
				return err
			})
		}
		require.NoError(t, together.Wait())
	}
}
