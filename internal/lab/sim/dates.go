package sim

import (
	"time"

	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/replica"
)

// noteTie has a write count as sent by its gateway's clock, if that is behind and nothing can show it. Beside a lone
// replica whose time floor is earlier still, the gateway sees just what it would if that replica's clock were ahead.
func (g *gateway) noteTie(wr *write) {
	own := g.Now().UnixMicro()
	if g.w.voters[wr.store] == 1 && own >= g.floors[wr.store]-replica.DateTolerance.Microseconds() {
		wr.sentAt = min(wr.sentAt, own)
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
