package write

import (
	"context"
	"encoding/binary"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
)

const (
	// dueInterval is well under the step back that the clocks may take unnoticed in any case.
	dueInterval = 200 * time.Millisecond
	// dueLead is how long before an expiry or an end the recording begins.
	dueLead = 2 * dueInterval
)

// recordDueTimes has an idle cluster make writes from just before an expiry or an end until it has come. Every write
// records the time, so clocks that go back can't bring the document or the grant back, however soon they do.
func (svc *Service) recordDueTimes(ctx context.Context) {
	var watch dueWatch
	clock.Every(ctx, dueInterval, func() {
		m, err := svc.Follower.Mirror()
		now := svc.Follower.Fencer.PastTime()
		if err != nil || now == 0 {
			return
		}
		stored := m.Control(token.Versions, keys.DueTimeKey)
		recorded, _ := binary.Varint(stored)
		comesDue := func(after, through int64) bool {
			_, nothing := m.Due(after, through, 0)
			return !nothing
		}
		if watch.wantsWrite(m.Progress().Received, recorded, now, comesDue) {
			svc.SwapControl(ctx, token.Versions, keys.DueTimeKey, stored, binary.AppendVarint(nil, now))
		}
	})
}

// A dueWatch decides when to record the time. Its times are in microseconds since 1970.
type dueWatch struct {
	seen token.Pair
	// until is a time by which something is known to come due.
	until int64
}

func (w *dueWatch) wantsWrite(latest token.Pair, recorded, now int64, comesDue func(after, through int64) bool) bool {
	soon := now + dueLead.Microseconds()
	if recorded > now+time.Second.Microseconds() { // the clocks were ahead, and have been reset
		recorded = 0
	}
	isIdle := latest == w.seen // other writes record the time, and would make the search costly
	w.seen, w.until = latest, min(w.until, soon)
	if recorded >= w.until && isIdle && comesDue(recorded, soon) {
		w.until = soon
	}
	return recorded < w.until
}
