package node

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/schema/wire"
)

// exchangeEvery is how often a node exchanges revocations with another.
const exchangeEvery = time.Second

// serveKeys answers the calls about certificates.
func (p *process) serveKeys() {
	p.server.Handle(wire.MethodRevocations, transport.Handler(
		func(_ context.Context, heard *wire.Revocations) (*wire.Revocations, error) {
			p.learn(heard)
			return p.keys.Revocations(), nil
		}))
	p.server.Handle(wire.MethodInstall, transport.Handler(p.install))
	promauto.With(p.metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "picket_node_certificate_seconds_left", Help: "Until the first of the node's certificates expires.",
	}, func() float64 { return time.Until(p.keys.Describe(p.self, &wire.NodeStatus{})).Seconds() })
}

func (p *process) learn(heard *wire.Revocations) {
	if err := p.keys.Learn(heard); err != nil && !p.saveFailed.Swap(true) {
		p.log.Warn("revocations can't be saved, and will be learned again after a restart", "error", err)
	}
}

func (p *process) install(ctx context.Context, req *wire.InstallRequest) (*wire.Empty, error) {
	if transport.Caller(ctx).Role != cluster.Admin {
		return nil, refusal.New(connect.CodePermissionDenied, refusal.NoRight,
			"only the operator installs certificates")
	}
	if err := p.keys.Install(p.self, req); err != nil {
		return nil, refusal.New(connect.CodeFailedPrecondition, refusal.Conflict, "%s can't take the new keys: %v",
			p.self.Name, err)
	}
	if len(req.NodePair) > 0 || len(req.Authorities) > 0 {
		p.log.Info("installed new certificates")
	}
	if req.Redial {
		p.server.Redial()
	}
	return &wire.Empty{}, nil
}

// spreadRevocations exchanges revocations with other nodes, and asks them for the membership: all of
// them at the start, and then one a second. It closes started once the first exchanges have ended.
func (p *process) spreadRevocations(ctx context.Context, started chan<- struct{}) {
	var first sync.WaitGroup
	for _, name := range p.gossipPartners() {
		first.Go(func() { p.exchangeRevocations(ctx, name) })
	}
	for _, source := range p.fewGateways(p.live.Config().MembershipSources()) {
		first.Go(func() { p.askMembership(ctx, source.Name) })
	}
	first.Wait()
	close(started)
	for turn := rand.Uint32(); clock.Sleep(ctx, exchangeEvery); turn++ {
		partners := p.gossipPartners()
		p.exchangeRevocations(ctx, partners[turn%uint32(len(partners))])
		sources := p.fewGateways(p.live.Config().MembershipSources())
		p.askMembership(ctx, sources[rand.IntN(len(sources))].Name)
	}
}

// gossipPartners returns all the other nodes. Index nodes are many, so they leave each other out.
func (p *process) gossipPartners() (names []string) {
	for _, other := range p.fewGateways(p.live.Config().Nodes) {
		if other.Name != p.self.Name && (other.Role != cluster.Index || p.self.Role != cluster.Index) {
			names = append(names, other.Name)
		}
	}
	return names
}

// gatewayPartners is about how many gateways an index node gossips with, besides every store replica. All gateways
// call it in their turn anyway.
const gatewayPartners = 4

// fewGateways leaves out, for an index node, the gateways that are not its partners. Those are evenly spaced.
func (p *process) fewGateways(nodes []cluster.Node) []cluster.Node {
	spacing := len(p.live.Config().ByRole(cluster.Gateway)) / gatewayPartners
	if p.self.Role != cluster.Index || spacing < 2 {
		return nodes
	}
	return slices.DeleteFunc(slices.Clone(nodes), func(other cluster.Node) bool {
		return other.Role == cluster.Gateway && (other.Replica+p.self.Shard+p.self.Replica)%spacing != 0
	})
}

func (p *process) exchangeRevocations(ctx context.Context, name string) {
	ctx, cancel := context.WithTimeout(ctx, exchangeEvery)
	defer cancel()
	var heard wire.Revocations
	_ = p.partners.To(name).Call(ctx, wire.MethodRevocations, p.keys.Revocations(), &heard) // it has another turn
	p.learn(&heard)
}

// appendKeys adds what is known of certificates and the configuration to an encoded wire.NodeStatus.
func (p *process) appendKeys(status []byte) []byte {
	config := p.live.Config().Clone()
	config.Settings.LogKeep, config.Settings.Embedding = p.settings.LogKeep, p.settings.Embedding // they need a restart
	more := &wire.NodeStatus{Config: config.Digest(), OldConnections: uint32(p.server.OldConnections())}
	p.keys.Describe(p.self, more)
	if broken := p.live.Broken(); broken != "" {
		more.Faults = append(more.Faults, "it couldn't start again with its cluster.json: "+broken)
	}
	encoded, _ := more.MarshalVT() // it has no errors to give
	return slices.Concat(status, encoded)
}
