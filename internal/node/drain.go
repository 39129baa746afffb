package node

import (
	"context"

	"connectrpc.com/connect"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/schema/wire"
)

const drainedProblem = "picket gateway remove or picket move has stopped it serving: " +
	"if that command did not finish, run it again, or restart the node to keep it"

// runUntilDrained runs a gateway, which the operator may stop as a signal would. It then stays up without serving,
// so that its audit trail can be read and its supervisor doesn't restart it, until it is retired.
func (p *process) runUntilDrained(ctx context.Context) error {
	serving, drain := context.WithCancel(ctx)
	defer drain()
	stopped := make(chan struct{})
	p.server.Handle(wire.MethodDrain, transport.Handler(func(call context.Context, _ *wire.Empty) (*wire.Empty, error) {
		if transport.Caller(call).Role != cluster.Admin {
			return nil, refusal.New(connect.CodePermissionDenied, refusal.NoRight,
				"only the operator removes a gateway")
		}
		drain()
		select {
		case <-stopped:
			return &wire.Empty{}, nil
		case <-call.Done():
			return nil, call.Err()
		}
	}))
	if err := p.run(serving); err != nil || ctx.Err() != nil {
		return err
	}
	p.log.Info(drainedProblem)
	p.reportProblem(drainedProblem)
	close(stopped)
	<-ctx.Done()
	return nil
}
