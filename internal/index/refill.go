package index

import (
	"context"

	"golang.org/x/time/rate"
)

// refillRate is how many bytes a second a replica copies before it serves. Its peers are answering its share of the
// searches meanwhile. A slower copy of the largest segments would outlast the time for which those peers put off erasing
// them. journal/repair.md has the measurements.
const refillRate = 100 << 20

func newRefillLimiter() *rate.Limiter { return rate.NewLimiter(refillRate, replyLimit) }

// paceRefill follows each reply that has brought segments or content.
func (n *node) paceRefill(ctx context.Context, bytes int) {
	if !n.view.Load().serving {
		_ = n.refill.WaitN(ctx, min(bytes, replyLimit)) // the next call fails if ctx has ended
	}
}
