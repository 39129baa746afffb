package mirror

import (
	"context"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
)

const (
	// maxLoaders bounds the pages that one gateway asks a store for at a time.
	maxLoaders = 8
	// partBuckets is how many partitions one loader takes at a time.
	partBuckets = 8
)

// load scans both stores into a new mirror.
func (f *Follower) load(ctx context.Context) (*Mirror, error) {
	m := New()
	var scans [2]*wire.Position
	group, ctx := errgroup.WithContext(ctx)
	for _, s := range token.Stores {
		group.Go(func() (err error) {
			scans[s], err = f.scan(ctx, m, s)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	m.Start(scans)
	return m, m.Progress().Err
}

// scan loads one revision of a store. The first page opens a cursor, which
// holds that revision while the rest is read in parts, side by side.
func (f *Follower) scan(ctx context.Context, m *Mirror, s token.Store) (*wire.Position, error) {
	latest, err := f.Fence(ctx, s)
	if err != nil {
		return nil, err
	}
	all := &wire.ScanRequest{Buckets: keys.Through(keys.Control), AtLeast: latest.Revision, Abridged: true}
	first, replica, err := f.stores[s].ScanPage(ctx, store.AnyReplica, all)
	if err != nil {
		return nil, err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(maxLoaders, 2*runtime.GOMAXPROCS(0)))
	load := func(ops []*wire.Op) error { return m.Load(s, ops) }
	group.Go(func() error { return load(first.Ops) })
	for _, part := range parts(s) {
		group.Go(func() error {
			for start := first.Next; len(start) > 0; {
				req := &wire.ScanRequest{Buckets: part, Cursor: first.Cursor, Start: start, Abridged: true}
				next, err := f.stores[s].ScanPieces(ctx, replica, req, load)
				if err != nil {
					return err
				}
				start = next
			}
			return nil
		})
	}
	return first.Position, group.Wait()
}

// parts divides the buckets that a mirror needs. Those that may be largest come first.
func parts(s token.Store) []keys.Set {
	partitions := make([]keys.Set, keys.Partitions/partBuckets)
	for i := range partitions {
		partitions[i] = keys.NewSet()
		for j := range partBuckets {
			partitions[i].Add(keys.Bucket(i*partBuckets + j))
		}
	}
	if s == token.Versions {
		slices.Reverse(partitions) // or both stores' loaders would wait for the same shards
	}
	return append([]keys.Set{keys.NewSet(keys.Folders), keys.NewSet(keys.Principals, keys.Control)}, partitions...)
}
