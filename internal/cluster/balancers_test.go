package cluster

import (
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/schema/wire"
)

func TestBadNamesOfLoadBalancersAreRefusedBeforeAnythingIsWritten(t *testing.T) {
	for says, names := range map[string][]string{
		"not a DNS name": {"", ".", "https://lb.example.com", "lb.example.com:443", "a b", "a..b", "-a.com", "10.0.0.256",
			"10.0.0.0/8", "[::1]", "bücher.example", strings.Repeat("a", 64) + ".com", strings.Repeat("a.", 127) + "com"},
		"wildcard":              {"*", "*.example.com"},
		"nodes know each other": {"admin", "permissions-0", "Versions-7.", "gateway-12", "index-3-0"},
		"a client can verify":   {"0.0.0.0", "::", "fe80::1%eth0", "224.0.0.1"},
	} {
		for _, name := range names {
			dir := filepath.Join(t.TempDir(), "new")
			_, err := Init(dir, Options{Balancers: []string{"good.example.com", name}})
			require.ErrorContains(t, err, says, name)
			require.NoDirExists(t, dir)
		}
	}
	var many []string
	for i := range maxBalancers + 1 {
		many = append(many, fmt.Sprint("lb", i))
	}
	_, err := Init(t.TempDir(), Options{Balancers: many})
	require.ErrorContains(t, err, "32 names")

	plain, err := Init(t.TempDir(), Options{})
	require.NoError(t, err)
	require.ErrorContains(t, plain.ChangeBalancers([]string{"lb.example.com"}, nil), "plain HTTP")
	require.Empty(t, plain.Balancers)
}

func TestOnlyTheLoadBalancersCertificateHasItsNames(t *testing.T) {
	config, err := Init(t.TempDir(), Options{Balancers: []string{"LB.example.com.", "lb.example.com", "2001:DB8::1", "::ffff:192.0.2.1"}})
	require.NoError(t, err)
	require.Equal(t, []string{"lb.example.com", "2001:db8::1", "192.0.2.1"}, config.Balancers)
	_, err = config.Move("gateway-1", loopback)
	require.NoError(t, err)
	_, err = config.Add(NewNode(Gateway, 0, 2, loopback), NewNode(Index, 2, 0, loopback))
	require.NoError(t, err)
	config, err = Load(config.Dir)
	require.NoError(t, err)
	require.Len(t, config.Balancers, 3)

	for _, name := range append(Names(config.Nodes), Admin) {
		own, err := config.loadPair(config.keyPath(name, nodePair))
		require.NoError(t, err)
		require.Equal(t, config.Balancers, config.balancersNotIn(own.Leaf), name)
		series, err := os.ReadFile(config.keyPath(name, apiPair+keyExtension))
		require.Equal(t, strings.HasPrefix(name, "gateway"), err == nil, name)
		for _, cert := range parseCertificates(series) {
			require.Equal(t, config.Balancers, config.balancersNotIn(cert), name)
		}
	}

	t.Log("the operator is warned until the load balancer has a certificate for each name")
	keyring, err := OpenKeyring(Fixed(config), Admin)
	require.NoError(t, err)
	require.Contains(t, keyring.DescribeOperator().Warnings[0], "has no certificate")
	require.NoError(t, config.BundleBalancer(t.TempDir()))
	require.Empty(t, keyring.DescribeOperator().Warnings)
	require.Error(t, config.balancerCertificate().VerifyHostname("localhost"))
	require.NoError(t, config.ChangeBalancers([]string{"new.example.com"}, []string{"192.0.2.1"}))
	require.Contains(t, keyring.DescribeOperator().Warnings[0], "name new.example.com:")

	t.Log("no node admits an API's certificate, whatever names it has")
	ca, err := config.Authority()
	require.NoError(t, err)
	pair, err := ca.issueAPI("versions-0")
	require.NoError(t, err)
	require.Error(t, keyring.Admit(transport.IdentityOf(parseCertificates(pair)[0])))

	t.Log("a name that is written into the file is checked too")
	path := filepath.Join(config.Dir, configFile)
	file, err := os.ReadFile(path)
	require.NoError(t, err)
	_, err = parse(config.Dir, []byte(strings.Replace(string(file), "lb.example.com", "versions-0", 1)))
	require.ErrorContains(t, err, "nodes know each other")
}

// Release 0.3.1 put the names in the gateways' certificates, and clients were passed through.
func TestGatewaysLoseTheLoadBalancersNameOnlyOnceItHasACertificate(t *testing.T) {
	config := mustInit(t, Options{Balancers: []string{"lb.example.com"}})
	ca, err := config.Authority()
	require.NoError(t, err)
	gateway := config.ByRole(Gateway)[0]
	old, err := ca.issueAPI(loopback, "lb.example.com")
	require.NoError(t, err)
	require.NoError(t, config.writePair(config.keyPath(gateway.Name, apiPair), old))
	warnings := func() []string {
		var status wire.NodeStatus
		config.describeAPI(gateway, []*x509.Certificate{ca.cert}, &status)
		return status.Warnings
	}
	require.Contains(t, warnings()[0], "passes for the load balancer")
	_, err = config.Issue(ca, gateway, config.NextGeneration())
	require.ErrorContains(t, err, "picket bundle --load-balancer")

	require.NoError(t, config.BundleBalancer(t.TempDir()))
	_, err = config.Issue(ca, gateway, config.NextGeneration())
	require.NoError(t, err)
	require.Empty(t, warnings())
}
