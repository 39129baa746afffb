package cluster

import (
	"context"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/schema/wire"
)

func mustOpen(t testing.TB, config *Config, name string) *Keyring {
	keyring, err := OpenKeyring(Fixed(config), name)
	require.NoError(t, err)
	return keyring
}

func identity(t testing.TB, config *Config, name string) transport.Identity {
	return transport.IdentityOf(mustOpen(t, config, name).keys.Load().pair.Leaf)
}

func TestNoneOfManyMovesAtOnceIsLost(t *testing.T) {
	config := mustInit(t, Options{})
	var moves errgroup.Group
	for _, node := range config.Nodes {
		moves.Go(func() error {
			return Edit(t.Context(), config.Dir, io.Discard, func(latest *Config) error {
				_, err := latest.Move(node.Name, "127.0.0.2")
				return err
			})
		})
	}
	require.NoError(t, moves.Wait())
	moved, err := Load(config.Dir)
	require.NoError(t, err)
	require.Len(t, moved.OnHost("127.0.0.2"), len(config.Nodes))
	requireDistinctPorts(t, moved.Nodes, Options{}.Ports())
}

func TestADataDirectoryHasOneProcess(t *testing.T) {
	node := Node{Name: "index-0-0", DataDir: t.TempDir()}
	lock, err := LockData(t.Context(), node)
	require.NoError(t, err)
	defer lock.Close()
	brief, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, err = LockData(brief, node)
	require.Error(t, err)

	require.False(t, lock.Lost())
	require.NoError(t, os.RemoveAll(node.DataDir))
	require.True(t, lock.Lost())
	require.NoError(t, os.Mkdir(node.DataDir, 0o700))
	second, err := LockData(t.Context(), node)
	require.NoError(t, err)
	defer second.Close()
	require.True(t, lock.Lost())
}

func TestNumbersAndNamesAreNeverUsedAgain(t *testing.T) {
	config := mustInit(t, Options{})
	require.NoError(t, config.Retire(config.Shard(1)...))
	require.Equal(t, 2, config.NextShard())
	_, err := config.Add(NewNode(Index, 1, 0, loopback))
	require.ErrorContains(t, err, "never used again")

	require.NoError(t, os.MkdirAll(filepath.Join(config.Dir, dataDir, "index-11-0"), 0o700))
	require.Equal(t, 12, config.NextShard(), "the first release left only the data of a shard that it retired")
}

func TestRevocationsOutlastAnOldConfigurationAndARestart(t *testing.T) {
	config := mustInit(t, Options{})
	stale, data := config.Clone(), t.TempDir()
	replaced, retired := identity(t, config, "gateway-0"), identity(t, config, "index-1-0")
	_, err := config.Move("gateway-0", loopback)
	require.NoError(t, err)
	require.NoError(t, config.Retire(config.Shard(1)...))

	keyring := mustOpen(t, stale, "versions-0")
	require.NoError(t, keyring.RememberIn(data))
	require.NoError(t, keyring.Admit(replaced))
	require.NoError(t, keyring.Learn(config.Revocations()))

	other := mustInit(t, Options{})
	require.NoError(t, other.Retire(other.Shard(0)...))
	require.NoError(t, keyring.Learn(other.Revocations()))

	restarted := mustOpen(t, stale, "versions-0")
	require.NoError(t, restarted.RememberIn(data))
	for _, keyring := range []*Keyring{keyring, restarted} {
		require.ErrorContains(t, keyring.Admit(replaced), "revoked")
		require.ErrorContains(t, keyring.Admit(retired), "retired")
		require.NoError(t, keyring.Admit(identity(t, config, "gateway-0")))
		require.NoError(t, keyring.Admit(identity(t, config, "index-0-0")), "another cluster's CA revoked it")
	}

	require.NoError(t, os.WriteFile(filepath.Join(data, revokedFile), []byte(`{"format": 3}`), 0o600))
	require.ErrorContains(t, mustOpen(t, stale, "versions-0").RememberIn(data), "newer release")
}

// The first release wrote no generations, no revocations, and key files without certificates.
func TestKeysOfTheFirstRelease(t *testing.T) {
	config := mustInit(t, Options{})
	ca, err := config.Authority()
	require.NoError(t, err)
	node, _ := config.Node("index-0-0")
	pair, err := ca.issue(certificateLife, &x509.Certificate{
		Subject: pkix.Name{CommonName: node.Name, OrganizationalUnit: []string{"index"}}, DNSNames: []string{node.Name},
	})
	require.NoError(t, err)
	require.NoError(t, config.writePair(config.keyPath(node.Name, nodePair), pair))
	for _, path := range []string{config.keyPath(node.Name, "node.key"), config.keyPath("ca.key")} {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		key, _ := pem.Decode(data)
		require.NoError(t, os.WriteFile(path, pem.EncodeToMemory(key), 0o600))
	}
	old := mustOpen(t, config, node.Name)
	require.NoError(t, old.Check(node))
	require.Error(t, old.Admit(transport.Identity{Name: "index-2-0"}), "that release may have retired it")

	_, err = config.Add(NewNode(Index, 2, 0, loopback))
	require.NoError(t, err)
	_, err = config.Move(node.Name, loopback)
	require.NoError(t, err)
	for _, name := range []string{node.Name, "index-2-0"} {
		require.ErrorContains(t, mustOpen(t, config, Admin).Admit(transport.Identity{Name: name}), "revoked")
	}
}

func TestAGatewayHasAShortCertificateForEveryDayOfTenYears(t *testing.T) {
	config := mustInit(t, Options{TLS: true})
	key, err := os.ReadFile(config.keyPath("gateway-0", "api.key"))
	require.NoError(t, err)
	chain, err := os.ReadFile(config.keyPath("gateway-0", "api.pem"))
	require.NoError(t, err)
	roots := poolOf(mustOpen(t, config, Admin).keys.Load().authorities)
	for after := time.Duration(0); after < certificateLife-warnWithin; after += 30 * day {
		now := time.Now().Add(after)
		pair, err := parsePair(key, chain, now)
		require.NoError(t, err)
		_, err = pair.Leaf.Verify(x509.VerifyOptions{Roots: roots, DNSName: loopback, CurrentTime: now})
		require.NoError(t, err)
		require.LessOrEqual(t, pair.Leaf.NotAfter.Sub(pair.Leaf.NotBefore), longestAPILife)
		require.Greater(t, pair.Leaf.NotAfter.Sub(now), warnWithin)
	}
}

func TestANodeTakesOnlyItsOwnNewerKeys(t *testing.T) {
	config, other := mustInit(t, Options{}), mustInit(t, Options{})
	self, _ := config.Node("index-0-0")
	sibling, _ := config.Node("index-0-1")
	keyring := mustOpen(t, config, self.Name)
	issue := func(by *Config, node Node) *wire.InstallRequest {
		ca, err := by.Authority()
		require.NoError(t, err)
		req, err := by.Issue(ca, node, by.NextGeneration())
		require.NoError(t, err)
		return req
	}
	require.ErrorContains(t, keyring.Install(self, issue(config, sibling)), "index-0-1")
	require.ErrorContains(t, keyring.Install(self, issue(other, self)), "unknown authority")
	foreign, err := other.Authority()
	require.NoError(t, err)
	trust, err := foreign.TrustRequest(foreign.Certificate())
	require.NoError(t, err)
	require.ErrorContains(t, keyring.Install(self, trust), "signed by none")

	late, current := issue(config, self), issue(config, self)
	require.NoError(t, keyring.Install(self, current))
	require.ErrorContains(t, keyring.Install(self, late), "newer certificate")

	t.Log("a crash between the two files of a pair leaves the new one usable")
	require.NoError(t, writeSecret(config.keyPath(self.Name, "node.key"), late.NodePair))
	require.NoError(t, mustOpen(t, config, self.Name).Check(self))

	t.Log("status sees keys that the node couldn't start with")
	require.NoError(t, config.writePair(config.keyPath(self.Name, nodePair), issue(other, self).NodePair))
	var status wire.NodeStatus
	keyring.Describe(self, &status)
	require.Contains(t, fmt.Sprint(status.Faults), "couldn't start again")
}

func TestTheStoresCantBeResizedOrReordered(t *testing.T) {
	config := mustInit(t, Options{})
	live := Fixed(config)
	swapped := config.Clone()
	swapped.Nodes[0], swapped.Nodes[1] = swapped.Nodes[1], swapped.Nodes[0]
	require.ErrorContains(t, swapped.Save(), "in order")

	shrunk := config.Clone()
	shrunk.Nodes = shrunk.where(func(node Node) bool { return node.Role != Permissions || node.Replica == 0 })
	require.NoError(t, shrunk.Save())
	live.Reload()
	require.Same(t, config, live.Config())
	require.Contains(t, live.Broken(), "can't be changed")

	t.Log("a gateway that starts with that file, and would trust one replica's word, is refused")
	listener, err := net.Listen("tcp", loopback+":0")
	require.NoError(t, err)
	server := transport.NewServerWith(mustOpen(t, config, "permissions-0"))
	defer server.Close()
	go func() { _ = server.Serve(listener) }()
	shrunk.Nodes[0].Addr = listener.Addr().String()
	peer := mustOpen(t, shrunk, "gateway-0").Peer("permissions-0")
	defer peer.Close()
	require.ErrorContains(t, peer.Call(t.Context(), wire.MethodPoll, &wire.Empty{}, &wire.Empty{}),
		"1 permission and 3 version replicas")
}

// BenchmarkAdmit times what every message between nodes pays at each end.
func BenchmarkAdmit(b *testing.B) {
	config, err := Init(b.TempDir(), Options{Shards: 20})
	require.NoError(b, err)
	keyring, caller := mustOpen(b, config, "gateway-0"), identity(b, config, "index-19-2")
	for b.Loop() {
		if err := keyring.Admit(caller); err != nil {
			b.Fatal(err)
		}
	}
}
