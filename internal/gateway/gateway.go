package gateway

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/moby/locker"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/audit"
	"larkmoor.example/picket/internal/clock"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/consistency/mirror"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/content"
	"larkmoor.example/picket/internal/embed"
	"larkmoor.example/picket/internal/embed/endpoint"
	"larkmoor.example/picket/internal/fanout"
	"larkmoor.example/picket/internal/gateway/credential"
	"larkmoor.example/picket/internal/gateway/review"
	"larkmoor.example/picket/internal/gateway/search"
	"larkmoor.example/picket/internal/store"
	"larkmoor.example/picket/internal/transport"
	"larkmoor.example/picket/internal/wire"
)

// Config is what a gateway needs of its process.
type Config struct {
	Node cluster.Node
	// Listen, if set, is the API's address in place of the node's.
	Listen  string
	Cluster *cluster.Live
	Server  *transport.Server
	// Dial returns a new connection each time.
	Dial func(name string) *transport.Peer
	// Revocations are those of the nodes' certificates.
	Revocations transport.Gossiper
	// RetiredGateways counts the removed gateways that the process knows of.
	RetiredGateways func() int
	// OnStart, if set, is given the check behind /readyz.
	OnStart func(isReady func() bool)
	// Stores is indexed by token.Store.
	Stores [2]*store.Client
	Space  embed.Space
	// Endpoint is nil unless the cluster embeds text through one.
	Endpoint *endpoint.Client
	Clock    clock.Clock
	Log      *slog.Logger
	Metrics  prometheus.Registerer
}

type gateway struct {
	Config
	secrets   secrets
	auth      *credential.Authenticator
	tokens    token.Codec
	sealer    *content.Sealer
	follower  *mirror.Follower
	index     *fanout.Index
	searches  *search.Service
	audit     *audit.Service
	review    *review.Service
	peers     *transport.Peers
	metrics   *metrics
	placed    atomic.Pointer[placed]
	health    atomic.Pointer[wire.NodeStatus]
	lanes     *lanes
	embedding embeddingLanes
	spare     spareVectors
	past      recentPast
	retries   locker.Locker
	traces    traceQueue

	// unmirrored is the newest fence of the permission store that was taken for a credential while there was no mirror.
	unmirrored floor
	// valueChecks is for checkValues.
	valueChecks sharedChecks
	// markFault says which retractions have long been without marks. It is nil if none has.
	markFault atomic.Pointer[string]
	// seeksForgotten says that seekForgotten is in the middle of a long history, or has yet to save what it found.
	seeksForgotten atomic.Bool
	// keptFaults is what checkKept last found, or nil until it has looked.
	keptFaults atomic.Pointer[[]string]
	// keptWarnings is the rest of what it found.
	keptWarnings atomic.Pointer[[]string]
	// sweepRefusal points to the error, perhaps nil, with which the store answered the last sweep of kept versions.
	sweepRefusal atomic.Pointer[error]
	// queue has the totals of the review queue, once they have been read.
	queue atomic.Pointer[picketv1.ListQuestionsResponse]
	// reach is what watchShardReach has concluded, or nil until it has looked.
	reach atomic.Pointer[reachVerdict]
	// hurryEpoch asks for the staging epoch to be closed early.
	hurryEpoch atomic.Bool
	// uncheckedLog paces a message that anyone can cause.
	uncheckedLog rate.Sometimes
}

// Run serves until ctx ends, and then finishes the requests under way.
func Run(ctx context.Context, cfg Config) error {
	adminKey, err := cfg.Cluster.Config().AdminKey()
	if err != nil {
		return err
	}
	g := &gateway{Config: cfg, lanes: newLanes(), embedding: newEmbeddingLanes()}
	peers := transport.NewPeers(cfg.Dial)
	defer peers.Close()
	g.peers = peers
	if err := g.startSecrets(peers); err != nil {
		return err
	}
	g.traces.open(cfg.Node.DataDir)
	g.noteRemovals()
	g.uncheckedLog.Interval = 10 * time.Second
	g.auth = credential.NewAuthenticator(adminKey, credentialRecords{g})
	g.auth.OnProviderFailure(func(cause error) {
		g.uncheckedLog.Do(func() { g.Log.Warn("the sign-in provider's keys could not be fetched", "cause", cause) })
	})
	g.auth.Resource = cfg.Node.URL + credential.MCPPath
	g.follower = mirror.NewFollower(cfg.Stores, cfg.Clock, cfg.Log)
	g.index = fanout.New(cfg.Cluster, cfg.Dial, g.sealer)
	g.index.PreferZoneOf(cfg.Node.Name)
	g.audit = audit.New(audit.Config{
		Node: cfg.Node, Cluster: cfg.Cluster, Server: cfg.Server, Dial: cfg.Dial, Stores: cfg.Stores,
		Tokens: g.tokens, Clock: cfg.Clock, Log: cfg.Log, Metrics: cfg.Metrics, Snapshot: g.snapshotNow,
	})
	g.review = review.New(review.Config{
		Name: cfg.Node.Name, Server: cfg.Server, Peers: peers, Permissions: cfg.Stores[token.Permissions],
		Gateways: func() []string { return cluster.Names(cfg.Cluster.Config().ByRole(cluster.Gateway)) },
		Tokens:   g.tokens, Mirror: g.follower.Mirror, Snapshot: g.snapshotNow,
	})
	g.health.Store(&wire.NodeStatus{Problem: "starting"})
	g.metrics, g.searches = newMetrics(g), g.newSearches()
	cfg.Server.Handle(wire.MethodStatus, transport.Handler(g.status))
	cfg.Server.Handle(wire.MethodShardReach, transport.Handler(g.tellShardReach(ctx)))
	if cfg.OnStart != nil {
		cfg.OnStart(g.isReady)
	}

	background, stop := context.WithCancel(context.WithoutCancel(ctx)) // it outlives the last request
	var workers sync.WaitGroup
	defer workers.Wait()
	defer stop()
	for _, work := range []func(context.Context){g.follower.Run, g.index.Run, g.audit.Run, g.watchHealth, g.watchShardReach, g.advanceEpochs, g.recordRetention, g.watchIndexLag, g.markRetracted, g.writeTraces, g.watchRemovals, g.seekForgotten, g.dropKept, g.checkKept, g.watchQuestions, g.sampleRevisions, g.lanes.regulate} {
		workers.Go(func() { work(background) })
	}
	return g.serve(ctx)
}
