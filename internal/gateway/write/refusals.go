package write

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/base/refusal"
)

// A refused put has been sent and read whole. Thousands of callers who repeat at once would spend the processors on that, which the
// puts under way need, and the searches. So beyond a rate, refusals are answered late. They hold no body and no place meanwhile.

const (
	refusalsASecond = 100
	// longestRefusal is about the work that a flow has waiting when it refuses, so its queue doesn't run dry.
	longestRefusal = 4 * time.Second
)

func newRefusalLimiter() *rate.Limiter { return rate.NewLimiter(refusalsASecond, refusalsASecond) }

type refusedKey struct{}

// SlowRefusals wraps the handler of puts and patches, outside whatever holds a request's resources. A refusal is short, so
// the server sends it only once the handler has returned.
func (svc *Service) SlowRefusals(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var isRefused atomic.Bool
		next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), refusedKey{}, &isRefused)))
		if isRefused.Load() {
			clock.Sleep(r.Context(), svc.pacing.delayOfRefusal(time.Now()))
		}
	})
}

func (p *pacing) delayOfRefusal(now time.Time) time.Duration {
	turn := p.refusals.ReserveN(now, 1)
	delay := turn.DelayFrom(now)
	if delay > longestRefusal {
		turn.CancelAt(now)
	}
	return min(delay, longestRefusal)
}

func errNotSoon(ctx context.Context) error {
	if isRefused, ok := ctx.Value(refusedKey{}).(*atomic.Bool); ok {
		isRefused.Store(true)
	}
	return refusal.Overloaded("this key's puts come faster than they can be made searchable, so this attempt did nothing: " +
		"send it again later with the same request_id, and fewer at a time")
}
