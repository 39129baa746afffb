package past

import (
	"context"
	"errors"
	"time"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// next returns the first change after a revision, without its keys, or nil if there is none up to through.
func (l Log) next(ctx context.Context, after, through uint64) (*wire.Change, error) {
	return l.nextWithin(ctx, keys.NewSet(), after, through)
}

// nextWithin is next, with the keys in some buckets.
func (l Log) nextWithin(ctx context.Context, buckets keys.Set, after, through uint64) (*wire.Change, error) {
	for after < through {
		changes, reached, err := l.follow(ctx, after, &wire.FollowRequest{Buckets: buckets, Audit: true, OnlyNext: true})
		if err != nil {
			return nil, err
		}
		if len(changes) > 0 {
			return changes[0], nil
		}
		after = reached
	}
	return nil, nil
}

// FromOldest calls read with the oldest revision after which the store keeps its history. If the store drops more
// meanwhile, it calls read again.
func (l Log) FromOldest(ctx context.Context, at *wire.Position, read func(keptAfter uint64) error) error {
	for keptAfter := at.KeptAfter; ; {
		err := read(keptAfter)
		if !errors.Is(err, ErrGone) {
			return err
		}
		now, err := l.Position(ctx, 0)
		if err != nil {
			return err
		}
		keptAfter = max(keptAfter, now.KeptAfter)
	}
}

// Position returns where the store is now, at a replica that has reached a revision.
func (l Log) Position(ctx context.Context, atLeast uint64) (*wire.Position, error) {
	var now *wire.GetResponse
	if err := l.Retry(ctx, func() (err error) {
		now, err = l.Client.Get(ctx, &wire.GetRequest{AtLeast: atLeast})
		return err
	}); err != nil {
		return nil, err
	}
	if now.Position.GetPoint().GetHistory() != l.History {
		return nil, ErrGone
	}
	return now.Position, nil
}

// KeptSince returns the time from which a store has all its history, in microseconds since 1970, rounded up to a
// millisecond. It is 0 if the store has dropped none, and had no past before its own, as after a restore.
func (l Log) KeptSince(ctx context.Context, at *wire.Position, restored bool, now time.Time) (int64, error) {
	if at.KeptAfter == 0 && !restored {
		return 0, nil
	}
	since := now.UnixMicro()
	err := l.FromOldest(ctx, at, func(keptAfter uint64) error {
		oldest, err := l.next(ctx, keptAfter, at.Point.Revision)
		if oldest != nil {
			since = oldest.Time
		}
		if err != nil || restored {
			return err
		}
		// A store that was quiet has kept all of the time before its oldest change too.
		position, err := l.Position(ctx, at.Point.Revision)
		if position.GetKeptSince() != 0 && position.KeptAfter >= keptAfter {
			since = min(since, position.KeptSince)
		}
		return err
	})
	return (since/1000 + 1) * 1000, err
}

// RevisionAt returns a revision from first to last, after which lie all the changes since a time, and not many more.
func (l Log) RevisionAt(ctx context.Context, within Span, micros int64) (uint64, error) {
	const nearEnough = 10_000
	before, after := within.First, within.Last
	for micros > 0 && after > before+nearEnough {
		middle := before + (after-before)/2
		change, err := l.next(ctx, middle, after)
		if err != nil {
			return 0, err
		}
		if change != nil && change.Time < micros {
			before = middle
		} else {
			after = middle
		}
	}
	return before, nil
}

// BeginsAfter reports whether the first change after a span's first revision is later than a time, or there is none.
func (l Log) BeginsAfter(ctx context.Context, within Span, micros int64) (bool, error) {
	first, err := l.next(ctx, within.First, within.Last)
	return first == nil || first.Time > micros, err
}
