package permissions

import (
	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/wire"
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
