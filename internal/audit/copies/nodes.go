package copies

import (
	"context"
	"time"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/schema/wire"
)

// callTimeout bounds a call to a node that has just been heard from.
const callTimeout = 20 * time.Second

// Nodes is the cluster, as the keepers of trails.
type Nodes struct {
	Config func() *cluster.Config
	To     func(name string) Node
}

// Remote returns the keeper at the other end of a connection.
func Remote(peer *transport.Peer) Node { return remote{peer} }

type remote struct{ peer *transport.Peer }

func call[R transport.Message](ctx context.Context, r remote, m wire.Method, req transport.Message, resp R) (R, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return resp, r.peer.Call(ctx, m, req, resp)
}

func (r remote) List(ctx context.Context, req *wire.ListTrailRequest) (*wire.ListTrailResponse, error) {
	return call(ctx, r, wire.MethodListTrail, req, &wire.ListTrailResponse{})
}

func (r remote) Read(ctx context.Context, req *wire.ReadTrailRequest) (*wire.ReadTrailResponse, error) {
	return call(ctx, r, wire.MethodReadTrail, req, &wire.ReadTrailResponse{})
}

func (r remote) Write(ctx context.Context, req *wire.WriteTrailRequest) (*wire.WriteTrailResponse, error) {
	return call(ctx, r, wire.MethodWriteTrail, req, &wire.WriteTrailResponse{})
}

func (r remote) Prune(ctx context.Context, req *wire.PruneTrailRequest) (*wire.Empty, error) {
	return call(ctx, r, wire.MethodPruneTrail, req, &wire.Empty{})
}

// SendOver returns a Sender that uses some connections. Its answers arrive on their readers.
func SendOver(peers *transport.Peers) Sender {
	return func(keeper string, req *wire.WriteTrailRequest, timeout time.Duration, done func(*wire.WriteTrailResponse, error)) {
		body, err := req.MarshalVT()
		if err != nil {
			done(nil, err)
			return
		}
		peers.To(keeper).Go(wire.MethodWriteTrail, body, timeout, func(reply []byte, err error) {
			resp := &wire.WriteTrailResponse{}
			if err == nil {
				err = resp.UnmarshalVT(reply)
			}
			done(resp, err)
		})
	}
}

// Ping finds out whether a node answers in time.
func (n Nodes) Ping(ctx context.Context, name string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, err := n.To(name).List(ctx, &wire.ListTrailRequest{})
	return err
}
