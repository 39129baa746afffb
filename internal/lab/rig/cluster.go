package rig

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/client"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/status"
	"larkmoor.example/picket/internal/cluster/supervise"
	"larkmoor.example/picket/internal/schema/wire"
)

// Patience bounds every wait. It is there to end a test that hangs, not to
// measure speed.
const Patience = 90 * time.Second

// slots bounds how many tests with clusters one process runs at once. holders has their names.
var (
	slots   = make(chan struct{}, max(2, runtime.GOMAXPROCS(0)/2))
	holders sync.Map
)

// Reserve waits for room to run clusters until the test ends. Start calls it. A test that has room, or whose
// parent has, waits for no more: all the room might be held by tests that wait so.
// The subtests of a test that holds room must not be parallel.
func Reserve(t testing.TB) {
	for name := t.Name(); name != "."; name = path.Dir(name) {
		if _, holds := holders.Load(name); holds {
			return
		}
	}
	slots <- struct{}{}
	holders.Store(t.Name(), true)
	t.Cleanup(func() {
		holders.Delete(t.Name())
		<-slots
	})
}

// Options shape a test's cluster. Its ports are always free ones.
type Options struct {
	cluster.Options
	// Links sends all traffic between nodes through proxies, for Cut and Hold.
	Links bool
	// Prepare, if set, may change the cluster's directory before any node starts.
	Prepare func(dir string)
	// Founder, if set, is a binary that runs the cluster first, and so decides its protocol.
	Founder string
	// Binary, if set, runs the nodes in place of this release.
	Binary string
}

// Cluster is a running cluster that ends with its test. Its methods fail that
// test, and belong on its goroutine.
type Cluster struct {
	*cluster.Config

	t         testing.TB
	binary    string
	processes map[string]*supervise.Process
	checker   *status.Checker
	network   *network
	// dirs has the --dir of nodes that don't use the cluster's.
	dirs map[string]string
	// startedAt has the address that each node had when its process started.
	startedAt map[string]string
	// disturbed is set from a fault until the cluster has been seen ready again.
	disturbed atomic.Bool
}

// sparePorts are for the nodes that a test adds or moves, which would otherwise take another test's.
const sparePorts = 48

// Start makes a cluster, starts every node and waits until all are ready.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	Binary(t)
	Reserve(t)
	var err error
	options.BasePort, err = cluster.FreeBasePort(options.Ports() + sparePorts)
	require.NoError(t, err)
	t.Cleanup(func() { cluster.ReleasePorts(options.BasePort) })
	c := &Cluster{
		t: t, binary: cmp.Or(options.Binary, Binary(t)),
		processes: map[string]*supervise.Process{}, dirs: map[string]string{}, startedAt: map[string]string{},
	}
	c.Config, err = cluster.Init(t.TempDir(), options.Options)
	require.NoError(t, err)
	if options.Prepare != nil {
		options.Prepare(c.Dir)
	}
	if options.Links {
		c.startNetwork()
	}
	c.Reload()
	t.Cleanup(c.close)
	running.Store(c, t.Name())
	if options.Founder != "" {
		for _, name := range c.All() {
			c.StartBinary(options.Founder, name)
		}
		c.WaitReady()
		c.Stop(c.All()...)
	}
	c.Start(c.All()...)
	c.WaitReady()
	return c
}

func (c *Cluster) close() {
	running.Delete(c)
	c.checker.Close()
	for name, process := range c.processes {
		select {
		case <-process.Done():
			if !c.HasLeft(name) {
				c.t.Errorf("%s ended by itself: %v", name, process.Wait())
			}
		default:
			if err := process.Kill(); err != nil {
				c.t.Error(err)
			}
		}
	}
	// With GOFLAGS=-race the nodes are built with the race detector too.
	for _, name := range c.All() {
		if _, report, found := strings.Cut(c.Log(name), "WARNING: DATA RACE"); found {
			report, _, _ = strings.Cut(report, "=====")
			c.t.Errorf("%s has a data race:%s", name, report)
		}
	}
	if !c.t.Failed() {
		return
	}
	for _, name := range c.All() {
		c.t.Logf("log of %s:\n%s", name, excerpt(c.Log(name)))
	}
}

// Log returns all that a node has written, in all its lives.
func (c *Cluster) Log(name string) string {
	return supervise.LogTail(cluster.LogFile(c.Dir, name), math.MaxInt)
}

// excerpt returns the start of a crash report if the log has one, and otherwise its end.
func excerpt(log string) string {
	const most = 25
	lines := strings.Split(log, "\n")
	crash := slices.IndexFunc(lines, func(line string) bool {
		return strings.HasPrefix(line, "panic: ") || strings.HasPrefix(line, "fatal error: ")
	})
	if crash >= 0 {
		return strings.Join(lines[crash:min(crash+most, len(lines))], "\n")
	}
	return strings.Join(lines[max(len(lines)-most, 0):], "\n")
}

// All returns every node's name.
func (c *Cluster) All() []string { return cluster.Names(c.Nodes) }

// Role returns the names of the nodes of one role.
func (c *Cluster) Role(role cluster.Role) []string { return cluster.Names(c.ByRole(role)) }

// Replicas returns the names of a shard's replicas.
func (c *Cluster) Replicas(shard int) []string { return cluster.Names(c.Shard(shard)) }

// Start starts nodes that aren't running. It doesn't wait for them.
func (c *Cluster) Start(names ...string) {
	c.t.Helper()
	for _, name := range names {
		c.StartWith(name)
	}
}

// StartWith starts one node with more flags.
func (c *Cluster) StartWith(name string, flags ...string) {
	c.t.Helper()
	c.StartBinary(c.binary, name, flags...)
}

// StartBinary is StartWith for another build of picket.
func (c *Cluster) StartBinary(binary, name string, flags ...string) {
	c.t.Helper()
	require.NotContains(c.t, c.processes, name, "it is running")
	dir, ok := c.dirs[name]
	if !ok {
		dir = c.Dir
	}
	c.startAs(name, exec.Command(binary, append([]string{"node", "--dir", dir, "--name", name}, flags...)...))
}

// startAs starts a process, which the cluster and its logs know by that name.
func (c *Cluster) startAs(name string, cmd *exec.Cmd) {
	c.t.Helper()
	log, err := supervise.OpenLog(c.Dir, name)
	require.NoError(c.t, err)
	defer log.Close()
	cmd.Stdout, cmd.Stderr = log, log
	// Dozens of nodes share this machine, and each would size itself for all of it.
	cmd.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", min(runtime.GOMAXPROCS(0), 4)))
	process, err := supervise.StartCommand(name, cmd)
	require.NoError(c.t, err)
	c.processes[name] = process
	// The test may not have reloaded the configuration since a move, or the node's own copy may be older.
	if config, err := cluster.Load(cmp.Or(c.dirs[name], c.Dir)); err == nil {
		listed, _ := config.Node(name)
		c.startedAt[name] = listed.Addr
	}
}

// WaitReady waits until every node is up and caught up.
func (c *Cluster) WaitReady() {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), Patience)
	defer cancel()
	for {
		round, cancel := context.WithTimeout(ctx, 5*time.Second)
		err := status.WaitReady(round, c.Config)
		cancel()
		if err == nil {
			c.disturbed.Store(c.network != nil && len(c.network.lifts) > 0)
			return
		}
		require.NoError(c.t, ctx.Err(), "%v", err)
		for name := range c.processes {
			c.process(name) // fails at once if one has died
		}
	}
}

// Reload reads cluster.json again, after a command has changed it.
func (c *Cluster) Reload() {
	c.t.Helper()
	config, err := cluster.Load(c.Dir)
	require.NoError(c.t, err)
	c.Adopt(config)
}

// Adopt is Reload with a configuration that the caller has read.
func (c *Cluster) Adopt(config *cluster.Config) {
	c.t.Helper()
	checker, err := status.NewChecker(config)
	require.NoError(c.t, err)
	if c.checker != nil {
		c.checker.Close()
	}
	c.Config, c.checker = config, checker
	if c.network != nil {
		c.routeThroughProxies()
	}
}

// Status is one node's part of Statuses.
func (c *Cluster) Status(name string) *wire.NodeStatus { return c.Statuses()[name] }

// Statuses returns what each node says of itself now. It is nil
// for a node that doesn't answer.
func (c *Cluster) Statuses() map[string]*wire.NodeStatus {
	statuses := map[string]*wire.NodeStatus{}
	for _, answer := range c.checker.Ask(c.t.Context()) {
		statuses[answer.Node.Name] = answer.Status
	}
	return statuses
}

// Leader waits until a store has one leader, and returns it and the other replicas.
func (c *Cluster) Leader(store cluster.Role) (leader string, followers []string) {
	c.t.Helper()
	Eventually(c.t, "the store has one leader", func() bool {
		statuses := c.Statuses()
		followers = slices.DeleteFunc(c.Role(store), func(name string) bool {
			if statuses[name].GetLeader() {
				leader = name
			}
			return statuses[name].GetLeader()
		})
		return len(followers) == len(c.Role(store))-1
	})
	return leader, followers
}

// Client returns a client with the admin key. Unless config says otherwise it
// uses all gateways.
func (c *Cluster) Client(config client.Config) *client.Client {
	c.t.Helper()
	found, err := client.ConfigFromDir(c.Dir)
	require.NoError(c.t, err)
	if config.URLs == nil {
		config.URLs = found.URLs
	}
	config.Key, config.CAFile = cmp.Or(config.Key, found.Key), found.CAFile
	made, err := client.New(config)
	require.NoError(c.t, err)
	c.t.Cleanup(made.Close)
	return made
}

// URL returns the URL of the i-th gateway.
func (c *Cluster) URL(i int) string { return c.ByRole(cluster.Gateway)[i].URL }

// Eventually polls, on the caller's goroutine, until done returns true.
func Eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(Patience); !done(); time.Sleep(20 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "gave up waiting until %s", what)
	}
}
