// Package node runs one node of a cluster, of any role, in this process.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"larkmoor.example/picket/internal/audit/copies"
	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/backup"
	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/base/durable"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/protocol"
	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/controller"
	"larkmoor.example/picket/internal/gateway"
	"larkmoor.example/picket/internal/gateway/view"
	"larkmoor.example/picket/internal/index"
	"larkmoor.example/picket/internal/index/pages"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
	"larkmoor.example/picket/internal/store/permissions"
	"larkmoor.example/picket/internal/store/versions"
)

// A process is what every role is given.
type process struct {
	listen Listen
	self   cluster.Node
	live   *cluster.Live
	// settings are those that the node started with.
	settings cluster.Settings
	keys     *cluster.Keyring
	server   *transport.Server
	dial     func(name string) *transport.Peer
	clock    clock.Clock
	log      *slog.Logger
	metrics  *prometheus.Registry
	probes   probes
	// partners are the connections for exchanging revocations.
	partners *transport.Peers
	// saveFailed is set once that has been logged.
	saveFailed atomic.Bool
	misfitLog  rate.Sometimes
	// controller is set on the version store's replicas.
	controller atomic.Pointer[controller.Live]
	// archiver is set on gateways.
	archiver atomic.Pointer[backup.Agent]

	notice *stopNotice

	diskWatchdog durable.Watchdog
	diskRefuses  atomic.Bool
}

// Listen has the addresses that a node listens on, where they differ from those that others reach it by.
type Listen struct{ Nodes, API, Metrics string }

// Run serves as the named node or spare of the cluster in dir, until ctx ends. If data is set, the node's data
// directory is the one of its name there, and it writes nothing to dir. join has addresses at which to ask for the
// membership, beside those in dir.
func Run(ctx context.Context, dir, data, name string, listen Listen, join []string, wall clock.Clock, log *slog.Logger) error {
	for {
		if err := runAs(ctx, dir, data, name, listen, join, wall, log); !errors.Is(err, errPlaced) {
			return err
		}
	}
}

// findSelf returns the node or spare that a process of that name is.
func findSelf(config *cluster.Config, name string) (cluster.Node, error) {
	if self, ok := config.Process(name); ok {
		return self, nil
	}
	if node, ok := config.Node(name); ok {
		return node, fmt.Errorf("%s has taken the place of %s, at %s", node.Holder, name, node.Addr)
	}
	return cluster.Node{}, fmt.Errorf("%s has no node %q; its nodes are %s", config.Dir, name, strings.Join(cluster.Names(config.Processes()), ", "))
}

// runAs is Run for as long as the process has one role.
func runAs(ctx context.Context, dir, data, name string, listen Listen, join []string, wall clock.Clock, log *slog.Logger) error {
	var notice stopNotice
	ctx, stop := notice.delay(ctx)
	defer stop(nil)
	var dataDir string
	if data != "" {
		dataDir = filepath.Join(data, name)
	}
	live, err := cluster.WatchReadOnly(ctx, dir, dataDir)
	if err != nil {
		return err
	}
	self, err := findSelf(live.Config(), name)
	if err != nil {
		return err
	}
	dataDir = cmp.Or(dataDir, self.DataDir)
	keys, err := cluster.OpenKeyring(live, name)
	if err != nil {
		return err
	}
	if err := errors.Join(live.RememberIn(dataDir), keys.RememberIn(dataDir), keys.Check(self)); err != nil {
		return err
	}
	config := live.Config()
	if self, err = findSelf(config, name); err != nil { // the disk may know of a place that the bundle doesn't
		return err
	}
	self.DataDir = dataDir
	listener, err := openPort(ctx, cmp.Or(listen.Nodes, self.ListenAddr()))
	if err != nil {
		return fmt.Errorf("is %s already running? %w", name, err)
	}
	defer listener.Close()
	if err := durable.MakeDir(self.DataDir); err != nil {
		return err
	}
	lock, err := cluster.LockData(ctx, self)
	if err != nil {
		return err
	}
	defer lock.Close()
	record, err := protocol.Open(self.DataDir)
	if err != nil {
		return fmt.Errorf("%s can't start: %w", name, err)
	}
	p := &process{
		self: self, listen: listen, live: live, settings: config.Settings,
		keys: keys, server: transport.NewServerWith(keys), dial: keys.Peer,
		clock: wall, log: log.With("node", self.Name), metrics: prometheus.NewRegistry(),
		notice: &notice, misfitLog: rate.Sometimes{Interval: time.Minute},
	}
	p.server.Allow, p.server.MayAllowLater = p.allow, p.involvesSpare
	p.server.OnRefused = func(caller transport.Identity, why error) {
		p.log.Error("refusing a caller", "caller", caller.Name, "error", why)
	}
	p.server.Cancellable = wire.MethodSearch
	p.server.Amend = map[wire.Method]func([]byte) []byte{
		wire.MethodStatus: func(status []byte) []byte {
			return p.appendRepairs(p.appendDisk(p.appendRetention(p.appendKeys(p.appendArchive(appendUsage(status))))))
		},
	}
	p.partners = transport.NewPeers(p.dial)
	defer p.partners.Close()
	p.serveKeys()
	p.serveMembership()
	p.serveProtocols(record)
	defer p.server.Close()
	go func() { _ = p.server.Serve(listener) }() // it ends only with Close
	scrapers, err := p.serveMetrics(ctx, cmp.Or(listen.Metrics, self.MetricsListenAddr()))
	if err != nil {
		return err
	}
	defer scrapers.Close() // a spare that is given a place needs the port again at once
	go p.join(ctx, join)
	informed := make(chan struct{})
	go p.spreadRevocations(ctx, informed)
	go func() { stop(p.watchSelf(ctx, lock)) }()
	go func() { stop(p.followProtocol(ctx, record)) }()
	chooseThreads(config, self)
	if self.Role == cluster.Index {
		relaxTimers()
		go p.watchDisk(ctx, p.touchDisk)
		go pages.LimitGarbage(ctx)
	}
	if self.Role == cluster.Index || self.Role == cluster.Gateway {
		go keepHeapInHugePages(ctx)
	}
	if os.Getenv("GOGC") == "" {
		go paceCollector(ctx, self.Role)
	}
	p.log.Info("starting", "role", self.Role, "address", self.Addr)
	switch self.Role {
	case cluster.Gateway:
		<-informed // or it might acknowledge a write to stores that have been replaced
		if keys.AdmitSelf() != nil {
			<-ctx.Done() // watchSelf says why
		} else if err = p.becomeGateway(ctx); err == nil {
			err = p.runUntilDrained(ctx)
		}
	case cluster.Spare:
		p.waitAsSpare(ctx)
	default:
		err = p.run(ctx)
	}
	switch cause := context.Cause(ctx); {
	case errors.Is(cause, errLeft):
		return nil
	case errors.Is(cause, errPlaced):
		return cause
	case errors.Is(cause, protocol.ErrUnspoken):
		return fmt.Errorf("%s can't join: %w", name, cause)
	case errors.Is(cause, errDataGone):
		return fmt.Errorf("%s: %w", self.DataDir, cause)
	default:
		return err
	}
}

// checkSelfEvery is how often a node looks whether it may go on.
const checkSelfEvery = 200 * time.Millisecond

var (
	errLeft     = errors.New(cluster.LeftCluster)
	errDataGone = errors.New("the data directory was removed or replaced while the node ran: start the node again")
)

// watchSelf returns once the node must stop, having cut it off from the others.
func (p *process) watchSelf(ctx context.Context, lock cluster.DataLock) error {
	for clock.Sleep(ctx, checkSelfEvery) {
		if err := p.keys.AdmitSelf(); err != nil {
			p.log.Error(cluster.LeftCluster, "why", err)
			p.server.Close()
			p.learn(nil) // saves what it may only just have heard, so that it won't start again
			return errLeft
		}
		if now, listed := p.live.Config().Process(p.self.ProcessName()); listed && p.self.Role == cluster.Spare && now.Role != cluster.Spare {
			return errPlaced
		}
		if lock.Lost() {
			p.server.Close()
			return errDataGone
		}
	}
	return nil
}

func (p *process) run(ctx context.Context) error {
	if p.self.Role != cluster.Gateway { // a gateway's keeper also has its own trail, and is its audit's
		keeper := &copies.Keeper{Name: p.self.Name, Data: trail.OnDisk(p.self.DataDir)}
		keeper.Serve(p.server, p.live)
	}
	if p.self.Role == cluster.Permissions {
		p.serveDeposit()
	}
	stores, stop, err := p.witnessStores(ctx)
	if err != nil {
		return err
	}
	defer stop()
	switch p.self.Role {
	case cluster.Permissions:
		return p.runStore(ctx, permissions.Machine{})
	case cluster.Versions:
		go p.control(ctx, stores[0])
		return p.runStore(ctx, versions.Machine{})
	case cluster.Index:
		if err := p.checkSpace(); err != nil {
			return err
		}
		p.probes.setCheck(func(probe context.Context) bool { return p.indexCatchesUp(probe, stores) })
		return index.Run(ctx, index.Config{
			Node: p.self, Cluster: p.live, Server: p.server, Dial: p.dial, Log: p.log, Metrics: p.metrics,
			Permissions: stores[0], Versions: stores[1],
		})
	default:
		embedder, err := p.newEndpoint()
		if err != nil {
			return err
		}
		p.serveTrailSearch(stores[1])
		instructed, stopArchiving := p.startArchiving(ctx, stores)
		defer stopArchiving()
		return gateway.Run(ctx, view.Config{
			Node: p.self, Cluster: p.live, Server: p.server, Dial: p.dial, Log: p.log, Metrics: p.metrics, Clock: p.clock,
			Stores: stores, Space: p.settings.Embedding.Space, Endpoint: embedder, Revocations: p.keys,
			Listen: p.listen.API, Partners: p.partners, RetiredGateways: p.keys.RetiredGateways,
			ArchiveKnown: instructed, MayAnswer: p.archiver.Load().MayAnswer,
			OnStart: func(isReady func() bool, giveNotice func()) { // ctx ends when the gateway is drained, and the process lives on
				p.notice.set(giveNotice)
				p.probes.setCheck(func(context.Context) bool { return ctx.Err() == nil && isReady() })
			},
		})
	}
}

func (p *process) voters(role cluster.Role) []string {
	return cluster.Names(p.live.Config().ByRole(role))
}

func (p *process) runStore(ctx context.Context, machine store.Machine) error {
	settings := p.live.Config().Settings
	p.probes.setCheck(p.storeIsReady)
	return store.Run(ctx, store.Config{
		Name: p.self.Name, Voters: p.voters(p.self.Role), Place: p.place, Dir: p.self.DataDir, Machine: machine,
		Server: p.server, Dial: p.dial, Clock: p.clock, Log: p.log, Metrics: p.metrics,
		LogKeep: settings.LogKeep, Witnesses: witnesses{p},
	})
}

// place is 0 until the cluster keeps its own membership, since hosts derive other generations from files of other ages.
func (p *process) place() uint64 {
	config := p.live.Config()
	if !config.Shared || p.keys.AdmitSelf() != nil { // a moved node would find its successor's
		return 0
	}
	self, _ := config.Process(p.self.ProcessName())
	return self.Generation
}

// involvesSpare reports whether either end of a call may have a role that this process has yet to hear of.
func (p *process) involvesSpare(caller transport.Identity) bool {
	return p.self.Role == cluster.Spare || cluster.Role(caller.Role) == cluster.Spare
}

// allow keeps an index node's key, or the other store's, from changing a store.
func (p *process) allow(caller transport.Identity, m wire.Method) bool {
	role := cluster.Role(caller.Role)
	trusted := role == cluster.Gateway || role == "admin"
	switch m {
	case wire.MethodStatus, wire.MethodFollow, wire.MethodScan, wire.MethodGet:
		return role != cluster.Spare
	case wire.MethodPoll, wire.MethodRevocations, wire.MethodMembership, wire.MethodProtocols, wire.MethodStoreProtocol:
		return true
	case wire.MethodPublish:
		return trusted || role == cluster.Versions
	case wire.MethodReach, wire.MethodFindTrail, wire.MethodHasHeard:
		return role == cluster.Admin || role == cluster.Versions
	case wire.MethodPromiseProtocol:
		return role == "admin"
	case wire.MethodGatewayKeys, wire.MethodDepositKeys:
		return role == cluster.Gateway
	case wire.MethodTestify:
		return role == cluster.Permissions || role == cluster.Versions
	default:
		return trusted || role == p.self.Role
	}
}
