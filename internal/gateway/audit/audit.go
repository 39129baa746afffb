// Package audit is a gateway's part of the audit: it records each response in
// the trail, copies the trail to another node, anchors it in the version store, and serves
// picket.v1.AuditService.
package audit

import (
	"context"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"larkmoor.example/picket/internal/audit/copies"
	"larkmoor.example/picket/internal/audit/past"
	"larkmoor.example/picket/internal/audit/shown"
	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
)

// Config is what the audit needs of its gateway.
type Config struct {
	Node    cluster.Node
	Cluster *cluster.Live
	Server  *transport.Server
	Dial    func(name string) *transport.Peer
	Stores  [2]*store.Client
	Tokens  token.Codec
	Clock   clock.Clock
	Log     *slog.Logger
	Metrics prometheus.Registerer
	// Partners is as in view.Config.
	Partners *transport.Peers
	// MayBegin, if set, is closed once the gateway may answer reads. Until then it has no chain, so it refuses them.
	MayBegin <-chan struct{}
	// Snapshot returns the snapshot that a query would get now.
	Snapshot func(context.Context) (token.Token, error)
}

// A Service implements picketv1connect.AuditServiceHandler. It is safe for concurrent use.
type Service struct {
	Config
	keeper  *copies.Keeper
	peers   *transport.Peers
	nodes   copies.Nodes
	indexes [2]*past.Index
	shown   *shown.Index
	witness *witness
	delay   prometheus.Histogram
	waits   waits
	// chain is nil until the store knows of it. problem then says why.
	chain   atomic.Pointer[chain]
	problem atomic.Pointer[string]
	// hasFailed says that some chain has failed, or could not begin.
	hasFailed atomic.Bool
	// tidied is nil until the first pass. tidyNow asks for the next.
	tidied  atomic.Pointer[tidyReport]
	tidyNow chan struct{}
	// archiveFailure is that of the last attempt to archive the trail.
	archiveFailure atomic.Pointer[error]
	// keptAfter is the version store's, as the last pass of tidying saw it.
	keptAfter atomic.Uint64
	// These keep auditors' questions from crowding out searches.
	explaining, scanning *semaphore.Weighted
}

// New returns a Service that records nothing, and so lets no response pass, until Run.
func New(cfg Config) *Service {
	s := &Service{
		Config: cfg, peers: transport.NewPeers(cfg.Dial), witness: newWitness(cfg.Stores),
		explaining: semaphore.NewWeighted(8), scanning: semaphore.NewWeighted(1),
		delay: promauto.With(cfg.Metrics).NewHistogram(prometheus.HistogramOpts{
			Namespace: "picket",
			Subsystem: "gateway",
			Name:      "trail_seconds",
			Help:      "Time that the audit trail adds to a response.",
			Buckets:   prometheus.ExponentialBuckets(0.0000625, 2, 16),
		}),
	}
	s.tidyNow = make(chan struct{}, 1)
	s.problem.Store(new("starting"))
	for of, name := range [2]string{token.Permissions: "permissions", token.Versions: "versions"} {
		dir := filepath.Join(cfg.Node.DataDir, "history-index", name)
		s.indexes[of] = &past.Index{Dir: dir, Store: token.Store(of), Log: cfg.Log}
	}
	s.indexes[token.Versions].TopicBuckets, s.indexes[token.Versions].TopicOf = topicBuckets, topicOf
	s.indexes[token.Permissions].TopicBuckets, s.indexes[token.Permissions].TopicOf = []keys.Bucket{keys.Pinned}, pinnedDocumentOf
	s.shown = &shown.Index{Dir: filepath.Join(cfg.Node.DataDir, "trail-index"), Log: cfg.Log}
	s.shown.MayBeArchived = func(segment trail.Segment) bool { return segment.Revision >= s.keptAfter.Load() }
	s.keeper = &copies.Keeper{Name: cfg.Node.Name, Data: trail.OnDisk(cfg.Node.DataDir), Open: s.openChain}
	s.keeper.Serve(cfg.Server, cfg.Cluster)
	s.nodes = copies.Nodes{Config: cfg.Cluster.Config, To: s.keeperOn}
	cfg.Server.Handle(wire.MethodWhoSaw, transport.Handler(s.whoSawHere))
	return s
}

func (s *Service) keeperOn(node string) copies.Node {
	if node == s.Node.Name {
		return s.keeper
	}
	return surveyedKeeper{copies.Remote(s.peers.To(node)), s, node}
}

// A surveyedKeeper needs no connection of its own to list an index node's copies. Those nodes are many, and seldom have any.
type surveyedKeeper struct {
	copies.Node
	service *Service
	name    string
}

func (k surveyedKeeper) List(ctx context.Context, req *wire.ListTrailRequest) (*wire.ListTrailResponse, error) {
	if node, _ := k.service.Cluster.Config().Node(k.name); node.Role == cluster.Index {
		return copies.Remote(k.service.Partners.To(k.name)).List(ctx, req)
	}
	return k.Node.List(ctx, req)
}

// Run keeps the trail until ctx ends, which must be after the last request has.
func (s *Service) Run(ctx context.Context) {
	defer s.peers.Close()
	var workers sync.WaitGroup
	for _, work := range []func(context.Context){s.witness.run, s.keepChains, s.keepTidy, s.keepArchived, s.keepIndexes} {
		workers.Go(func() { work(ctx) })
	}
	workers.Wait()
}
