package store_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
)

const patience = 60 * time.Second

// opsMachine applies the ops of a wire.Change, but for a few special values.
type opsMachine struct{ gate chan struct{} }

func (m opsMachine) Apply(tx store.Txn, body []byte) ([]byte, error) {
	var change wire.Change
	err := change.UnmarshalVT(body)
	for i := 0; err == nil && i < len(change.Ops); i++ {
		switch op := change.Ops[i]; {
		case string(op.Value) == "reject":
			err = refusal.Invalid("rejected")
		case string(op.Value) == "too late":
			err = refusal.Unavailable(refusal.EpochClosed, "too late")
		case string(op.Value) == "wait":
			<-m.gate
		case op.Deleted:
			err = tx.Delete(op.Key)
		default:
			err = tx.Set(op.Key, op.Value)
		}
	}
	return fmt.Append(nil, len(change.Ops)), err
}

func set(name, value string) *wire.Op {
	return &wire.Op{Key: keys.VersionKey(name), Value: []byte(value)}
}

func command(ops ...*wire.Op) *wire.Command {
	body, _ := (&wire.Change{Ops: ops}).MarshalVT()
	return &wire.Command{Stamp: &wire.Point{}, Body: body, Author: "tester"}
}

// A group is a store's replicas in this process, on real sockets.
type group struct {
	t       testing.TB
	config  *cluster.Config
	names   []string
	members map[string]*member
	logKeep uint64
	// scrubPause is as in store.Config.
	scrubPause time.Duration
	machine    store.Machine
	client     *store.Client
	// route, if set, returns what a node dials in place of an address.
	route func(from, addr string) string
}

type member struct {
	addr   atomic.Value
	dir    string
	fs     vfs.FS
	clock  clock.Clock
	stop   func() error
	ended  func() bool
	server *transport.Server
}

func newGroup(t testing.TB, replicas int, logKeep uint64) *group {
	config, err := cluster.Init(filepath.Join(t.TempDir(), "cluster"), cluster.Options{Shards: 1, Replicas: 1, Gateways: 1, StoreReplicas: replicas})
	require.NoError(t, err)
	g := groupOf(t, config)
	g.logKeep = logKeep
	return g
}

func groupOf(t testing.TB, config *cluster.Config) *group {
	g := &group{t: t, config: config, names: cluster.Names(config.ByRole(cluster.Permissions)), members: map[string]*member{}}
	g.machine = opsMachine{}
	for _, node := range config.ByRole(cluster.Permissions) {
		g.members[node.Name] = &member{dir: node.DataDir}
		g.members[node.Name].addr.Store("127.0.0.1:0")
	}
	g.client = store.NewClient(g.names, g.dialer(cluster.Admin))
	t.Cleanup(func() {
		g.client.Close()
		stopped := make(chan error)
		for i := range g.names {
			go func() { stopped <- g.stop(i) }()
		}
		for range g.names {
			require.NoError(t, <-stopped)
		}
	})
	return g
}

func startGroup(t testing.TB, replicas int, logKeep uint64) *group {
	g := newGroup(t, replicas, logKeep)
	g.startAll()
	return g
}

func (g *group) startAll() {
	for i := range g.names {
		g.start(i)
	}
	for i := range g.names {
		g.awaitReady(i)
	}
}

func (g *group) member(i int) *member { return g.members[g.names[i]] }

func (g *group) tls(name string) *tls.Config {
	config, err := g.config.NodeTLS(name)
	require.NoError(g.t, err)
	return config
}

func (g *group) dialer(as string) func(string) *transport.Peer {
	config := g.tls(as)
	return func(name string) *transport.Peer {
		return transport.NewPeer(name, func() string {
			addr := g.members[name].addr.Load().(string)
			if g.route != nil {
				return g.route(as, addr)
			}
			return addr
		}, config)
	}
}

func (g *group) start(i int) {
	name, m := g.names[i], g.member(i)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(g.t, err)
	m.addr.Store(listener.Addr().String())
	server := transport.NewServer(g.tls(name))
	go func() { _ = server.Serve(listener) }()
	config := store.Config{Name: name, Voters: g.names, Dir: m.dir, Machine: g.machine, Server: server, Dial: g.dialer(name),
		LogKeep: g.logKeep, ScrubPause: g.scrubPause, FS: m.fs, Clock: m.clock,
		Log: slog.New(slog.NewTextHandler(g.t.Output(), nil)).With("node", name)}
	if _, timed := g.t.(*testing.B); timed {
		config.Log = nil
	}
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error, 1)
	go func() { ended <- store.Run(ctx, config) }()
	m.server = server
	m.ended = func() bool { return len(ended) > 0 }
	m.stop = func() error {
		defer server.Close()
		defer m.addr.Store("127.0.0.1:0") // the port may go to someone else
		cancel()
		return <-ended
	}
}

func (g *group) stop(i int) error {
	stop := g.member(i).stop
	if g.member(i).stop = nil; stop == nil {
		return nil
	}
	return stop()
}

func (g *group) wipe(i int) {
	require.NoError(g.t, g.stop(i))
	require.NoError(g.t, os.RemoveAll(g.member(i).dir))
}

func (g *group) call(i int, method wire.Method, req, resp transport.Message) error {
	peer := g.dialer(cluster.Admin)(g.names[i])
	defer peer.Close()
	return peer.Call(g.t.Context(), method, req, resp)
}

func (g *group) status(i int) *wire.NodeStatus {
	status := new(wire.NodeStatus)
	if err := g.call(i, wire.MethodStatus, &wire.Empty{}, status); err != nil {
		status.Problem = err.Error()
	}
	return status
}

func (g *group) awaitStatus(i int, wanted func(*wire.NodeStatus) bool) {
	g.t.Helper()
	for began := time.Now(); !wanted(g.status(i)); time.Sleep(20 * time.Millisecond) {
		require.Less(g.t, time.Since(began), patience, "%s says %v", g.names[i], g.status(i))
	}
}

func (g *group) awaitReady(i int) {
	g.t.Helper()
	g.awaitStatus(i, (*wire.NodeStatus).GetReady)
}

func (g *group) leader() int {
	for i := 0; ; i = (i + 1) % len(g.names) {
		if g.status(i).Leader {
			return i
		}
	}
}

func (g *group) write(ops ...*wire.Op) *wire.Point {
	g.t.Helper()
	outcome, err := g.client.Write(g.t.Context(), command(ops...))
	require.NoError(g.t, err)
	return outcome.Point
}

// read returns a name's value at one replica, once that has reached a point.
func (g *group) read(i int, at *wire.Point, name string) string {
	g.t.Helper()
	g.awaitStatus(i, func(s *wire.NodeStatus) bool { return s.Ready && s.Permissions >= at.Revision })
	var resp wire.GetResponse
	require.NoError(g.t, g.call(i, wire.MethodGet, &wire.GetRequest{Keys: [][]byte{keys.VersionKey(name)}, AtLeast: at.Revision}, &resp))
	if len(resp.Ops) == 0 {
		return ""
	}
	return string(resp.Ops[0].Value)
}
