package fanout

import (
	"context"
	"slices"
	"time"

	"larkmoor.example/picket/internal/clock"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/wire"
)

const (
	// MaxLag is how far behind the stores a replica may be, and still give a complete answer. Comparing it with its
	// peers would not do, since a whole shard may be cut off.
	MaxLag = 30 * time.Second
	// lagStep is how often the stores' revisions are noted.
	lagStep = 250 * time.Millisecond
)

// A Store says how far it had got. It is a store.Client.
type Store interface {
	// Newest returns the newest point that it has shown, or nil.
	Newest() *wire.Point
	// PointAt returns a point that it had applied by a recent time, or nil.
	PointAt(ctx context.Context, at time.Time, beyond uint64) (*wire.Point, error)
}

// WatchLag keeps track of what the stores had MaxLag ago, until ctx ends. Without it, no replica counts as behind.
func (x *Index) WatchLag(ctx context.Context, stores [2]Store) {
	var timelines [2]timeline
	clock.Every(ctx, lagStep, func() {
		var due token.Pair
		for _, s := range token.Stores {
			due[s] = timelines[s].step(ctx, stores[s], time.Now())
		}
		x.due.Store(&due)
	})
}

// overdue returns what a replica must have, unless it is to count as behind.
func (x *Index) overdue() token.Pair {
	if due := x.due.Load(); due != nil {
		return *due
	}
	return token.Pair{}
}

// A timeline has when one store was seen at which points, oldest first. They are all of one history.
type timeline []sighting

type sighting struct {
	at    time.Time
	point token.Point
}

// step notes where the store is now, and returns a point that it had reached by MaxLag before the next step.
func (t *timeline) step(ctx context.Context, store Store, now time.Time) token.Point {
	newest, then := token.PointOf(store.Newest()), now.Add(lagStep-MaxLag)
	if len(*t) > 0 && (*t)[0].point.History != newest.History {
		*t = nil // the store has gone back, and the replicas get as long to follow that as any other change
	}
	*t = append(*t, sighting{now, newest})
	if later := slices.IndexFunc(*t, func(s sighting) bool { return s.at.After(then) }); later > 0 {
		*t = (*t)[later-1:]
		return (*t)[0].point
	}
	// This gateway has not been watching for that long, but the store may remember.
	ctx, cancel := context.WithTimeout(ctx, lagStep)
	defer cancel()
	if point, _ := store.PointAt(ctx, then, 0); point != nil && point.History == newest.History {
		return token.PointOf(point)
	}
	return token.Point{}
}

// hasCurrent reports whether a replica that answers was last seen with all that is due.
func (s *shard) hasCurrent(due token.Pair) bool {
	return slices.ContainsFunc(s.replicas, func(r *replica) bool { return r.up() && pairOf(r.progress.Load()).Covers(due) })
}
