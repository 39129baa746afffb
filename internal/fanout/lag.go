package fanout

import (
	"context"
	"slices"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
)

const (
	// MaxLag is how far behind the stores a replica may be, and still give a complete answer. Comparing it with its
	// peers would not do, since a whole shard may be cut off.
	MaxLag = 30 * time.Second
	// lagStep is how often the stores' revisions are noted.
	lagStep = 250 * time.Millisecond
	// readingLife is how long searches go by one reading. It outlasts two steps in which neither store answers.
	readingLife = 6 * lagStep
	// firstSightGrace is how long replicas get to take in what the stores had when this gateway first heard them.
	firstSightGrace = 2 * time.Second
	longAbsence     = MaxLag - firstSightGrace
)

// A Store says how far it had got. It is a store.Client.
type Store interface {
	// Newest returns the newest point that it has shown, or nil.
	Newest() *wire.Point
	// Silence returns how long ago a replica that had a leader last showed one.
	Silence() time.Duration
	// LastChangeAt returns the last change that it had applied by a recent time, or nil if it doesn't remember.
	LastChangeAt(ctx context.Context, at time.Time) (*wire.Point, error)
}

// A dueReading is what the stores had MaxLag before some moment.
type dueReading struct {
	pair token.Pair
	// at is zero until both stores have been heard. firstAt is the first that was not, or the first after a long absence.
	at, firstAt time.Time
	// silent has the stores that had not been heard for about MaxLag. Of those, pair says nothing once they are.
	silent []Store
	// outdated is closed by the next reading.
	outdated chan struct{}
}

func isHeard(s Store) bool { return s.Silence() <= longAbsence }

func (d *dueReading) isOutdated() bool {
	return time.Since(d.at) > readingLife || slices.ContainsFunc(d.silent, isHeard)
}

// WatchLag keeps track of what the stores had MaxLag ago, until ctx ends. Without it, no replica counts as behind.
func (x *Index) WatchLag(ctx context.Context, stores [2]Store) {
	x.due.Store(&dueReading{outdated: make(chan struct{})})
	defer func() { close(x.due.Load().outdated) }()
	var timelines [2]timeline
	clock.Every(ctx, lagStep, func() {
		last := x.due.Load()
		next := &dueReading{firstAt: last.firstAt, outdated: make(chan struct{})}
		if stores[0].Newest() != nil && stores[1].Newest() != nil {
			next.at = time.Now()
		}
		next.silent = slices.DeleteFunc(slices.Clone(stores[:]), isHeard)
		if next.at.Sub(last.at) > longAbsence || len(next.silent) < len(last.silent) {
			next.firstAt = next.at
		}
		for _, s := range token.Stores {
			next.pair[s] = timelines[s].step(ctx, stores[s], time.Now())
		}
		close(x.due.Swap(next).outdated)
	})
}

// overdue returns what a replica must have, unless it is to count as behind. In a gateway that has just started or
// been away, it waits for a new reading. That may be the second, since the pause may have come in the middle of one.
func (x *Index) overdue(ctx context.Context) token.Pair {
	due := x.due.Load()
	if due == nil {
		return token.Pair{}
	}
	for waits := 0; waits < 2 && due.isOutdated(); waits++ {
		select {
		case <-due.outdated:
		case <-ctx.Done():
		}
		due = x.due.Load()
	}
	return due.pair
}

// AwaitDue waits only in a gateway that has just started, or been away. If a store has restarted too, nobody can tell how old its last
// writes are, so they are all due, although they may be on their way to the shards.
func (x *Index) AwaitDue(ctx context.Context, l *Layout) {
	pair := x.overdue(ctx)
	if due := x.due.Load(); due != nil && time.Since(due.firstAt) < firstSightGrace {
		ctx, cancel := context.WithDeadline(ctx, due.firstAt.Add(firstSightGrace))
		defer cancel()
		_ = x.Await(ctx, l, pair, pair) // a shard that is still behind makes the answer partial
	}
}

// A timeline has when one store was seen at which points, oldest first. They are all of one history.
type timeline []sighting

type sighting struct {
	at    time.Time
	point token.Point
}

// step notes where the store is now, and returns a point that it had, or may have, reached by MaxLag before the next step.
func (t *timeline) step(ctx context.Context, store Store, now time.Time) token.Point {
	heard, newest, then := now.Add(-store.Silence()), token.PointOf(store.Newest()), now.Add(lagStep-MaxLag)
	if len(*t) > 0 && (*t)[0].point.History != newest.History {
		*t = nil // the store has gone back, or is heard for the first time
	}
	*t = append(*t, sighting{heard, newest})
	later := slices.IndexFunc(*t, func(s sighting) bool { return s.at.After(then) })
	if later < 0 { // no search succeeds until the store is heard again
		*t = (*t)[len(*t)-1:]
		return newest
	}
	due, unseen := token.Point{}, (*t)[later].point
	isWatched := later > 0 && then.Sub((*t)[later-1].at) <= readingLife
	if later > 0 {
		*t = (*t)[later-1:]
		due = (*t)[0].point
	}
	// This gateway may have been down, paused or cut off then. The store knows better, unless it has been too busy
	// to remember or has restarted since.
	ctx, cancel := context.WithTimeout(ctx, lagStep)
	defer cancel()
	switch point, _ := store.LastChangeAt(ctx, then); {
	case point == nil && !isWatched: // nobody can tell how old the writes are that the store had when it was next seen
		return unseen
	case point.GetRevision() > due.Revision && point.History == newest.History:
		return token.PointOf(point)
	}
	return due
}

// hasCurrent reports whether a replica that answers was last seen with all that is due.
func (s *shard) hasCurrent(due token.Pair) bool {
	return slices.ContainsFunc(s.replicas, func(r *replica) bool { return r.up() && pairOf(r.progress.Load()).Covers(due) })
}
