package backup

import (
	"context"
	"encoding/binary"
	"time"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
)

// noteRelease records when a cluster was first released. If that fails, the audit only stays in doubt about later times too.
func noteRelease(ctx context.Context, s *operator.Session) {
	now := binary.AppendVarint(nil, time.Now().Truncate(time.Millisecond).UnixMicro()) // as --from is printed
	if _, err := s.Write(ctx, token.Versions, operator.Swap(keys.ReleasedKey, nil, now)); err != nil && !operator.Changed(err) {
		s.Say("The time of the release was not recorded, so picket audit who will go on searching the old cluster's trail: %v", err)
	}
}
