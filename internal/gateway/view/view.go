package view

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"larkmoor.example/picket/internal/base/admission"
	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/protocol"
	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/consistency/gate"
	"larkmoor.example/picket/internal/consistency/mirror"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/fanout"
	"larkmoor.example/picket/internal/gateway/lanes"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
	"larkmoor.example/picket/internal/text/embed"
	"larkmoor.example/picket/internal/text/embed/endpoint"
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
	// Partners are connections that the process has to every node, for rare and small calls.
	Partners *transport.Peers
	// Revocations are those of the nodes' certificates.
	Revocations transport.Gossiper
	// RetiredGateways counts the removed gateways that the process knows of.
	RetiredGateways func() int
	// ArchiveKnown, if set, is closed once the gateway knows whether the cluster keeps an archive.
	ArchiveKnown <-chan struct{}
	// MayAnswer, if set, returns an error while that archive may have fenced the cluster.
	MayAnswer func(_ context.Context, arrived time.Time) error
	// OnStart, if set, is given the check behind /readyz, and what to call before an orderly stop.
	OnStart func(isReady func() bool, giveNotice func())
	// Stores is indexed by token.Store.
	Stores [2]*store.Client
	Space  embed.Space
	// Endpoint is nil unless the cluster embeds text through one.
	Endpoint *endpoint.Client
	Clock    clock.Clock
	Log      *slog.Logger
	Metrics  prometheus.Registerer
}

// A View is what a gateway's reads and writes share: its mirror, its fences, and its ways to the other nodes.
type View struct {
	Config
	Tokens   token.Codec
	Sealer   *content.Sealer
	Follower *mirror.Follower
	// Gate makes all that a read may show. It is set at the start, once there is a service that compares values for it.
	Gate   *gate.Gate
	Index  *fanout.Index
	Peers  *transport.Peers
	Lanes  *lanes.Lanes
	placed atomic.Pointer[placed]
	// Unmirrored is the newest fence of the permission store that was taken for a credential while there was no mirror.
	Unmirrored Floor
}

// New signs and seals with the secrets that the host holds. The caller closes its peers.
func New(cfg Config, held [][]byte) *View {
	v := &View{
		Config: cfg, Tokens: token.NewCodec(held...), Sealer: content.NewSealer(held...).SealExpandedOnce(sealsExpanded),
		Follower: mirror.NewFollower(cfg.Stores, cfg.Clock, cfg.Log), Peers: transport.NewPeers(cfg.Dial),
		Lanes: lanes.New(admission.IsCongested),
	}
	v.Index = fanout.New(cfg.Cluster, cfg.Dial, v.Sealer)
	v.Index.PreferZoneOf(cfg.Node.Name)
	return v
}

// WatchIndexLag lets searches tell a replica that is far behind the stores.
func (v *View) WatchIndexLag(ctx context.Context) {
	v.Index.WatchLag(ctx, [2]fanout.Store{v.Stores[0], v.Stores[1]})
}

// CheckUnfenced returns an error while the cluster's archive may have fenced it.
func (v *View) CheckUnfenced(ctx context.Context) error { return v.CheckUnfencedSince(ctx, time.Now()) }

// CheckUnfencedSince also refuses a call that arrived before the archive put a store on hold.
func (v *View) CheckUnfencedSince(ctx context.Context, arrived time.Time) error {
	if v.MayAnswer == nil {
		return nil
	}
	return v.MayAnswer(ctx, arrived)
}

// sealsExpanded reports whether every node can read content whose seals are of its expanded text.
func sealsExpanded() bool { return protocol.InForce(wire.RulesProtocol) }
