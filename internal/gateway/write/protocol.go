package write

import (
	"context"

	"larkmoor.example/picket/internal/cluster/protocol"
	"larkmoor.example/picket/internal/schema/wire"
)

// fitProtocol leaves out of a command what some replica of its store may not know yet.
// The store's protocol may have risen before this gateway hears of that, so it is asked.
func fitProtocol(ctx context.Context, command any, get func(context.Context, *wire.GetRequest) (*wire.GetResponse, error)) error {
	if protocol.InForce(wire.LoadsProtocol) || wire.FitsProtocol6(command) {
		return nil
	}
	found, err := get(ctx, &wire.GetRequest{})
	if err == nil && found.GetPosition().ProtocolInForce() < wire.LoadsProtocol {
		wire.FitProtocol6(command)
	}
	return err
}
