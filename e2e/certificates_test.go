package e2e

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/schema/wire"
)

// holder returns connections to every node but one, made with the keys that a name has now.
func holder(t *testing.T, c *rig.Cluster, name string) (answering func() []string) {
	keys, err := c.NodeTLS(name)
	require.NoError(t, err)
	var peers []*transport.Peer
	for _, other := range slices.DeleteFunc(c.All(), func(other string) bool { return other == name }) {
		peers = append(peers, cluster.Fixed(c.Config).Peer(keys, other))
		t.Cleanup(peers[len(peers)-1].Close)
	}
	answering = func() (names []string) {
		for _, peer := range peers {
			if peer.Call(t.Context(), wire.MethodStatus, &wire.Empty{}, &wire.NodeStatus{}) == nil {
				names = append(names, peer.Name())
			}
		}
		return names
	}
	require.Len(t, answering(), len(peers))
	return answering
}

// Every node has a bundle of its own, and none is given the new cluster.json.
func TestAReplacedOrRetiredNodeIsRefusedWhateverTheHostsFilesSay(t *testing.T) {
	options := cluster.Options{Shards: 2, Replicas: 1, StoreReplicas: 3, Gateways: 2}
	c, s := start(t, rig.Options{Links: true, Options: options})
	s.texts("ana", s.share("ana", doc("memo", "flood"))...)

	t.Log("a retired node stops, and its open connections are refused")
	retired := holder(t, c, "index-1-0")
	mustRun(t, "shard", "retire", "--dir", c.Dir, "1")
	require.Empty(t, retired())
	rig.Eventually(t, "the retired node has stopped", func() bool { return c.HasLeft("index-1-0") })
	c.Kill("index-1-0")
	c.Nodes = slices.DeleteFunc(c.Nodes, func(node cluster.Node) bool { return node.Name == "index-1-0" })

	t.Log("a node that slept through a move hears of it, and remembers")
	replaced := holder(t, c, "gateway-1")
	c.Stop("index-0-0")
	c.Pause("gateway-1")
	mustRun(t, "move", "--dir", c.Dir, "--name", "gateway-1", "--host", "127.0.0.1")
	c.Resume("gateway-1")
	c.Start("index-0-0")
	rig.Eventually(t, "the replaced gateway has stopped", func() bool { return c.HasLeft("gateway-1") })
	rig.Eventually(t, "the index node has heard", func() bool {
		return c.Status("index-0-0") != nil && replaced() == nil
	})
	rig.Eventually(t, "every node has learnt of both changes", func() bool {
		return !strings.Contains(picketFails(t, "not every node", "status", "--dir", c.Dir), "another cluster.json")
	})
	c.Kill("gateway-1")
	picketFails(t, "was revoked", "node", "--dir", filepath.Join(c.Dir, "views", "gateway-1"), "--name", "gateway-1")

	t.Log("its successor is welcome, and so is a new shard, under a new number")
	c.Reload()
	c.Start("gateway-1")
	c.WaitReady()
	adding := inBackground(t, "/", "shard", "add", "--dir", c.Dir)
	adding.await("index-2-0")
	c.Reload()
	c.Start("index-2-0")
	require.NoError(t, adding.Wait(), adding.output())
	require.Equal(t, []string{"flood"}, open(t, c, 1).texts("ana"))
	require.Empty(t, slices.Concat(retired(), replaced()))
}

func TestCertificatesAreRotatedUnderLoad(t *testing.T) {
	options := cluster.Options{Shards: 1, Replicas: 2, StoreReplicas: 3, Gateways: 1, TLS: true}
	c, _ := start(t, rig.Options{Links: true, Options: options})
	rotate := []string{"rotate", "certificates", "--dir", c.Dir}
	picketFails(t, "no change of CA", append(rotate, "--ca", "finish")...)
	oldCA, err := os.ReadFile(c.CAFile())
	require.NoError(t, err)
	mustRun(t, append(rotate, "--ca", "begin")...)
	mustRun(t, append(rotate, "--ca", "begin")...)
	s := open(t, c) // with both CAs
	load := startTraffic(t, c, s)

	t.Log("twice at once")
	oldAdmin, oldNode, oldAPI := holder(t, c, cluster.Admin), holder(t, c, "index-0-0"), servedCertificate(t, c)
	var both errgroup.Group
	for range 2 {
		both.Go(func() error { _, err := rig.Run(t, rotate...); return err })
	}
	require.NoError(t, both.Wait())
	require.Empty(t, slices.Concat(oldAdmin(), oldNode()))
	newAPI := servedCertificate(t, c)
	require.NotEqual(t, oldAPI.PublicKey, newAPI.PublicKey)
	require.LessOrEqual(t, newAPI.NotAfter.Sub(newAPI.NotBefore), 825*24*time.Hour)

	t.Log("interrupted while it waits for a node, which then starts with its old certificate")
	c.Stop("index-0-1")
	waiting := inBackground(t, "/", append(rotate, "--ca", "finish")...)
	waiting.await("Waiting for index-0-1")
	require.NoError(t, waiting.Kill())
	require.Contains(t, mustRun(t, append(rotate, "--skip-unreachable")...), "not revoked: index-0-1")
	picketFails(t, "would cut off", append(rotate, "--ca", "finish", "--skip-unreachable")...)
	c.Start("index-0-1")
	c.WaitReady()

	t.Log("interrupted at other moments")
	for _, after := range []time.Duration{30 * time.Millisecond, 60 * time.Millisecond, 120 * time.Millisecond} {
		command := exec.Command(rig.Binary(t), rotate...)
		require.NoError(t, command.Start())
		time.Sleep(after)
		require.NoError(t, command.Process.Kill())
		_ = command.Wait() // it may have finished
	}
	mustRun(t, append(rotate, "--ca", "finish")...)
	load.finish(t, c, s)
	for _, name := range c.All() {
		trusted, err := os.ReadFile(filepath.Join(c.Dir, "views", name, "keys", "ca.pem"))
		require.NoError(t, err)
		require.False(t, bytes.Contains(trusted, oldCA), name)
	}

	t.Log("what the nodes were given is on their disks")
	c.Kill(c.All()...)
	c.Start(c.All()...)
	c.WaitReady()
	require.Equal(t, load.ana, open(t, c).texts("ana"))

	for _, test := range []struct {
		says string
		edit func(*x509.Certificate)
	}{
		{"its API certificate expired on", func(cert *x509.Certificate) { cert.NotAfter = time.Now().Add(-time.Hour) }},
		{"its API certificate expires on", func(cert *x509.Certificate) { cert.NotAfter = time.Now().Add(time.Hour) }},
		{"clients refuse its API certificate", func(cert *x509.Certificate) { cert.IPAddresses = nil }},
	} {
		reissueAPI(t, c, test.edit)
		require.Contains(t, picketFails(t, "not every node", "status", "--dir", c.Dir, "--wait", "0s"), test.says)
	}
	mustRun(t, rotate...)
	c.WaitReady()
}

func servedCertificate(t *testing.T, c *rig.Cluster) *x509.Certificate {
	trusted, err := os.ReadFile(c.CAFile())
	require.NoError(t, err)
	roots := x509.NewCertPool()
	require.True(t, roots.AppendCertsFromPEM(trusted))
	conn, err := tls.Dial("tcp", strings.TrimPrefix(c.URL(0), "https://"), &tls.Config{RootCAs: roots})
	require.NoError(t, err)
	defer conn.Close()
	return conn.ConnectionState().PeerCertificates[0]
}

// reissueAPI puts a changed certificate for the first gateway's key on its host.
func reissueAPI(t *testing.T, c *rig.Cluster, edit func(*x509.Certificate)) {
	load := func(path string) tls.Certificate {
		path = filepath.Join(c.Dir, "keys", path)
		pair, err := tls.LoadX509KeyPair(path+".pem", path+".key")
		require.NoError(t, err)
		return pair
	}
	ca, api := load("ca"), load("gateway-0/api")
	edit(api.Leaf)
	der, err := x509.CreateCertificate(rand.Reader, api.Leaf, ca.Leaf, api.PrivateKey.(*ecdsa.PrivateKey).Public(),
		ca.PrivateKey)
	require.NoError(t, err)
	path := filepath.Join(c.Dir, "views", "gateway-0", "keys", "gateway-0", "api.pem")
	require.NoError(t, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), 0o600))
}
