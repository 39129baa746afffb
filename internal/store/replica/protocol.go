package replica

import (
	"math"

	"larkmoor.example/picket/internal/schema/wire"
)

// protocolAfterRestart returns the protocol that the end of a hearing raises the store to, or 0. A release from before
// the version gate can neither run beside this one nor be gone back to, so its store needs no picket upgrade finalize.
func (r *Replica) protocolAfterRestart() uint32 {
	for index := r.log.Last().Index; index > r.log.Base().GetIndex(); index-- {
		var entry wire.LogEntry
		entries, err := r.log.Entries(index, index+1, math.MaxUint64)
		if err != nil || entry.UnmarshalVT(entries[0].Data) != nil {
			break
		}
		if len(entry.Command) == 0 && entry.Mint == 0 && !entry.Heard && entry.Fork == nil {
			continue // leaders log empty entries before a hearing has ended
		}
		if entry.Protocol >= wire.FirstLoggedProtocol {
			break
		}
		return wire.Protocol
	}
	return 0
}
