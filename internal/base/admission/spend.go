package admission

import "context"

// A request is admitted by an estimate of its cost. What it then turns out to need is added while it works, so that its
// user's and its caller's other requests wait for that too.
const (
	// usualRounds to the index are in the estimate. Each further one costs as much as a plain search.
	usualRounds = 3
	// mostSpent bounds the addition, so that a few requests can't fill a lane.
	mostSpent = 15
)

// Spend adds to the cost of the request that ctx belongs to, if that is working. It never waits.
func Spend(ctx context.Context, more int) {
	if t, ok := ctx.Value(TicketKey{}).(*Ticket); ok {
		t.spend(more)
	}
}

func (t *Ticket) spend(more int) {
	for _, place := range []*Ticket{t, t.guest.Load(), t.user.Load()} {
		if place != nil {
			place.spendInLane(more)
		}
	}
}

func (t *Ticket) spendInLane(more int) {
	t.lane.mu.Lock()
	defer t.lane.mu.Unlock()
	if t.used[busy] > 0 {
		more = min(more, mostSpent-t.spent)
		t.spent, t.cost = t.spent+more, t.cost+more
		t.take(cost, more)
	}
}
