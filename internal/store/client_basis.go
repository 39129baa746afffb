package store

import (
	"context"
	"slices"
	"time"

	"larkmoor.example/picket/internal/schema/wire"
)

const (
	// pastSlack is how much later than the time asked for PointAt's answer may have been applied.
	pastSlack = 2 * time.Millisecond
	// pastTries is how often PointAt asks, while slow replies leave it unsure.
	pastTries = 20
)

// Newest returns the newest point that any poll has shown, or nil. It asks nobody.
func (c *Client) Newest() *wire.Point {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.newest
}

// Silence returns how long ago a poll was last answered by a replica that had a leader. One without may be cut off.
func (c *Client) Silence() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Since(c.heard)
}

// PointAt returns a point that the store can show it had applied by a recent time, or nil. It asks the leader, and then
// the others until one is beyond a revision: a new leader may have applied that later than the replicas which acknowledged it.
func (c *Client) PointAt(ctx context.Context, at time.Time, beyond uint64) (*wire.Point, error) {
	return c.pointAt(ctx, at, beyond, (*wire.RevisionAge).GetRevision)
}

// LastChangeAt returns the point of the last change that the store can show it had applied by a recent time, or nil.
// PointAt goes on through the revisions that changed nothing, however young those are.
func (c *Client) LastChangeAt(ctx context.Context, at time.Time) (*wire.Point, error) {
	return c.pointAt(ctx, at, 0, (*wire.RevisionAge).GetLastChange)
}

func (c *Client) pointAt(
	ctx context.Context, at time.Time, beyond uint64, revisionOf func(*wire.RevisionAge) uint64,
) (shown *wire.Point, err error) {
	leader, _, _ := c.knownLeader()
	for i := 0; i < c.Replicas() && shown.GetRevision() <= beyond; i++ {
		var point *wire.Point
		if point, err = c.replicaAt(ctx, (leader+i)%c.Replicas(), at, revisionOf); point.GetRevision() > shown.GetRevision() {
			shown = point
		}
	}
	if shown == nil {
		return nil, err
	}
	return shown, nil
}

// replicaAt is PointAt for one replica. That says how old its revisions are, so no two clocks are compared.
// A reply that is slow makes them look younger, and so can only make the point older.
func (c *Client) replicaAt(
	ctx context.Context, replica int, at time.Time, revisionOf func(*wire.RevisionAge) uint64,
) (shown *wire.Point, _ error) {
	for range pastTries {
		var exact bool
		point, err := awaitPoint(ctx, func(done func(*wire.Point, error)) {
			req := &wire.PollRequest{AgoUs: uint64(max(1, time.Since(at).Microseconds()))}
			c.Poll(replica, req, pollTimeout, func(resp *wire.PollResponse, err error) {
				ages, needed := resp.GetAges(), (time.Since(at) - pastSlack).Microseconds()
				i := slices.IndexFunc(ages, func(a *wire.RevisionAge) bool { return int64(a.AgeUs) >= needed })
				if exact = i == 0 || len(ages) == 0; i < 0 {
					done(nil, err)
				} else {
					done(&wire.Point{History: resp.Point.GetHistory(), Revision: revisionOf(ages[i])}, nil)
				}
			})
		})
		if err != nil {
			return nil, err
		}
		if point.GetRevision() > shown.GetRevision() {
			shown = point
		}
		if exact {
			break
		}
	}
	return shown, nil
}
