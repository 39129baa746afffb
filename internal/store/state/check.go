package state

import (
	"fmt"

	"larkmoor.example/picket/internal/cluster/protocol"
	"larkmoor.example/picket/internal/schema/wire"
)

// A BodyChecker is a Machine whose commands' bodies have fields.
type BodyChecker interface {
	// CheckBody returns an error if Apply would ignore part of the body.
	CheckBody(body []byte) error
}

// CheckCommand returns an error unless this release understands all of an encoded
// wire.Command. A leader refuses such a command, so that none reaches the log.
func CheckCommand(machine Machine, encoded []byte) error {
	var command wire.Command
	if err := wire.CheckKnown(encoded, &command); err != nil {
		return err
	}
	if err := command.UnmarshalVT(encoded); err != nil {
		return err
	}
	if command.RaiseProtocol > wire.Protocol {
		return protocol.Own.Check(command.RaiseProtocol)
	}
	if checker, ok := machine.(BodyChecker); ok {
		return checker.CheckBody(command.Body)
	}
	return nil
}

// CheckEntry returns an error unless this release understands all of an encoded
// wire.LogEntry. A replica must stop at such an entry: applying the part that it
// understands would leave it with another state than its peers have.
func CheckEntry(machine Machine, data []byte) error {
	var entry wire.LogEntry
	if entry.UnmarshalVT(data) != nil {
		return nil // Apply reports the damage
	}
	if entry.Protocol > wire.Protocol {
		return fmt.Errorf("it was written with protocol %d, and this release has protocol %d",
			entry.Protocol, wire.Protocol)
	}
	if err := wire.CheckKnown(data, &entry); err != nil {
		return err
	}
	if entry.Protocol == 0 {
		return nil // protocol 1 logged clients' unknown fields, and every replica ignored them
	}
	return CheckCommand(machine, entry.Command)
}
