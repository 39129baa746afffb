package importer

import (
	"cmp"
	"context"
	"errors"
	"math"
	"sync"

	"golang.org/x/sync/errgroup"

	"larkmoor.example/picket/internal/ingest/source"
)

// A batch becomes one request. It is far below the API's limits, so that other
// writers never wait long behind it; a larger document is a batch of its own.
const (
	batchItems = 1000
	batchBytes = 2 << 20
)

type batch struct {
	// first is the place of items[0] among all items.
	first int
	items []source.Item
	size  int
}

var errStopped = errors.New("a batch failed")

// eachBatch streams the sources through parallel workers. Of several errors it
// returns the one that comes first in the input.
func eachBatch(ctx context.Context, sources []source.Source, workers int, work func(batch) error) error {
	var (
		mu       sync.Mutex
		failure  error
		failedAt = math.MaxInt
		next     batch
	)
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(workers)
	send := func() {
		b := next
		next = batch{first: b.first + len(b.items)}
		group.Go(func() error {
			err := work(b)
			mu.Lock()
			defer mu.Unlock()
			if err != nil && b.first < failedAt {
				failure, failedAt = err, b.first
			}
			return err
		})
	}
	var readErr error
	for _, each := range sources {
		readErr = each(func(item source.Item) error {
			if len(next.items) == batchItems || len(next.items) > 0 && next.size+item.Size > batchBytes {
				if running.Err() != nil {
					return errStopped
				}
				send()
			}
			next.items, next.size = append(next.items, item), next.size+item.Size
			return nil
		})
		if readErr != nil {
			break
		}
	}
	if len(next.items) > 0 && running.Err() == nil {
		send()
	}
	if group.Wait() != nil {
		return failure
	}
	return cmp.Or(ctx.Err(), readErr)
}
