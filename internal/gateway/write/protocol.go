package write

import (
	"context"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster/protocol"
	"larkmoor.example/picket/internal/schema/wire"
)

// requireProtocol keeps commands from a store whose protocol is older than any that this binary speaks. That store would
// ignore some of their fields, such as a key's confinement. It is asked only until this node has heard from both stores.
func requireProtocol(ctx context.Context, get func(context.Context, *wire.GetRequest) (*wire.GetResponse, error)) error {
	if protocol.IsKnownAndSpoken() {
		return nil
	}
	found, err := get(ctx, &wire.GetRequest{})
	if err == nil && found.GetPosition().ProtocolInForce() < protocol.Own.Oldest {
		return refusal.Unavailable(refusal.Held, "the cluster takes no writes, since its data is of an earlier release than the last: "+
			"start every node with this release, and run picket upgrade finalize")
	}
	return err
}
