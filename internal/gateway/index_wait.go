package gateway

import (
	"time"

	"larkmoor.example/picket/internal/consistency/token"
)

const (
	// indexGrace is how long a new gateway waits for the whole index before it calls itself ready to answer from a part.
	indexGrace = 15 * time.Second
	// returnGrace is the same for one that has not been ready for longOutage. It outlasts a failed dial and the next.
	returnGrace, longOutage = 5 * time.Second, 5 * time.Second
)

// An indexWait keeps a gateway from calling itself ready while its answers would be partial for only a moment more. One that
// was cut off may reach the stores before the shards, and the replicas that were cut off with it are far behind.
type indexWait struct {
	// It waits until then for every shard to have need.
	until time.Time
	need  token.Pair
	// unreadySince is zero unless the gateway's latest probe failed for another reason.
	unreadySince time.Time
}

func (w *indexWait) noteFailure(began time.Time) {
	if w.unreadySince.IsZero() {
		w.unreadySince = began
	}
}

// isOver takes the fence of a probe that has found nothing else wrong.
func (w *indexWait) isOver(now time.Time, fence token.Pair, indexHas func(token.Pair) bool) bool {
	if !w.unreadySince.IsZero() && now.Sub(w.unreadySince) >= longOutage && !now.Before(w.until) {
		w.until, w.need = now.Add(returnGrace), fence
	}
	if w.unreadySince = (time.Time{}); now.Before(w.until) && indexHas(w.need) {
		w.until = time.Time{}
	}
	return !now.Before(w.until)
}
