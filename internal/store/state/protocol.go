package state

import (
	"larkmoor.example/picket/internal/cluster/protocol"
	"larkmoor.example/picket/internal/schema/wire"
)

// Protocol returns the store's protocol, which its leader's entries carry. Any goroutine may call it.
func (s *State) Protocol() uint32 { return max(s.protocol.Load(), wire.FirstLoggedProtocol) }

// loadProtocol refuses a state, opened or transferred, that this binary would apply entries to wrongly.
func (s *State) loadProtocol() error {
	position := s.header.Position
	s.protocol.Store(position.Protocol)
	if position.Point.History == 0 || position.Protocol <= wire.Protocol {
		return nil
	}
	return protocol.Own.Check(position.Protocol)
}

// settleProtocol decides the protocol by which an entry is applied. A leader may propose before it has applied a
// raise, so the entry's own number counts only if the store's isn't higher. It may also propose a mint before it has
// applied the first, so only the mint that takes effect counts.
func (s *State) settleProtocol(entry *wire.LogEntry, mints bool) error {
	raises := mints || entry.Heard || entry.Fork != nil
	if raises && entry.MintProtocol > wire.Protocol {
		return protocol.Own.Check(entry.MintProtocol)
	}
	if raises {
		s.raiseProtocol(entry.MintProtocol)
	}
	if entry.Protocol != 0 { // Raft's own empty entries have none
		entry.Protocol = max(entry.Protocol, s.header.Position.Protocol)
	}
	return nil
}

func (s *State) raiseProtocol(to uint32) {
	if position := s.header.Position; to > position.ProtocolInForce() {
		position.Protocol = to
		s.protocol.Store(to)
	}
}
