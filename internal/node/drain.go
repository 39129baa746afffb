package node

import (
	"context"
	"sync/atomic"

	"connectrpc.com/connect"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/schema/wire"
)

const drainedProblem = "picket gateway remove or picket move has stopped it serving: " +
	"if that command did not finish, run it again, or restart the node to keep it"

// A stopNotice is what a gateway does before an orderly stop. All of the process runs on meanwhile, since it still answers.
type stopNotice struct{ action atomic.Pointer[func()] }

func (n *stopNotice) set(action func()) { n.action.Store(&action) }

func (n *stopNotice) give() {
	if action := n.action.Load(); action != nil {
		(*action)()
	}
}

// delay returns a context that ends once told has ended and notice has been given. Its own stop waits for nothing.
func (n *stopNotice) delay(told context.Context) (context.Context, context.CancelCauseFunc) {
	ctx, stop := context.WithCancelCause(context.WithoutCancel(told))
	go func() {
		select {
		case <-told.Done():
			n.give()
			stop(context.Cause(told))
		case <-ctx.Done():
		}
	}()
	return ctx, stop
}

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
		p.notice.give()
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
