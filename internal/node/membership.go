package node

import (
	"context"
	"slices"
	"time"

	"larkmoor.example/picket/internal/audit/copies"
	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/controller"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
)

const joinTimeout = 5 * time.Second

// serveMembership answers the calls of operators, the controller and other nodes about who is in the cluster.
func (p *process) serveMembership() {
	p.server.Handle(wire.MethodMembership, transport.Handler(func(_ context.Context, theirs *wire.Membership) (*wire.Membership, error) {
		_, known := p.live.Membership()
		if known == nil || known.Digest == theirs.Digest {
			return &wire.Membership{Digest: known.GetDigest()}, nil
		}
		return known, nil
	}))
	p.server.Handle(wire.MethodPublish, transport.Handler(func(_ context.Context, heard *wire.Membership) (*wire.Empty, error) {
		return &wire.Empty{}, p.live.Learn(heard.Encoded)
	}))
	p.server.Handle(wire.MethodReach, transport.Handler(func(ctx context.Context, req *wire.ReachRequest) (*wire.ReachResponse, error) {
		ctx, cancel := context.WithTimeout(ctx, controller.PingTimeout)
		defer cancel()
		_, listed := p.live.Config().Node(req.Name)
		return &wire.ReachResponse{Reached: listed && controller.Ping(ctx, p.partners.To(req.Name))}, nil
	}))
}

// askMembership learns what a store replica or a gateway knows.
func (p *process) askMembership(ctx context.Context, name string) {
	ctx, cancel := context.WithTimeout(ctx, exchangeEvery)
	defer cancel()
	_, known := p.live.Membership()
	var heard wire.Membership
	_ = p.partners.To(name).Call(ctx, wire.MethodMembership, &wire.Membership{Digest: known.GetDigest()}, &heard) // it has another turn
	if err := p.live.Learn(heard.Encoded); err != nil {
		p.misfitLog.Do(func() { p.log.Warn("keeping the last good membership", "from", name, "error", err) })
	}
}

// join asks at the addresses in turn, until one has given the membership or ctx ends. The node runs meanwhile, so that
// an address that has gone out of use holds up no restart.
func (p *process) join(ctx context.Context, addrs []string) {
	for turn := 0; len(addrs) > 0; turn++ {
		brief, cancel := context.WithTimeout(ctx, joinTimeout)
		err := p.keys.Join(brief, addrs[turn%len(addrs)])
		if cancel(); err != nil && turn < len(addrs) {
			p.log.Warn("can't join at this address yet", "address", addrs[turn], "error", err)
		}
		if err == nil || !clock.Sleep(ctx, exchangeEvery) {
			return
		}
	}
}

// control runs the controller whenever this replica of the version store leads, until ctx ends.
func (p *process) control(ctx context.Context, permissions *store.Client) {
	versions := store.NewClient(p.voters(cluster.Versions), p.dial)
	defer versions.Close()
	live := &controller.Live{
		Name: p.self.Name, Config: p.live, Server: p.server, Peers: p.partners, Log: p.log,
		Stores: [2]*store.Client{token.Permissions: permissions, token.Versions: versions},
	}
	p.controller.Store(live)
	live.Run(ctx)
}

// serveTrailSearch has a gateway tell the controller whether another's audit trail would outlast its disk.
func (p *process) serveTrailSearch(versions *store.Client) {
	keepers := copies.Nodes{Config: p.live.Config, To: func(name string) copies.Node {
		if name == p.self.Name {
			return &copies.Keeper{Name: name, Data: trail.OnDisk(p.self.DataDir)}
		}
		return copies.Remote(p.partners.To(name))
	}}
	p.server.Handle(wire.MethodFindTrail, transport.Handler(func(ctx context.Context, req *wire.ListTrailRequest) (*wire.Empty, error) {
		anchors, err := trail.ReadAnchors(ctx, versions)
		if err != nil {
			return nil, err
		}
		survey := keepers.Survey(ctx, req.Gateway)
		if survey.HasEveryChain(ctx, anchors) {
			return &wire.Empty{}, nil
		}
		if survey.AddArchived(ctx, versions, anchors, 0); !survey.HasEveryChain(ctx, anchors) {
			err = refusal.Unavailable(refusal.Unreachable, "no node that answers has the audit trail of %s", req.Gateway)
		}
		return &wire.Empty{}, err
	}))
}

// appendRepairs adds the controller's account to an encoded wire.NodeStatus.
func (p *process) appendRepairs(status []byte) []byte {
	live, more := p.controller.Load(), &wire.NodeStatus{}
	if live == nil {
		return status
	}
	for _, note := range live.Notes() {
		more.Warnings = append(more.Warnings, "repair: "+note)
	}
	encoded, _ := more.MarshalVT() // it has no errors to give
	return slices.Concat(status, encoded)
}
