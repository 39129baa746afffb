package wire

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Protocol numbers everything that nodes must agree on: frames, messages, formats, and what each command does to a
// store. This is the newest that the binary speaks. Raise it in any release that changes one of those, and never
// decide by it what to do: package protocol says what the cluster may use.
const Protocol = 9

// MendsProtocol is that of release 0.4.1. It gates all that the release changes in messages, records and commands' effects.
const MendsProtocol = 9

// RulesProtocol is the first in which a move ends its old id, and revocations and ends travel as departures. It came with
// release 0.4.0, as did all that it gates.
const RulesProtocol = 8

// OldestProtocol is the oldest that the binary speaks, which is the last release's newest. Data of every earlier one
// still opens, and the gateways then raise its stores to this one.
const OldestProtocol = 7

// FirstLoggedProtocol is that of a store whose log has never raised it, as with the data of 0.2.0 and before.
const FirstLoggedProtocol = 5

// ProtocolInForce returns the store's protocol at this position.
func (p *Position) ProtocolInForce() uint32 { return max(p.GetProtocol(), FirstLoggedProtocol) }

// CheckKnown returns an error unless data is an encoding of m's type in which this
// release knows every field, at any depth. It doesn't read or change m.
func CheckKnown(data []byte, m protoreflect.ProtoMessage) error {
	return checkKnown(data, m.ProtoReflect().Descriptor())
}

func checkKnown(data []byte, message protoreflect.MessageDescriptor) error {
	fields := message.Fields()
	for len(data) > 0 {
		number, wireType, size := protowire.ConsumeField(data)
		if size < 0 {
			return fmt.Errorf("%s is malformed: %w", message.FullName(), protowire.ParseError(size))
		}
		field := fields.ByNumber(number)
		if field == nil {
			return fmt.Errorf("%s has the unknown field %d", message.FullName(), number)
		}
		if field.Message() != nil && wireType == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(data)
			inner, _ := protowire.ConsumeBytes(data[tagSize:])
			if err := checkKnown(inner, field.Message()); err != nil {
				return err
			}
		}
		data = data[size:]
	}
	return nil
}
