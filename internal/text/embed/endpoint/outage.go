package endpoint

import (
	"sync"
	"time"
)

// An outage begins when a query has failed in a way that may pass, and no call has been answered since that query began.
// So one text that the service chokes on begins none while others are served. It ends with any answer that a search could
// have waited for.
type outage struct {
	// patience is how long a search waits for its vector.
	patience time.Duration
	// begun wakes Client.Watch.
	begun chan struct{}

	mu sync.Mutex
	// failure is nil unless there is an outage.
	failure    *callError
	lastAnswer time.Time
}

// cause returns nil unless there is an outage.
func (o *outage) cause() *callError {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.failure
}

func (o *outage) noteAnswer(began time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if now := time.Now(); now.Sub(began) < o.patience {
		o.failure, o.lastAnswer = nil, now
	}
}

// noteFailure also ends an outage, for a failure that won't pass. The service answers those at once, and with their cause.
func (o *outage) noteFailure(began time.Time, failure *callError) {
	o.mu.Lock()
	defer o.mu.Unlock()
	switch {
	case failure.kind != passing && failure.kind != limited:
		o.failure = nil
	case o.lastAnswer.Before(began):
		o.failure = failure
		select {
		case o.begun <- struct{}{}:
		default:
		}
	}
}
