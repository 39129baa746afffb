package sim

import (
	"time"

	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/replica"
)

// noteTie has a write that has just arrived count as sent at its gateway's time, if that is behind and nothing can show it.
// If a lone replica's time floor is earlier still, both see just what they would if the replica's clock were ahead.
// floor is the one that the gateway had heard, which may be out of date.
func (n *node) noteTie(wr *write, gatewayTime, floor int64) {
	if n.w.voters[n.store] > 1 || gatewayTime >= wr.sentAt {
		return
	}
	if view, err := n.replica.View(0); err == nil { // a leader takes writes before it serves views
		floor = max(floor, view.Position.TimeFloor)
		view.Close()
	}
	if gatewayTime >= floor-replica.DateTolerance.Microseconds() {
		wr.sentAt = gatewayTime
	}
}

// checkDates takes the writes after a revision, which this replica is the first to show, so none is acknowledged yet.
// Each must be dated between half a second before its sending and now, whatever the clocks of its leader and gateway say.
func (n *node) checkDates(history, after uint64) {
	w := n.w
	batch, err := n.replica.Changes(&wire.FollowRequest{After: &wire.Point{History: history, Revision: after}, Audit: true})
	w.must(err)
	for _, change := range batch.Changes {
		wr := w.writeOf(change)
		if wr == nil {
			continue
		}
		if late := time.Duration(change.Time-w.trueTime()) * time.Microsecond; late > 0 {
			w.violate("dates: write %d is dated %v after it took effect", wr.number, late)
		}
		if early := time.Duration(wr.sentAt-change.Time) * time.Microsecond; early > 500*time.Millisecond {
			w.violate("dates: write %d is dated %v before it was sent", wr.number, early)
		}
	}
}
