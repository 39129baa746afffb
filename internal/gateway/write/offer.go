package write

import (
	"context"

	"connectrpc.com/connect"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/wire"
)

// restrictsDocuments reports whether a command of the version store may take text out of service. It takes nil too.
func restrictsDocuments(cmd *wire.VersionCommand) bool {
	return len(cmd.GetRetracts())+len(cmd.GetWithdrawals()) > 0 || cmd.GetExpire() != nil || cmd.GetRetention().GetPurge() != nil
}

// offer gives the command to its store once. A request may make several writes, and a refusal for overload says that
// nothing was done. So once one has been saved, the refusal of another is an unavailable.
func (w *write) offer(ctx context.Context) (*wire.Outcome, error) {
	outcome, err := w.offerInTurn(ctx)
	arrived, _ := ctx.Value(arrivalKey{}).(arrival)
	switch {
	case arrived.wrote == nil:
	case err == nil:
		arrived.wrote.Store(true)
	case connect.CodeOf(err) == connect.CodeResourceExhausted && arrived.wrote.Load():
		err = refusal.Unavailable(refusal.Overload,
			"the %s has too many writes waiting, and only a part of this one was done: retry later with the same request_id", w.store)
	}
	return outcome, err
}

func (w *write) offerInTurn(ctx context.Context) (*wire.Outcome, error) {
	if w.restricts {
		return w.Stores[w.store].Restrict(ctx, w.command)
	}
	done, err := w.Lanes.OpenGrant(ctx)
	if err != nil {
		return nil, err
	}
	defer done()
	return w.Stores[w.store].Write(ctx, w.command)
}
