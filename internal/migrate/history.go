package migrate

import (
	"bytes"
	"context"
	"errors"

	"larkmoor.example/picket/internal/audit/past"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
)

// Versions is the version store, as a gateway reaches it.
type Versions struct {
	Client *store.Client
	// Read covers every write acknowledged before the call.
	Read func(context.Context, *wire.GetRequest) (*wire.GetResponse, error)
	// Write commits all of its entries, or none if one hasn't the value that it expects.
	Write func(context.Context, *wire.RawWrite) error
}

// scanEarlierHistory gives note each change to some buckets, from the oldest that is kept up to the first write that
// only 0.2.0 and later make. It calls onNextPage before each page but the first.
func (s Versions) scanEarlierHistory(
	ctx context.Context, at *wire.Position, buckets keys.Set, onNextPage func(), note func(*wire.Change, *wire.Op) error,
) error {
	buckets.Add(keys.BucketOf(keys.LinkedKey))
	log := past.Log{Client: s.Client, History: at.Point.History, Retry: past.Once}
	return log.FromOldest(ctx, at, func(after uint64) (err error) {
		for pages := 0; after < at.Point.Revision && err == nil; pages++ {
			if pages > 0 {
				onNextPage()
			}
			var changes []*wire.Change
			changes, after, err = log.Page(ctx, after, buckets, true)
			for _, change := range changes {
				for _, op := range change.Ops {
					if bytes.Equal(op.Key, keys.LinkedKey) {
						return err
					}
					err = errors.Join(err, note(change, op))
				}
			}
		}
		return err
	})
}
