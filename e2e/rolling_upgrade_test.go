package e2e

import (
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/protocol"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/wire"
)

// nextProtocol is the one that only rig.NextBinary speaks.
const nextProtocol = wire.Protocol + 1

// A rollout is a cluster whose nodes change between two binaries.
type rollout struct {
	*rig.Cluster
	t         *testing.T
	old, next string
}

// restart restarts nodes with a binary, one at a time.
func (r rollout) restart(binary string, names ...string) {
	r.t.Helper()
	for _, name := range names {
		r.Stop(name)
		r.StartBinary(binary, name)
		r.wait()
	}
}

// wait asks by the newer binary, since this process is too old for a cluster that has been finalized.
func (r rollout) wait() {
	r.t.Helper()
	out, err := rig.RunBinary(r.t, r.next, "status", "--dir", r.Dir, "--wait", rig.Patience.String())
	require.NoError(r.t, err, out)
}

// upgrade runs picket upgrade, and returns its output with single spaces.
func (r rollout) upgrade(binary, command string) (string, error) {
	out, err := rig.RunBinary(r.t, binary, "upgrade", command, "--dir", r.Dir)
	return strings.Join(strings.Fields(out), " "), err
}

func (r rollout) says(command string, format string, args ...any) {
	r.t.Helper()
	out, err := r.upgrade(r.next, command)
	require.NoError(r.t, err)
	require.Contains(r.t, out, fmt.Sprintf(format, args...))
}

// refusesOld runs the old binary as a stopped node, and requires that it ends with a message.
func (r rollout) refusesOld(name, message string) {
	r.t.Helper()
	_, err := rig.RunBinary(r.t, r.old, "node", "--dir", r.Dir, "--name", name)
	require.ErrorContains(r.t, err, fmt.Sprintf("%s %s: %v, which is %d", name, message, protocol.ErrUnspoken, nextProtocol))
}

// files returns the contents of a stopped node's data directory.
func (r rollout) files(name string) map[string]string {
	node, _ := r.Node(name)
	files := map[string]string{}
	require.NoError(r.t, filepath.WalkDir(node.DataDir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		files[path] = string(data)
		return err
	}))
	return files
}

func TestARollingUpgradeHasAWayBackUntilItIsFinalized(t *testing.T) {
	c, s := start(t, rig.Options{Options: cluster.Options{Shards: 1, Replicas: 3}})
	r := rollout{c, t, rig.Binary(t), rig.NextBinary(t)}
	ofEachRole := []string{"permissions-0", "versions-1", "index-0-2", "gateway-1"}
	r.says("finalize", "The cluster's protocol is %d,", wire.Protocol)

	t.Log("every node rolls forward under searches and writes, which keep to gateway-0")
	r.restart(r.next, "gateway-0")
	load := startTraffic(t, c, s)
	for _, name := range c.All() {
		if name != "gateway-0" {
			_, err := r.upgrade(r.next, "finalize")
			require.ErrorContains(t, err, "nothing was changed")
			require.ErrorContains(t, err, name)
			r.restart(r.next, name)
		}
	}
	r.says("status", "The cluster's protocol is %d. Every node speaks %d.", wire.Protocol, nextProtocol)
	_, err := r.upgrade(r.old, "finalize")
	require.ErrorContains(t, err, "run their release")

	t.Log("nodes go back, and apply what newer leaders log")
	r.restart(r.old, ofEachRole...)
	r.says("status", "gateway-0 %d to %d %[3]d %[3]d gateway-1 %[1]d to %[3]d", wire.OldestProtocol, nextProtocol, wire.Protocol)
	r.restart(r.next, ofEachRole...)

	t.Log("a node that is down might come back with either binary")
	c.Stop("index-0-1")
	_, err = r.upgrade(r.next, "finalize")
	require.ErrorContains(t, err, "no answer from index-0-1")
	c.StartBinary(r.next, "index-0-1")
	r.wait()

	t.Log("a finalize ends early, since a node has gone back between its question and its promise")
	r.restart(r.old, "versions-1")
	session, err := operator.Open(t.Context(), c.Dir, t.Output())
	require.NoError(t, err)
	defer session.Close()
	promise := func(name string) error {
		return session.Peer(name).Call(t.Context(), wire.MethodPromiseProtocol, &wire.Protocols{Promised: nextProtocol}, &wire.Empty{})
	}
	require.NoError(t, promise("permissions-0"))
	require.ErrorContains(t, promise("versions-1"), protocol.ErrUnspoken.Error())
	r.says("status", "The cluster's protocol is %d. Raising it to %d has begun", wire.Protocol, nextProtocol)
	c.Stop("permissions-0")
	r.refusesOld("permissions-0", "can't start")
	c.StartBinary(r.next, "permissions-0")
	r.wait()
	r.restart(r.next, "versions-1")

	t.Log("another ends between the two stores")
	for _, name := range c.All() {
		require.NoError(t, operator.Retry(t.Context(), func() error { return promise(name) }))
	}
	_, err = session.Write(t.Context(), token.Permissions, operator.RaiseProtocol(nextProtocol))
	require.NoError(t, err)
	r.says("status", "The cluster's protocol is %d. Raising it to %d has begun", wire.Protocol, nextProtocol)

	t.Log("the next finishes, and may be repeated")
	for range 2 {
		r.says("finalize", "The cluster's protocol is %d, and every node uses it.", nextProtocol)
	}
	r.says("status", "The cluster's protocol is %d. There is nothing to finalize.", nextProtocol)
	_, err = r.upgrade(r.old, "status")
	require.ErrorContains(t, err, protocol.ErrUnspoken.Error())
	_, err = session.Stores[token.Versions].Get(t.Context(), &wire.GetRequest{})
	require.ErrorContains(t, err, "install the newer release", "also on a connection from before")

	t.Log("the old binary changes nothing on a node's disk, and doesn't join with an empty one")
	for _, name := range ofEachRole {
		c.Stop(name)
		before := r.files(name)
		r.refusesOld(name, "can't start")
		require.True(t, maps.Equal(before, r.files(name)), name)
		c.Wipe(name)
		r.refusesOld(name, "can't join")
		c.StartBinary(r.next, name)
		r.wait()
	}
	load.stop()
	r.wait() // for the last put to be indexed
	require.NotEmpty(t, load.bo)
	require.Equal(t, load.ana, s.texts("ana"))
	require.Equal(t, load.bo, s.texts("bo"))

	t.Log("the protocol outlasts a crash of all")
	c.Kill(c.All()...)
	for _, name := range c.All() {
		c.StartBinary(r.next, name)
	}
	r.wait()
	r.says("status", "The cluster's protocol is %d. There is nothing to finalize.", nextProtocol)

	t.Log("a new cluster starts at its binary's newest")
	c.Kill(c.All()...)
	c.Wipe(c.All()...)
	for _, name := range c.All() {
		c.StartBinary(r.next, name)
	}
	r.wait()
	r.says("status", "The cluster's protocol is %d. There is nothing to finalize.", nextProtocol)
}
