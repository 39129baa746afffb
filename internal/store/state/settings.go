package state

import (
	"bytes"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// retentionProtocol is the first whose entries go by the store's own record of how long history is kept. Earlier ones
// carry the setting of whichever replica led.
const retentionProtocol = 5

// historyKeep returns how long history is kept as of an entry, in milliseconds. 0 is for ever.
func (s *State) historyKeep(entry *wire.LogEntry) uint64 {
	if entry.Protocol < retentionProtocol {
		return entry.HistoryKeepMs
	}
	return s.header.Position.HistoryKeepMs
}

// noteRetention copies a change of that record to the position, so that no entry needs to read it.
func noteRetention(position *wire.Position, ops []*wire.Op) {
	for _, op := range ops {
		if !bytes.Equal(op.Key, keys.RetentionKey) {
			continue
		}
		var retention wire.Retention
		if op.Deleted || retention.UnmarshalVT(op.Value) != nil {
			retention.HistoryKeepMs = 0 // in doubt, nothing is dropped
		}
		position.HistoryKeepMs = retention.HistoryKeepMs
	}
}
