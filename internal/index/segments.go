package index

import (
	"context"
	"path/filepath"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/index/segment/segcopy"
	"larkmoor.example/picket/internal/index/shard"
	"larkmoor.example/picket/internal/schema/wire"
)

// openShard opens the saved segments, after copying a peer's if there are none.
func (n *node) openShard(ctx context.Context) *shard.Shard {
	dir := filepath.Join(n.Node.DataDir, "segments")
	exchange := segcopy.New(segcopy.Config{
		Dir: dir, Self: n.Node.Name, Peers: n.shardPeers, Call: n.callForSegments, Log: n.Log,
	})
	if !shard.HasSaved(dir) {
		n.setView(&view{problem: "copying another replica's segments"})
		exchange.CopyAll(ctx)
	}
	s := shard.Open(dir, n.space, source{n}, n.Log)
	s.Share(exchange)
	n.exchange.Store(exchange)
	return s
}

// shardPeers returns the other replicas of this node's shard.
func (n *node) shardPeers() (names []string) {
	for _, other := range n.Cluster.Config().Shard(n.Node.Shard) {
		if other.Name != n.Node.Name {
			names = append(names, other.Name)
		}
	}
	return names
}

// callForSegments uses connections of its own, so that fresh content never waits behind a segment.
func (n *node) callForSegments(ctx context.Context, peer string, m wire.Method, req []byte) ([]byte, error) {
	var resp rawMessage
	err := n.segmentPeers.To(peer).Call(ctx, m, new(rawMessage(req)), &resp)
	n.paceRefill(ctx, len(resp))
	return resp, err
}

// A rawMessage is sent and received as it is, with no copy.
type rawMessage []byte

func (m *rawMessage) MarshalVT() ([]byte, error) { return *m, nil }

func (m *rawMessage) UnmarshalVT(data []byte) error {
	*m = data
	return nil
}

// serveSegments registers the calls with which peers copy this node's segments.
func (n *node) serveSegments() {
	errNoShard := refusal.Unavailable(refusal.CatchingUp, "%s has yet to open its shard", n.Node.Name)
	n.Server.Handle(wire.MethodListSegments, transport.Handler(
		func(context.Context, *wire.Empty) (*wire.SegmentOffers, error) {
			if exchange := n.exchange.Load(); exchange != nil {
				return exchange.List(), nil
			}
			return nil, errNoShard
		}))
	n.Server.Handle(wire.MethodReadSegment, transport.Handler(
		func(ctx context.Context, req *wire.ReadSegmentRequest) (*rawMessage, error) {
			exchange := n.exchange.Load()
			if exchange == nil {
				return nil, errNoShard
			}
			piece, err := exchange.Read(transport.Caller(ctx).Name, req)
			return new(rawMessage(piece)), err
		}))
}
