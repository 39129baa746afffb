package versions

import "larkmoor.example/picket/internal/wire"

// linking is what a writer remembers of the links while it applies one command.
type linking struct{}

// followLinks comes before a command's other work.
func (w *writer) followLinks(*wire.VersionCommand) {}
