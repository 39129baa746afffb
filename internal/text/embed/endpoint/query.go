package endpoint

import (
	"context"
	"time"

	"larkmoor.example/picket/internal/base/clock"
)

const (
	// queryTimeout is how long a search waits for its vector.
	queryTimeout = 5 * time.Second
	// optionalRetries is how long a failed call is repeated for a search that can do without.
	optionalRetries = time.Second
	// loadTimeout is how long a service may take to load its model. Ollama allows itself as much.
	loadTimeout = 5 * time.Minute
	// watchPause lies between two calls that look for the end of an outage.
	watchPause = 500 * time.Millisecond
)

// QueryVector returns the vector to search by, or gives up after queryTimeout.
func (c *Client) QueryVector(ctx context.Context, text string) ([]float32, error) {
	return c.query(ctx, text, c.outage.patience, c.outage.patience)
}

// OptionalQueryVector is QueryVector for a search that can do without. It fails at once during an outage, and
// otherwise leaves the search half of its time. Watch must be running.
func (c *Client) OptionalQueryVector(ctx context.Context, text string) ([]float32, error) {
	if failure := c.outage.cause(); failure != nil {
		return nil, refusalOf(failure)
	}
	wait := c.outage.patience
	if deadline, ok := ctx.Deadline(); ok {
		wait = min(wait, time.Until(deadline)/2)
	}
	return c.query(ctx, text, wait, optionalRetries)
}

// Watch calls the service during each outage, until that or ctx ends.
func (c *Client) Watch(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.outage.begun:
		}
		for c.outage.cause() != nil && ctx.Err() == nil {
			_ = c.await(ctx, c.outage.patience, 0, func(ctx context.Context, j *job) error { // the outage has the outcome
				return j.callChecked(ctx, nil, nil)
			})
			clock.Sleep(ctx, watchPause)
		}
	}
}

func (c *Client) query(ctx context.Context, text string, wait, retryFor time.Duration) ([]float32, error) {
	var vectors [][]float32
	err := c.await(ctx, wait, retryFor, func(ctx context.Context, j *job) (err error) {
		vectors, err = j.run(ctx, []string{text})
		return err
	})
	if err != nil {
		return nil, refusalOf(err)
	}
	if vectors[0] == nil {
		return nil, refusalOf(&callError{lasting, "gives no vector for this text, though it does for others: reword it, or search by keyword"})
	}
	return vectors[0], nil
}

// await waits only so long for a query's job, and tells the outage how that went. A service may drop the load of its model when
// the caller that began it hangs up. So one job at a time goes on after its search has left, and the first after a pause always does.
func (c *Client) await(ctx context.Context, wait, retryFor time.Duration, work func(context.Context, *job) error) error {
	began := time.Now()
	j := &job{Client: c, prefix: c.space.QueryPrefix, retryUntil: began.Add(retryFor)}
	working, stop := context.WithTimeout(context.Background(), loadTimeout)
	holdsLoad := c.isHoldingLoad.CompareAndSwap(false, true)
	if holdsLoad {
		j.longCall = loadTimeout
	} else {
		defer stop()
	}
	done, noteSlow := make(chan error, 1), func() { c.outage.noteFailure(began, errTooSlow) }
	go func() {
		defer stop()
		defer time.AfterFunc(c.outage.patience, noteSlow).Stop() // in case the search leaves sooner
		err := work(working, j)
		if failure := failureOf(err); failure != nil && working.Err() == nil {
			c.outage.noteFailure(began, failure)
		}
		if holdsLoad {
			c.isHoldingLoad.Store(false)
		}
		done <- err
	}()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(wait):
	}
	if wait == c.outage.patience {
		noteSlow()
	}
	return errTooSlow
}
