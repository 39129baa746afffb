package write

import (
	"context"
	"slices"
	"time"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster/protocol"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/gateway/lanes"
	"larkmoor.example/picket/internal/schema/wire"
)

// A write waits for raisePatience while the stores of an earlier release rise, and asks them every askRaiseEvery.
const raisePatience, askRaiseEvery = lanes.WriteTimeout / 2, 20 * time.Millisecond

// protocolOf asks a store for its protocol.
type protocolOf func(context.Context, token.Store) (uint32, error)

func (w *write) protocolOf(ctx context.Context, of token.Store) (uint32, error) {
	found, err := w.Stores[of].Get(ctx, &wire.GetRequest{})
	return found.GetPosition().ProtocolInForce(), err
}

// awaitProtocol keeps a command from a store whose protocol is older than any that this binary speaks, until
// upgrade.RaiseToOldest has raised it. That store would ignore some fields, such as a key's confinement.
// The stores are asked only until this node has heard from both.
func awaitProtocol(ctx context.Context, to token.Store, body any, ask protocolOf) error {
	for began := time.Now(); !protocol.IsKnownAndSpoken(); {
		if isRaised, err := isRaisedFor(ctx, to, body, ask); isRaised || err != nil {
			return err
		}
		if time.Since(began) > raisePatience || !clock.Sleep(ctx, askRaiseEvery) {
			return refusal.Unavailable(refusal.CatchingUp, "the data of an earlier release has yet to be upgraded: try again, or see picket status")
		}
	}
	return nil
}

// isRaisedFor has a move wait for the version store too, which rises once the earlier moves have been noted.
func isRaisedFor(ctx context.Context, to token.Store, body any, ask protocolOf) (bool, error) {
	inForce, err := ask(ctx, to)
	if cmd, ok := body.(*wire.PermissionCommand); ok && err == nil && inForce == protocol.Own.Oldest && mayMove(cmd) {
		inForce, err = ask(ctx, token.Versions)
	}
	return err == nil && inForce >= protocol.Own.Oldest, err
}

// mayMove reports whether a command may give something another folder or another id.
func mayMove(cmd *wire.PermissionCommand) bool {
	var req picketv1.WritePermissionsRequest
	return req.UnmarshalVT(cmd.Request) != nil || slices.ContainsFunc(req.Changes, func(change *picketv1.PermissionChange) bool {
		return change.GetCopyRestrictions() != nil || change.GetAdd().GetRelation() == "parent" || change.GetRemove().GetRelation() == "parent"
	})
}
