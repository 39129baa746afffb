package mirror

import (
	"larkmoor.example/picket/internal/consistency/access"
	"larkmoor.example/picket/internal/schema/keys"
)

// appendLeaverHints appends the groups that some principals have left. Shards follow the rest of what a departure needs.
func (s *state) appendLeaverHints(hints [][]byte, principals []access.Principal) [][]byte {
	prefix := make([]byte, 0, usualKeySize)
	for _, p := range principals {
		prefix = keys.AppendFactPrefix(prefix[:0], keys.Principals, s.principals.name(id(p)))
		for _, group := range s.departures.shard(prefix).Left[string(prefix)] {
			hints = append(hints, keys.LeaverHint(group.Name, group.Epoch))
		}
	}
	return hints
}
