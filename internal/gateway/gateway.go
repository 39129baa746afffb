package gateway

import (
	"context"
	"errors"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/consistency/gate"
	"larkmoor.example/picket/internal/consistency/mirror"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/gateway/audit"
	"larkmoor.example/picket/internal/gateway/credential"
	"larkmoor.example/picket/internal/gateway/read"
	"larkmoor.example/picket/internal/gateway/read/review"
	"larkmoor.example/picket/internal/gateway/secrets"
	"larkmoor.example/picket/internal/gateway/view"
	"larkmoor.example/picket/internal/gateway/write"
	"larkmoor.example/picket/internal/gateway/write/loading"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// A gateway joins the services to HTTP, and checks each call's credential.
type gateway struct {
	*view.View
	secrets *secrets.Keeper
	reads   *read.Service
	writes  *write.Service
	auth    *credential.Authenticator
	audit   *audit.Service
	review  *review.Service
	metrics *metrics
	sources sourceNotes
	notices notices
	health  atomic.Pointer[wire.NodeStatus]
	// reach is what watchShardReach has concluded, or nil until it has looked.
	reach atomic.Pointer[reachVerdict]
	// pace is what it last measured of this gateway, and slow what it has concluded from that.
	pace     atomic.Pointer[wire.GatewayPace]
	slow     atomic.Pointer[paceVerdict]
	lateness clock.Lateness
	// uncheckedLog paces a message that anyone can cause.
	uncheckedLog rate.Sometimes
	// recollections has the answers that othersAdminKeys has had.
	recollections sync.Map
}

// Run serves until ctx ends, and then finishes the requests under way.
func Run(ctx context.Context, cfg view.Config) error {
	adminKeyHash, err := cfg.Cluster.Config().AdminKeyHash()
	if err != nil {
		return err
	}
	held, err := cfg.Cluster.Config().GatewaySecrets()
	if err != nil {
		return err
	}
	g := &gateway{View: view.New(cfg, held)}
	defer g.Peers.Close()
	g.Follower.File = filepath.Join(cfg.Node.DataDir, mirror.FileName)
	g.Gate = gate.New(gate.Following(g.Follower, g.Stores), g.Tokens, g.compareValues)
	if g.Endpoint != nil {
		g.Gate.TieVectors()
	}
	g.secrets = secrets.New(g.View, held)
	g.writes = write.New(g.View, g.secrets)
	g.secrets.SwapControl = g.writes.SwapControl
	g.reads = read.New(g.View)
	g.writes.Reads = g.reads
	g.uncheckedLog.Interval = 10 * time.Second
	g.auth = credential.NewAuthenticator(adminKeyHash, credentialRecords{g})
	g.auth.RememberAdminKeysIn(cfg.Node.DataDir)
	g.auth.OnProviderFailure(func(cause error) {
		g.uncheckedLog.Do(func() { g.Log.Warn("the sign-in provider's keys could not be fetched", "cause", cause) })
	})
	g.auth.Resource = cfg.Node.URL + credential.MCPPath
	g.audit = audit.New(audit.Config{
		Node: cfg.Node, Cluster: cfg.Cluster, Server: cfg.Server, Dial: cfg.Dial, Partners: cfg.Partners, Stores: cfg.Stores,
		Tokens: g.Tokens, Clock: cfg.Clock, Log: cfg.Log, Metrics: cfg.Metrics, Snapshot: g.Gate.SnapshotNow,
		MayBegin: cfg.ArchiveKnown,
	})
	g.review = review.New(review.Config{
		Name: cfg.Node.Name, Server: cfg.Server, Peers: g.Peers, Permissions: cfg.Stores[token.Permissions],
		Gateways: func() []string { return cluster.Names(cfg.Cluster.Config().ByRole(cluster.Gateway)) },
		Tokens:   g.Tokens, Mirror: g.Follower.Mirror, Snapshot: g.Gate.SnapshotNow,
	})
	g.health.Store(&wire.NodeStatus{Problem: "starting"})
	g.metrics = newMetrics(g)
	cfg.Server.Handle(wire.MethodStatus, transport.Handler(g.status))
	cfg.Server.Handle(wire.MethodShardReach, transport.Handler(g.tellShardReach(ctx)))
	cfg.Server.Handle(wire.MethodReloadMirror, transport.Handler(g.reloadMirror(ctx)))
	if cfg.OnStart != nil {
		cfg.OnStart(g.isReady, func() { g.giveNotice(ctx) })
	}

	background, stop := context.WithCancel(context.WithoutCancel(ctx)) // it outlives the last request
	var workers sync.WaitGroup
	defer workers.Wait()
	defer stop()
	for _, work := range []func(context.Context){
		g.Follower.Run, g.Index.Run, g.audit.Run, g.writes.Run, g.watchHealth, g.watchShardReach, g.WatchIndexLag, g.Lanes.Regulate,
		g.depositKeys, g.lateness.Run, g.WatchEndpoint,
	} {
		workers.Go(func() { work(background) })
	}
	return g.serve(ctx)
}

// compareValues is the gate's gate.CompareValues.
func (g *gateway) compareValues(ctx context.Context, doc string, version uint64) (fingerprint.Marks, error) {
	found, err := g.writes.Loading().CheckValues(ctx, doc, version)
	if errors.Is(err, loading.ErrSuperseded) {
		err = gate.ErrReplaced
	}
	return found, err
}
