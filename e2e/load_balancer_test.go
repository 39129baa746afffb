package e2e

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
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

// endTLSOn is a load balancer that has the files of its bundle, and passes requests on to a gateway.
func endTLSOn(t *testing.T, ip, bundle, gatewayURL string) (address string) {
	pair, err := tls.LoadX509KeyPair(filepath.Join(bundle, "load-balancer.pem"), filepath.Join(bundle, "load-balancer.key"))
	require.NoError(t, err)
	trusted, err := os.ReadFile(filepath.Join(bundle, "ca.pem"))
	require.NoError(t, err)
	roots := x509.NewCertPool()
	require.True(t, roots.AppendCertsFromPEM(trusted))
	gateway, err := url.Parse(gatewayURL)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(gateway)
	proxy.Transport = &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}
	listener, err := net.Listen("tcp", ip+":0")
	require.NoError(t, err)
	server := &httptest.Server{
		Listener: listener, Config: &http.Server{Handler: proxy}, EnableHTTP2: true, TLS: &tls.Config{Certificates: []tls.Certificate{pair}},
	}
	server.StartTLS()
	t.Cleanup(server.Close)
	return server.URL
}

// Clients check no revocations, so a gateway that had the name would pass for the load balancer after its removal.
func TestOnlyTheLoadBalancerPassesForItsName(t *testing.T) {
	options := cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1, Balancers: []string{"search.test", "127.0.0.77"}}
	c, s := start(t, rig.Options{Options: options})
	s.texts("ana", s.share("ana", doc("memo", "flood"))...)
	verify := func(ip string) {
		t.Helper()
		bundle := t.TempDir()
		mustRun(t, "bundle", "--dir", c.Dir, "--load-balancer", "--out", bundle)
		require.NotContains(t, mustRun(t, "status", "--dir", c.Dir, "--wait", "60s"), "load balancer")
		for i := range c.ByRole(cluster.Gateway) {
			through := client.Config{URLs: []string{endTLSOn(t, ip, bundle, c.URL(i))}, RetryFor: rig.Patience}
			require.Equal(t, []string{"flood"}, session{c.Client(through), t}.texts("ana"))
			for _, name := range []string{"search.test", ip} {
				require.ErrorAs(t, getByName(t, c, i, name), new(x509.HostnameError))
			}
		}
	}
	verify("127.0.0.77")

	t.Log("a running cluster gains a name, and bad ones change nothing")
	rotate := []string{"rotate", "certificates", "--dir", c.Dir}
	picketFails(t, "nodes know each other", append(rotate, "--add-load-balancer", "other.test", "--add-load-balancer", "versions-0")...)
	picketFails(t, "is not among", append(rotate, "--remove-load-balancer", "other.test")...)
	mustRun(t, append(rotate, "--add-load-balancer", "127.0.0.78")...)
	require.Contains(t, mustRun(t, "status", "--dir", c.Dir, "--wait", "60s"), "lacks the name 127.0.0.78")

	t.Log("the names outlast a new CA")
	mustRun(t, append(rotate, "--ca", "begin")...)
	require.Contains(t, mustRun(t, append(rotate, "--ca", "finish")...), "picket bundle --load-balancer")
	require.Contains(t, mustRun(t, "status", "--dir", c.Dir, "--wait", "60s"), "a CA that has been replaced")
	verify("127.0.0.78")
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
