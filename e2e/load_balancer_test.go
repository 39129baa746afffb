package e2e

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/client"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

// balanceOn passes TCP from a loopback address on to a gateway, as a load balancer that doesn't end TLS would.
func balanceOn(t *testing.T, ip, gatewayURL string) (addr string) {
	listener, err := net.Listen("tcp", ip+":0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			front, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer front.Close()
				back, err := net.Dial("tcp", strings.TrimPrefix(gatewayURL, "https://"))
				if err != nil {
					return
				}
				go func() { _, _ = io.Copy(back, front); _ = back.Close() }()
				_, _ = io.Copy(front, back)
			}()
		}
	}()
	return listener.Addr().String()
}

// getByName asks for a gateway's readiness under a DNS name, which leads to a balancer on loopback.
func getByName(t *testing.T, c *rig.Cluster, gateway int, name string) error {
	trusted, err := os.ReadFile(c.CAFile())
	require.NoError(t, err)
	roots := x509.NewCertPool()
	require.True(t, roots.AppendCertsFromPEM(trusted))
	addr := balanceOn(t, "127.0.0.1", c.URL(gateway))
	transport := &http.Transport{
		TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true,
		DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, network, addr)
		},
	}
	resp, err := (&http.Client{Transport: transport}).Get("https://" + name + "/readyz")
	if err != nil {
		return err
	}
	return resp.Body.Close()
}

func TestClientsVerifyALoadBalancersName(t *testing.T) {
	options := cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1, Balancers: []string{"search.test", "127.0.0.77"}}
	c, s := start(t, rig.Options{Options: options})
	s.texts("ana", s.share("ana", doc("memo", "flood"))...)
	verify := func(names ...string) {
		t.Helper()
		for i := range c.ByRole(cluster.Gateway) {
			through := client.Config{URLs: []string{"https://" + balanceOn(t, "127.0.0.77", c.URL(i))}, RetryFor: rig.Patience}
			require.Equal(t, []string{"flood"}, session{c.Client(through), t}.texts("ana"))
			for _, name := range names {
				require.NoError(t, getByName(t, c, i, name))
			}
			require.ErrorAs(t, getByName(t, c, i, "other.test"), new(x509.HostnameError))
		}
	}
	verify("search.test")

	t.Log("a running cluster gains a name, and bad ones change nothing")
	rotate := []string{"rotate", "certificates", "--dir", c.Dir}
	picketFails(t, "nodes know each other", append(rotate, "--add-load-balancer", "other.test", "--add-load-balancer", "versions-0")...)
	picketFails(t, "is not among", append(rotate, "--remove-load-balancer", "other.test")...)
	mustRun(t, append(rotate, "--add-load-balancer", "new.test")...)
	verify("search.test", "new.test")

	t.Log("the names outlast a rotation, a move and a new gateway")
	mustRun(t, rotate...)
	c.Stop("gateway-1")
	mustRun(t, "move", "--dir", c.Dir, "--name", "gateway-1", "--host", "127.0.0.1")
	c.Reload()
	c.Start("gateway-1")
	adding := inBackground(t, "/", "gateway", "add", "--dir", c.Dir)
	adding.await("gateway-2")
	c.Reload()
	c.Start("gateway-2")
	require.NoError(t, adding.Wait(), adding.output())
	c.WaitReady()
	verify("search.test", "new.test")

	mustRun(t, append(rotate, "--remove-load-balancer", "search.test")...)
	verify("new.test")
	require.ErrorAs(t, getByName(t, c, 0, "search.test"), new(x509.HostnameError))
}

func TestInitTakesALoadBalancersNames(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	picketFails(t, "no scheme or port", "init", "--dir", dir, "--load-balancer", "https://search.test")
	picketFails(t, "not a DNS name", "init", "--dir", dir, "--load-balancer", "")
	mustRun(t, "init", "--dir", dir, "--load-balancer", "search.test", "--load-balancer", "192.0.2.1")
	config, err := cluster.Load(dir)
	require.NoError(t, err)
	require.Equal(t, []string{"search.test", "192.0.2.1"}, config.Balancers)
	require.NotEmpty(t, config.CAFile())
}
