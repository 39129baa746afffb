package versions

import "larkmoor.example/picket/internal/schema/wire"

// CheckBody implements state.BodyChecker.
func (Machine) CheckBody(body []byte) error { return wire.CheckKnown(body, &wire.VersionCommand{}) }
