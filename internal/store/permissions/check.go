package permissions

import (
	"context"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster/protocol"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
)

// CheckBody implements state.BodyChecker.
func (Machine) CheckBody(body []byte) error {
	var cmd wire.PermissionCommand
	if err := wire.CheckKnown(body, &cmd); err != nil {
		return err
	}
	if err := cmd.UnmarshalVT(body); err != nil {
		return err
	}
	return wire.CheckKnown(cmd.Request, &picketv1.WritePermissionsRequest{})
}

// Rehearsable implements state.Rehearsable.
func (Machine) Rehearsable() {}

// CheckUpgraded refuses a request with limits until no older node can be left, which would take a timed grant for a lasting
// one. The store's protocol rises only then. A gateway that hasn't heard of that yet asks it.
func CheckUpgraded(ctx context.Context, client *store.Client, req *picketv1.WritePermissionsRequest) error {
	if validate.UnderProtocol(req, protocol.Current()) == nil {
		return nil
	}
	found, err := client.Get(ctx, &wire.GetRequest{})
	if err != nil {
		return err
	}
	return validate.UnderProtocol(req, found.GetPosition().ProtocolInForce())
}
