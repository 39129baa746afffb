package write

import (
	"context"
	"encoding/binary"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
)

// dueInterval is well under the step back that the clocks may take unnoticed in any case.
const dueInterval = 200 * time.Millisecond

// recordDueTimes has an idle cluster make a write once an expiry or an end has come. Every write records the time, so
// clocks that go back afterwards can't bring the document or the grant back.
func (svc *Service) recordDueTimes(ctx context.Context) {
	var seen token.Pair
	clock.Every(ctx, dueInterval, func() {
		m, err := svc.Follower.Mirror()
		now := svc.Follower.Fencer.PastTime()
		if err != nil || now == 0 {
			return
		}
		if latest := m.Progress().Received; latest != seen { // other writes record it, and would make the search costly
			seen = latest
			return
		}
		stored := m.Control(token.Versions, keys.DueTimeKey)
		recorded, _ := binary.Varint(stored)
		if recorded > now+time.Second.Microseconds() { // the clocks were ahead, and have been reset
			recorded = 0
		}
		if _, nothingIsDue := m.Due(recorded, now, 0); !nothingIsDue {
			svc.SwapControl(ctx, token.Versions, keys.DueTimeKey, stored, binary.AppendVarint(nil, now))
		}
	})
}
