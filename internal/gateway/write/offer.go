package write

import (
	"cmp"
	"context"
	"math"

	"connectrpc.com/connect"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster/protocol"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/state"
)

const (
	// A command's budget is leastSteps, which take some tens of milliseconds, and one for each of its bytes.
	leastSteps = 20_000
	// A command of alwaysRehearsed bytes needs none.
	alwaysRehearsed = 128 << 10
	// A retraction or an expiry has leastClosingSteps, which take about a second, and closingSteps for each document.
	// An ordinary one needs 12, and 20 more for each id that it has had since.
	leastClosingSteps, closingSteps = 500_000, 200
)

// restrictsDocuments reports whether a command of the version store may take text out of service. It takes nil too.
func restrictsDocuments(cmd *wire.VersionCommand) bool {
	return len(cmd.GetRetracts())+len(cmd.GetWithdrawals())+len(cmd.GetRows()) > 0 || cmd.GetExpire() != nil || cmd.GetRetention().GetPurge() != nil
}

// mayOpenDocuments counts any expiry that is still to come, since it may be later than the last.
func mayOpenDocuments(cmd *wire.VersionCommand) bool {
	return len(cmd.GetPuts()) > 0 || cmd.GetExpire().GetIds() != nil && cmp.Or(cmd.Expire.GetExpires(), math.MaxInt64) > cmd.Time
}

// closedBy counts the documents that a caller names in a command that only retracts or dates some. It takes nil too.
func closedBy(cmd *wire.VersionCommand) uint32 {
	if len(cmd.GetOutcomes())+len(cmd.GetPuts())+len(cmd.GetMoves())+len(cmd.GetWithdrawals()) > 0 || cmd.GetRetention() != nil || cmd.GetAnswer() != nil {
		return 0
	}
	named := uint32(len(cmd.GetExpire().GetIds()))
	for _, r := range cmd.GetRetracts() {
		if !r.Implied {
			named++
		}
	}
	return named
}

// offer gives the command to its store once. A request may make several writes, and a refusal for overload says that
// nothing was done. So once one has been saved, the refusal of another is an unavailable.
func (w *write) offer(ctx context.Context) (*wire.Outcome, error) {
	outcome, err := w.offerWithinBudget(ctx)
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

// offerWithinBudget keeps a short request that turns out to be much work, such as a move of large folders, from holding the
// permission store's applying thread. The store gives up on it early, and then takes it as a rehearsed bulk write.
// The version store can rehearse nothing. It refuses such a request for several documents, and never one for a single one.
func (w *write) offerWithinBudget(ctx context.Context) (*wire.Outcome, error) {
	cmd := w.command
	cmd.MostSteps = 0
	if w.store == token.Permissions && !cmd.Rehearse && len(cmd.Body) < alwaysRehearsed && protocol.InForce(wire.MendsProtocol) {
		cmd.MostSteps = leastSteps + uint32(len(cmd.Body))
	}
	if named := closedBy(w.versions); named > 1 && protocol.InForce(wire.MendsProtocol) {
		cmd.MostSteps = leastClosingSteps + closingSteps*named
	}
	outcome, err := w.offerInTurn(ctx)
	if refusal.ReasonOf(err) != state.OverBudget {
		return outcome, err
	}
	if w.store == token.Versions {
		return nil, refusal.Invalid("nothing was done, since these documents have had so many other ids that the request " +
			"would hold up other retractions: send it in smaller parts")
	}
	again := func() (*wire.Outcome, error) { return w.offerInTurn(ctx) }
	return w.heavy.offer(ctx, cmd.Author, again, func() (*wire.Outcome, error) {
		cmd.MostSteps, cmd.Bulk, cmd.Rehearse = 0, true, true
		return again()
	})
}

func (w *write) offerInTurn(ctx context.Context) (*wire.Outcome, error) {
	if w.restricts && w.opensNothing {
		return w.Stores[w.store].OnlyRestrict(ctx, w.command)
	} else if w.restricts {
		return w.Stores[w.store].Restrict(ctx, w.command)
	}
	done, err := w.Lanes.OpenGrant(ctx)
	if err != nil && w.command.Fingerprint != nil { // its caller gave the request id, so it may be a repeat
		return w.Stores[w.store].Refuse(ctx, w.command)
	} else if err != nil {
		return nil, err
	}
	defer done()
	return w.Stores[w.store].Write(ctx, w.command)
}
