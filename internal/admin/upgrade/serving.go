package upgrade

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/protocol"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/wire"
)

// GatewayServesUnder reports whether some gateway is ready that speaks nothing later than a protocol.
func GatewayServesUnder(ctx context.Context, s *operator.Session, protocol uint32) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	var serves atomic.Bool
	var asking sync.WaitGroup
	for _, gateway := range s.Cluster.Config().ByRole(cluster.Gateway) {
		asking.Go(func() {
			peer, n, status := s.Peer(gateway.Name), node{Protocols: &wire.Protocols{}}, &wire.NodeStatus{}
			if peer.Call(ctx, wire.MethodProtocols, &wire.Protocols{}, n.Protocols) == nil && !n.speaks().Has(protocol+1) &&
				peer.Call(ctx, wire.MethodStatus, &wire.Empty{}, status) == nil && status.Ready {
				serves.Store(true)
			}
		})
	}
	asking.Wait()
	return serves.Load()
}

// SpokenBy returns the protocols that each node of a role speaks. One that is silent speaks none.
func SpokenBy(ctx context.Context, s *operator.Session, role cluster.Role) []protocol.Range {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	members := s.Cluster.Config().ByRole(role)
	spoken := make([]protocol.Range, len(members))
	var asking sync.WaitGroup
	for i, member := range members {
		asking.Go(func() {
			n := node{Protocols: &wire.Protocols{}}
			if s.Peer(member.Name).Call(ctx, wire.MethodProtocols, &wire.Protocols{}, n.Protocols) == nil {
				spoken[i] = n.speaks()
			}
		})
	}
	asking.Wait()
	return spoken
}
