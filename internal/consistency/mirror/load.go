package mirror

import (
	"context"
	"io"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/cenkalti/backoff/v5"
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

// resumeOrLoad uses the saved mirror if it can.
func (f *Follower) resumeOrLoad(ctx context.Context) (*Mirror, error) {
	if _, err := os.Stat(f.File); err != nil {
		return f.load(ctx)
	}
	var goals [2]*wire.Position
	var control [2][]*wire.Op
	for _, s := range token.Stores {
		latest, err := f.Fence(ctx, s)
		if err != nil {
			return nil, err
		}
		req := &wire.ScanRequest{Buckets: keys.NewSet(keys.Control), AtLeast: latest.Revision}
		if goals[s], err = f.stores[s].Scan(ctx, req, func(_ *wire.Position, ops []*wire.Op) error {
			control[s] = append(control[s], ops...)
			return nil
		}); err != nil {
			return nil, err
		}
	}
	m, err := f.resume(ctx, goals, control)
	if err == nil {
		f.log.Info("resumed from the saved mirror", "changes", m.unsaved.Load())
		return m, nil
	}
	if ctx.Err() == nil {
		f.log.Info("not using the saved mirror", "cause", err)
		runtime.GC() // or what was read of it could stay in memory beside the scan
	}
	return f.load(ctx)
}

// resume takes the steps that resume.go explains.
func (f *Follower) resume(ctx context.Context, goals [2]*wire.Position, control [2][]*wire.Op) (*Mirror, error) {
	program, err := programDigest()
	if err != nil {
		return nil, err
	}
	file, err := os.Open(f.File)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, err
	}
	saved, err := OpenSaved(file, size, program)
	if err != nil {
		return nil, err
	}
	for _, s := range token.Stores {
		proof, err := saved.Proof(s, goals[s])
		if err == nil {
			err = persist(ctx, func() error { return f.stores[s].Confirm(ctx, proof) })
		}
		if err != nil {
			return nil, err
		}
	}
	replay, err := saved.Replay(goals)
	if err != nil {
		return nil, err
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, s := range token.Stores {
		group.Go(func() error { return f.replay(ctx, replay, s) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return replay.Start(control)
}

func (f *Follower) replay(ctx context.Context, replay *Replay, s token.Store) error {
	for req := replay.Next(s); req != nil; req = replay.Next(s) {
		req.WaitMs = 200
		var batch *wire.Batch
		err := persist(ctx, func() (err error) {
			batch, err = f.stores[s].Follow(ctx, req)
			return err
		})
		if err == nil {
			err = replay.Apply(s, batch)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// persist repeats a call for about as long as an election takes, since giving up costs a whole scan.
func persist(ctx context.Context, call func() error) error {
	_, err := backoff.Retry(ctx, func() (any, error) { return nil, call() },
		backoff.WithBackOff(backoff.NewConstantBackOff(retryPause)), backoff.WithMaxElapsedTime(2*time.Second))
	return err
}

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
