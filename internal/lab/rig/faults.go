package rig

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/supervise"
	"larkmoor.example/picket/internal/store/notepad"
)

// HasLeft reports whether a node's process has stopped because the test moved or retired the node.
// The process's own word is not enough: the cluster's directory must no longer list it where it ran.
func (c *Cluster) HasLeft(name string) bool {
	select {
	case <-c.processes[name].Done():
	default:
		return false
	}
	config, err := cluster.Load(c.Dir)
	require.NoError(c.t, err)
	if listed, ok := config.Node(name); ok && listed.Addr == c.startedAt[name] {
		return false
	}
	return c.processes[name].Wait() == nil && strings.Contains(c.Log(name), cluster.LeftCluster)
}

// process returns a node's process, which must be alive unless it has left the cluster.
func (c *Cluster) process(name string) *supervise.Process {
	c.t.Helper()
	process := c.processes[name]
	require.NotNil(c.t, process, "%s is not running", name)
	select {
	case <-process.Done():
		require.True(c.t, c.HasLeft(name), "%s ended by itself: %v", name, process.Wait())
	default:
	}
	return process
}

// running has, for each cluster, the name of its test.
var running sync.Map

// IsDisturbed reports whether a cluster of a test, or of its parents, has had a fault since its last WaitReady.
func IsDisturbed(t testing.TB) bool {
	for c, test := range running.Range {
		if c.(*Cluster).disturbed.Load() && strings.HasPrefix(t.Name()+"/", test.(string)+"/") {
			return true
		}
	}
	return false
}

// Kill ends nodes as a crash would, all at once.
func (c *Cluster) Kill(names ...string) {
	c.t.Helper()
	c.disturbed.Store(true)
	for _, name := range names {
		require.NoError(c.t, c.process(name).Signal(syscall.SIGKILL))
	}
	for _, name := range names {
		<-c.processes[name].Done()
		delete(c.processes, name)
	}
}

// CutPower is Kill, and the nodes also lose what they kept in their machines' memory. Unsynced writes stay.
func (c *Cluster) CutPower(names ...string) {
	c.t.Helper()
	c.Kill(names...)
	for _, name := range names {
		require.NoError(c.t, notepad.Erase(c.stoppedDisk(name)))
	}
}

// Stop stops nodes cleanly, one after another. Each must exit with 0.
func (c *Cluster) Stop(names ...string) {
	c.t.Helper()
	c.disturbed.Store(true)
	for _, name := range names {
		process := c.process(name)
		delete(c.processes, name)
		require.NoError(c.t, process.Stop(), name)
	}
}

// Pause freezes nodes.
func (c *Cluster) Pause(names ...string) {
	c.t.Helper()
	c.disturbed.Store(true)
	for _, name := range names {
		require.NoError(c.t, c.process(name).Pause())
	}
}

// Resume undoes Pause.
func (c *Cluster) Resume(names ...string) {
	c.t.Helper()
	for _, name := range names {
		require.NoError(c.t, c.process(name).Resume())
	}
}

// stoppedDisk returns the data directory of a node that isn't running.
func (c *Cluster) stoppedDisk(name string) string {
	c.t.Helper()
	require.NotContains(c.t, c.processes, name, "stop it first")
	node, ok := c.Node(name)
	require.True(c.t, ok, "no node is called %s", name)
	return node.DataDir
}

// Wipe removes the data directories of stopped nodes.
func (c *Cluster) Wipe(names ...string) {
	c.t.Helper()
	for _, name := range names {
		require.NoError(c.t, os.RemoveAll(c.stoppedDisk(name)))
	}
}

// CopyDisk copies a stopped node's data directory. Calling restore, when the
// node is stopped again, puts the copy back.
func (c *Cluster) CopyDisk(name string) (restore func()) {
	c.t.Helper()
	saved := c.t.TempDir()
	require.NoError(c.t, os.CopyFS(saved, os.DirFS(c.stoppedDisk(name))))
	return func() {
		c.t.Helper()
		c.Wipe(name)
		require.NoError(c.t, os.CopyFS(c.stoppedDisk(name), os.DirFS(saved)))
	}
}

// Damage replaces each file of a stopped node with what edit makes of its bytes.
// Empty files are left out.
func (c *Cluster) Damage(name string, edit func(data []byte) []byte) {
	c.t.Helper()
	require.NoError(c.t, filepath.WalkDir(c.stoppedDisk(name), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		data, err := os.ReadFile(path)
		if err != nil || len(data) == 0 {
			return err
		}
		return os.WriteFile(path, edit(data), 0o600)
	}))
}

// PID returns the id of a node's process.
func (c *Cluster) PID(name string) int { return c.process(name).PID() }
