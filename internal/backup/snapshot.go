package backup

import (
	"context"
	"fmt"
	"math"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"larkmoor.example/picket/internal/consistency/fence"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/wire"
)

// A snapshot is both stores at one closed pair: a scan of each, kept in a
// file, and the changes that lead from the scans to the pair.
type snapshot struct {
	pair  token.Pair
	scans [2]scan
}

type scan struct {
	path     string
	part     Part
	position *wire.Position
	later    map[string]*wire.Op // by key
}

// takeSnapshot returns a pair that covers all that was acknowledged before the call.
func takeSnapshot(ctx context.Context, s *operator.Session, dir string) (*snapshot, error) {
	snap, err := scanStores(ctx, s, dir)
	if err != nil {
		return nil, err
	}
	return snap, snap.close(ctx, s, 0)
}

// scanStores begins a snapshot. Its scans are no closed pair yet.
func scanStores(ctx context.Context, s *operator.Session, dir string) (*snapshot, error) {
	snap := &snapshot{}
	group, scanning := errgroup.WithContext(ctx)
	for _, of := range token.Stores {
		snap.scans[of] = scan{path: filepath.Join(dir, fileNames[of]+".scan"), later: map[string]*wire.Op{}}
		group.Go(func() error {
			at, err := s.Fence(scanning, of)
			if err != nil {
				return err
			}
			return operator.Retry(scanning, func() error { return snap.scans[of].run(scanning, s, of, at) })
		})
	}
	return snap, group.Wait()
}

func (c *scan) run(ctx context.Context, s *operator.Session, of token.Store, atLeast *wire.Point) error {
	w, err := createRecords(c.path)
	if err != nil {
		return err
	}
	defer w.file.Close()
	c.position, err = s.Stores[of].Scan(ctx, &wire.ScanRequest{AtLeast: atLeast.Revision}, func(_ *wire.Position, ops []*wire.Op) error {
		for _, op := range ops {
			if err := w.write(entry{key: op.Key, value: op.Value}); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil {
		c.part, err = w.finish()
	}
	return err
}

// close follows both logs from the scans to the first closed pair that it meets with a revision of the version store.
func (snap *snapshot) close(ctx context.Context, s *operator.Session, versionsAtLeast uint64) error {
	for _, of := range token.Stores {
		clear(snap.scans[of].later)
	}
	pairing := fence.NewPairing([2]*wire.Position{snap.scans[0].position, snap.scans[1].position})
	for {
		if err := followBoth(ctx, s, pairing); err != nil {
			return err
		}
		changes, _, err := pairing.Release(math.MaxInt)
		if err != nil {
			return err
		}
		for _, of := range token.Stores {
			snap.scans[of].apply(changes[of], math.MaxUint64)
		}
		var closed bool
		if snap.pair, closed = pairing.Pair(); closed && snap.pair[token.Versions].Revision >= versionsAtLeast {
			return nil
		}
	}
}

// closeAt follows both logs from the scans to a closed pair that covers them.
func (snap *snapshot) closeAt(ctx context.Context, s *operator.Session, pair token.Pair) error {
	for _, of := range token.Stores {
		c := &snap.scans[of]
		err := followTo(ctx, s, of, token.PointOf(c.position.Point), pair[of].Revision, func(changes []*wire.Change) {
			c.apply(changes, pair[of].Revision)
		})
		if err != nil {
			return err
		}
	}
	snap.pair = pair
	return nil
}

func (c *scan) apply(changes []*wire.Change, through uint64) {
	for _, change := range changes {
		if change.Revision > through {
			return
		}
		for _, op := range change.Ops {
			c.later[string(op.Key)] = op
		}
	}
}

// follow returns a store's next changes, with their times, authors and old values.
func follow(ctx context.Context, s *operator.Session, of token.Store, after token.Point) (batch *wire.Batch, err error) {
	err = operator.Retry(ctx, func() error {
		batch, err = s.Stores[of].Follow(ctx, &wire.FollowRequest{After: after.Wire(), Audit: true, WaitMs: 20})
		return err
	})
	if batch.GetGone() {
		err = fence.ErrGone
	}
	return batch, err
}

// followTo gives take all changes through a revision, and perhaps some later ones.
func followTo(ctx context.Context, s *operator.Session, of token.Store, after token.Point, through uint64, take func([]*wire.Change)) error {
	for after.Revision < through {
		batch, err := follow(ctx, s, of, after)
		if err != nil {
			return err
		}
		take(batch.Changes)
		after.Revision = batch.Through
	}
	return nil
}

func followBoth(ctx context.Context, s *operator.Session, pairing *fence.Pairing) error {
	for _, of := range token.Stores {
		if err := advance(ctx, s, pairing, of); err != nil {
			return fmt.Errorf("following the %s: %w", of, err)
		}
	}
	return nil
}

func advance(ctx context.Context, s *operator.Session, pairing *fence.Pairing, of token.Store) error {
	batch, err := follow(ctx, s, of, pairing.Received(of))
	if err == nil {
		_, err = pairing.Offer(of, batch)
	}
	if revision, unstamped := pairing.Unstamped(of); err == nil && unstamped {
		var stamp *wire.Point
		if stamp, err = s.Fence(ctx, of.Other()); err == nil {
			pairing.Stamp(of, revision, token.PointOf(stamp))
		}
	}
	return err
}

// each gives take every record of a store that belongs in a backup, once.
func (snap *snapshot) each(ctx context.Context, of token.Store, take func(entry) error) error {
	c := &snap.scans[of]
	err := readRecords(ctx, c.path, c.part, func(e entry) error {
		if c.later[string(e.key)] != nil || !belongs(of, e.key) {
			return nil
		}
		return take(e)
	})
	for _, op := range c.later {
		if err == nil && !op.Deleted && belongs(of, op.Key) {
			err = take(entry{key: op.Key, value: op.Value})
		}
	}
	return err
}
