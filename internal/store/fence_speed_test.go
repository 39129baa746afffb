package store_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/supervise"
	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/consistency/fence"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
)

// TestMain lets BenchmarkFence run this binary as a replica, which it can pause and kill.
func TestMain(m *testing.M) {
	if name := os.Getenv("STORE_TEST_REPLICA"); name != "" {
		fmt.Fprintln(os.Stderr, runReplica(os.Getenv("STORE_TEST_DIR"), name))
		os.Exit(1)
	}
	m.Run()
}

func runReplica(dir, name string) error {
	config, err := cluster.Load(dir)
	if err != nil {
		return err
	}
	tlsConfig, err := config.NodeTLS(name)
	if err != nil {
		return err
	}
	node, _ := config.Node(name)
	listener, err := net.Listen("tcp", node.ListenAddr())
	if err != nil {
		return err
	}
	server := transport.NewServer(tlsConfig)
	go func() { _ = server.Serve(listener) }()
	return store.RunWithReadIndex(context.Background(), store.Config{Name: name, Voters: cluster.Names(config.ByRole(node.Role)),
		Dir: node.DataDir, Machine: opsMachine{}, Server: server,
		Dial: func(name string) *transport.Peer { return cluster.Fixed(config).Peer(tlsConfig, name) }})
}

func startProcesses(b *testing.B, replicas int) (*group, []*supervise.Process) {
	options := cluster.Options{Shards: 1, Replicas: 1, Gateways: 1, StoreReplicas: replicas}
	var err error
	options.BasePort, err = cluster.FreeBasePort(options.Ports())
	require.NoError(b, err)
	config, err := cluster.Init(filepath.Join(b.TempDir(), "cluster"), options)
	require.NoError(b, err)
	g := groupOf(b, config)
	var processes []*supervise.Process
	for _, node := range config.ByRole(cluster.Permissions) {
		cmd := exec.Command(os.Args[0])
		cmd.Env = append(os.Environ(), "GOMAXPROCS=2", "STORE_TEST_REPLICA="+node.Name, "STORE_TEST_DIR="+config.Dir)
		process, err := supervise.StartCommand(node.Name, cmd)
		require.NoError(b, err)
		b.Cleanup(func() { _ = process.Kill() }) // it may be dead already
		g.members[node.Name].addr.Store(node.Addr)
		processes = append(processes, process)
	}
	for i := range g.names {
		g.awaitReady(i)
	}
	g.write()
	return g, processes
}

// BenchmarkFence times 3,000 fences a second of each kind, side by side on the
// same five replicas, for 20 s. Both share rounds through the same Fencer.
func BenchmarkFence(b *testing.B) {
	for _, c := range []struct {
		name   string
		writes int // a second
		fault  func(*supervise.Process) error
	}{{"no-writes", 0, nil}, {"steady", 500, nil}, {"leader-killed", 500, (*supervise.Process).Kill}, {"leader-paused", 500, (*supervise.Process).Pause}} {
		b.Run(c.name, func(b *testing.B) {
			g, processes := startProcesses(b, 5)
			over := func(elapsed time.Duration) bool { return elapsed > 20*time.Second }
			quorum := timeFences(b, 5, over, func(replica int, done func(*wire.PollResponse, error)) {
				g.client.Poll(replica, &wire.PollRequest{}, time.Second, done)
			})
			// Its own client, so that it finds the new leader by its own efforts.
			client := store.NewClient(g.names, g.dialer(cluster.Admin))
			defer client.Close()
			readIndex := timeFences(b, 1, over, func(_ int, done func(*wire.PollResponse, error)) { go client.ReadIndex(done) })
			if c.fault != nil {
				leader := processes[g.leader()]
				time.AfterFunc(time.Second, func() { _ = c.fault(leader) }) // it has no errors for a live child
			}
			if c.writes > 0 {
				g.smallWrites(c.writes, over).report(b, "write-")
			}
			(<-quorum).report(b, "quorum-")
			(<-readIndex).report(b, "readindex-")
		})
	}
}

func timeFences(b *testing.B, replicas int, over func(time.Duration) bool, poll func(int, func(*wire.PollResponse, error))) <-chan *waits {
	origin, result := time.Now(), make(chan *waits, 1)
	fencer := fence.New(fence.Config{Replicas: [2]int{replicas}, After: func(wait time.Duration, do func()) { time.AfterFunc(wait, do) },
		Now:  func() fence.Instant { return fence.Instant{Elapsed: time.Since(origin)} },
		Poll: func(_ token.Store, replica int, done func(*wire.PollResponse, error)) { poll(replica, done) }})
	go func() {
		var w waits
		openLoop(3000, over, func(int, time.Time) {
			began, failed := time.Now(), make(chan error, 1) // the schedule's own jitter would hide the difference
			fencer.Stamp(token.Permissions, func(_ token.Point, err error) { failed <- err })
			if err := <-failed; err != nil {
				b.Error(err)
			}
			w.add(began)
		})
		result <- &w
	}()
	return result
}
