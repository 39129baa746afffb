package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/client"
	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/audit/verify"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/lab/rig"
)

// onOwnHosts gives each node a bundle of its own, so that no two share a key file.
var onOwnHosts = rig.Options{
	Options: cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1, Gateways: 2}, Links: true,
}

func keyFileOf(c *rig.Cluster, node, name string) string {
	return filepath.Join(c.Dir, "views", node, "keys", name)
}

func adminKeyOf(t *testing.T, dir string) string {
	key, err := (&cluster.Config{Dir: dir}).AdminKey()
	require.NoError(t, err)
	return key
}

// onceWith calls one gateway, once, with a key.
func onceWith(c *rig.Cluster, gateway int, key string) *client.Client {
	return c.Client(client.Config{URLs: []string{c.URL(gateway)}, Key: key, RetryFor: -1})
}

// underLoad puts at one gateway and reads at the other, with the put's token, until work is done. No call may fail.
func underLoad(t *testing.T, gateways [2]*client.Client, work func()) {
	ctx, stop := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stop()
	for i, writer := range gateways {
		load.Go(func() {
			reader, id := gateways[1-i], fmt.Sprint("busy-", i)
			for n := 0; n == 0 || ctx.Err() == nil; n++ {
				saved, err := writer.PutDocuments(t.Context(), docs(doc(id, fmt.Sprint("edition ", n))))
				if !assert.NoError(t, err) {
					return
				}
				req := &pb.SearchRequest{User: "bo", Text: "edition", AtLeast: []string{saved.Token}, WaitForIndex: true}
				found, err := reader.Search(t.Context(), req)
				if !assert.NoError(t, err) || !assert.Contains(t, textsOf(found), fmt.Sprint("edition ", n)) {
					return
				}
			}
		})
	}
	work()
}

// interrupt kills a command at several points of its work.
func interrupt(t *testing.T, args ...string) {
	for delay := 5 * time.Millisecond; delay < 100*time.Millisecond; delay += delay / 3 {
		_ = exec.CommandContext(within(t, delay), rig.Binary(t), args...).Run() // it may also finish
	}
}

func awaitComplaint(t *testing.T, c *rig.Cluster, node, text string) {
	rig.Eventually(t, node+" says "+text, func() bool { return strings.Contains(c.Status(node).GetProblem(), text) })
}

func atOnce(t *testing.T, commands ...[]string) {
	var running sync.WaitGroup
	for _, args := range commands {
		running.Go(func() { assert.NoError(t, errorOf(rig.Run(t, args...))) })
	}
	running.Wait()
}

func TestTheSecretIsRotatedUnderLoad(t *testing.T) {
	c, s := start(t, onOwnHosts)
	s.permit("doc:busy-0 viewer user:bo", "doc:busy-1 viewer user:bo")
	oldTokens := s.share("ana", doc("old", "sealed under the first secret"))
	oldSnapshot := s.search(everything("ana"), oldTokens...).Snapshot
	first, err := c.GatewaySecrets()
	require.NoError(t, err)
	elsewhere, backup := filepath.Join(t.TempDir(), "admin"), filepath.Join(t.TempDir(), "backup")
	require.NoError(t, c.Bundle(elsewhere, nil, true))
	keys := client.Service(s.Client, picketv1connect.NewCredentialServiceClient)
	newKey := &pb.CreateKeyRequest{Name: "app", Scopes: []string{"search"}, RequestId: strings.Repeat("r", 20)}
	made, err := keys.CreateKey(s.ctx(), newKey)
	require.NoError(t, err)

	rotate := []string{"rotate", "secret", "--dir", c.Dir}
	underLoad(t, [2]*client.Client{once(c, 0), once(c, 1)}, func() {
		picket(t, rotate...)
		interrupt(t, rotate...)
		atOnce(t, rotate, rotate, []string{"rotate", "secret", "--dir", elsewhere})
	})
	_, err = token.NewCodec(first...).Decode(s.put(doc("note", "hail")))
	require.Error(t, err, "the first secret still signs")
	again, err := keys.CreateKey(s.ctx(), newKey)
	require.NoError(t, err)
	require.Equal(t, made.Secret, again.Secret)

	t.Log("a gateway that slept through a rotation takes the new tokens at once")
	c.Cut([]string{"gateway-1"}, c.Role(cluster.Versions))
	c.Pause("gateway-1")
	picket(t, rotate...)
	unseen := open(t, c, 0).put(doc("busy-0", "sealed again"))
	c.Heal()
	c.Resume("gateway-1")
	require.Contains(t, open(t, c, 1).texts("bo", unseen), "sealed again")

	t.Log("a gateway that was down gets the secret from the other")
	c.Stop("gateway-1")
	require.Contains(t, picket(t, rotate...), "No answer from gateway-1")
	newTokens := open(t, c, 0).share("ana", doc("new", "sealed under the last secret"))
	c.Start("gateway-1")
	c.WaitReady()
	require.Len(t, open(t, c, 1).texts("ana", append(newTokens, oldSnapshot)...), 2)

	t.Log("the trail checks out, and a directory that missed a rotation still takes a backup")
	report := verified(t, c, verify.Options{AllText: true})
	require.True(t, report.Passed, report)
	picket(t, "backup", "--dir", elsewhere, backup)
	picket(t, "backup", "verify", backup)
}

func TestAGatewayWithAnotherSecretDoesNothing(t *testing.T) {
	c, s := start(t, onOwnHosts)
	tokens := s.share("ana", doc("memo", "flood"))
	c.Stop("gateway-1")
	foreign := fmt.Appendf(nil, "%x\n", cluster.NewGatewaySecret())
	require.NoError(t, os.WriteFile(keyFileOf(c, "gateway-1", "gateway.secret"), foreign, 0o600))
	c.Start("gateway-1")

	const cause = "keys/gateway.secret on this host is not the secret"
	awaitComplaint(t, c, "gateway-1", cause)
	require.Contains(t, picketFails(t, "not every node", "status", "--dir", c.Dir), "gateway-1: "+cause)
	wrong := once(c, 1)
	refused(t, errorOf(wrong.PutDocuments(s.ctx(), docs(doc("memo", "unreadable")))), connect.CodeUnavailable, cause)
	refused(t, errorOf(wrong.Search(s.ctx(), everything("ana"))), connect.CodeUnavailable, cause)
	require.Equal(t, []string{"flood"}, s.texts("ana", tokens...))

	picket(t, "rotate", "secret", "--dir", c.Dir)
	c.WaitReady()
	require.Equal(t, []string{"flood"}, open(t, c, 1).texts("ana", tokens...))
}

// A release that kept no list of secrets leaves only its content to tell the right one by.
func TestOldDataIsNotTakenOverByAnotherSecret(t *testing.T) {
	old := t.TempDir()
	archives, err := filepath.Glob("testdata/*.tar.gz")
	require.NoError(t, err)
	tar(t, "-xzf", archives[0], "-C", old)
	c, s := start(t, rig.Options{Options: releaseShape})
	c.Stop(c.All()...)
	require.NoError(t, os.RemoveAll(filepath.Join(c.Dir, "data")))
	require.NoError(t, os.CopyFS(filepath.Join(c.Dir, "data"), os.DirFS(filepath.Join(old, "data"))))
	c.Start(c.All()...)

	const cause = "not the secret"
	awaitComplaint(t, c, "gateway-0", cause)
	refused(t, errorOf(once(c, 0).PutDocuments(s.ctx(), docs(doc("memo", "unreadable")))), connect.CodeUnavailable, cause)

	require.NoError(t, os.Rename(filepath.Join(old, secretFile), filepath.Join(c.Dir, secretFile)))
	c.WaitReady()
	require.Len(t, s.search(everything("bo")).GetResults(), 1000)
}

func TestTheAdminKeyIsRotated(t *testing.T) {
	c, s := start(t, onOwnHosts)
	s.permit("doc:busy-0 viewer user:bo", "doc:busy-1 viewer user:bo")
	s.share("ana", doc("memo", "flood"))
	rotate := []string{"rotate", "admin-key", "--dir", c.Dir}
	search := func(gateway int, key string) error {
		return errorOf(onceWith(c, gateway, key).Search(s.ctx(), everything("ana")))
	}
	replaceFile := func(key string) {
		c.Stop("gateway-1")
		require.NoError(t, os.WriteFile(keyFileOf(c, "gateway-1", "admin.sha256"), fmt.Appendf(nil, "%x", cluster.HashKey(key)), 0o600))
		c.Start("gateway-1")
	}
	statusFails := func(why string) {
		rig.Eventually(t, "status says "+why, func() bool {
			out, err := rig.Run(t, "status", "--dir", c.Dir, "--wait", "0s")
			return err != nil && strings.Contains(out, why)
		})
	}

	t.Log("a key changed on one gateway is seen, and a rotation ends it")
	first := adminKeyOf(t, c.Dir)
	replaceFile("by-hand")
	statusFails("gateway-0 and gateway-1 have different admin keys")
	picket(t, rotate...)
	c.WaitReady()
	for gateway := range 2 {
		require.NoError(t, search(gateway, adminKeyOf(t, c.Dir)))
		refused(t, search(gateway, first), connect.CodeUnauthenticated, "replaced")
		refused(t, search(gateway, "by-hand"), connect.CodeUnauthenticated, "replaced")
	}
	replaceFile("by-hand-again")
	statusFails("gateway-1: the admin key that this gateway's bundle names has never been")
	refused(t, search(1, "by-hand-again"), connect.CodeUnauthenticated)
	picket(t, rotate...)
	c.WaitReady()

	t.Log("a client of the directory follows, however the command is run")
	follower, err := client.FromDir(c.Dir)
	require.NoError(t, err)
	defer follower.Close()
	underLoad(t, [2]*client.Client{follower, follower}, func() {
		picket(t, rotate...)
		interrupt(t, rotate...)
		picket(t, rotate...)
	})
	atOnce(t, rotate, rotate)

	t.Log("other programs get time to move")
	old := adminKeyOf(t, c.Dir)
	underLoad(t, [2]*client.Client{onceWith(c, 0, old), onceWith(c, 1, old)}, func() {
		picket(t, append(rotate, "--keep-old")...)
	})
	require.Contains(t, picket(t, "status", "--dir", c.Dir, "--wait", "60s"), "more than one admin key works")

	t.Log("the old key does nothing at a gateway that missed its end, whichever store is down")
	require.NoError(t, search(1, old))
	permissions, versions := c.Role(cluster.Permissions), c.Role(cluster.Versions)
	c.Cut([]string{"gateway-1"}, append(permissions, versions...))
	picket(t, append(rotate, "--end-old")...)
	stale := onceWith(c, 1, old)
	refused(t, errorOf(stale.RetractDocuments(s.ctx(), retractions("memo"))), connect.CodeUnavailable)
	c.Kill(permissions...)
	c.Heal()
	current := c.Client(client.Config{URLs: []string{c.URL(1)}, Key: old, RetryFor: rig.Patience})
	refused(t, errorOf(current.RetractDocuments(s.ctx(), retractions("memo"))), connect.CodeUnauthenticated)
	open(t, c, 1).retract("busy-0")

	c.Start(permissions...)
	c.WaitReady() // the store needs its witnesses for that
	c.Kill(versions[0], "gateway-0")
	c.Start("gateway-0") // its file still has the first key
	restarted := c.Client(client.Config{URLs: []string{c.URL(0)}, Key: first, RetryFor: rig.Patience})
	_, err = restarted.WritePermissions(s.ctx(), changes("doc:memo viewer user:eve"))
	refused(t, err, connect.CodeUnauthenticated)
	open(t, c, 0).permit("-doc:memo viewer user:ana")
}
