package state

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/disk"
)

// maxGetBytes bounds the answer to one Get.
const maxGetBytes = 128 << 20

// A View is the state at one revision. Reads may run side by side, but not beside Close.
type View struct {
	Position *wire.Position
	state    *State
	ageMs    uint64
	snapshot *pebble.Snapshot // nil once released
}

// View pins the state as it is now, until the view is closed.
func (s *State) View() (view *View, err error) {
	err = s.use(func() error {
		snapshot := s.db.NewSnapshot()
		header, err := readHeader(snapshot)
		if err != nil {
			return errors.Join(err, snapshot.Close())
		}
		header.Position.Term = header.Term
		view = &View{Position: header.Position, state: s, ageMs: header.AgeMs, snapshot: snapshot}
		s.views.Store(view, nil)
		return nil
	})
	return view, err
}

// Close lets go of the revision.
func (v *View) Close() {
	_ = v.state.use(func() error { v.release(); return nil }) // a closed state has released it
}

func (v *View) release() {
	if v.snapshot != nil {
		_ = v.snapshot.Close() // it has no errors to give
		v.snapshot = nil
		v.state.views.Delete(v)
	}
}

func (v *View) iterate(bounds *pebble.IterOptions, walk func(*pebble.Iterator) error) error {
	return v.state.use(func() error {
		iter, err := v.snapshot.NewIter(bounds)
		if err != nil {
			return err
		}
		return errors.Join(walk(iter), iter.Close())
	})
}

// A page gathers keys and values in a few large allocations.
type page struct {
	ops   []*wire.Op
	size  int
	spare []wire.Op
	room  []byte
}

func (p *page) add(key, value []byte) {
	n := len(key) + len(value)
	if len(p.spare) == 0 {
		p.spare = make([]wire.Op, min(1+len(p.ops), 1024))
	}
	if len(p.room) < n {
		p.room = make([]byte, n+min(p.size, 64<<10))
	}
	op := &p.spare[0]
	op.Key, op.Value = p.room[:copy(p.room, key)], p.room[len(key):n]
	copy(op.Value, value)
	p.ops, p.spare, p.room = append(p.ops, op), p.spare[1:], p.room[n:]
	p.size += n + 8
}

// Scan returns about limit bytes of keys and values from start on, in the given
// buckets (none: all), and where the next page starts (nil: nowhere).
func (v *View) Scan(buckets keys.Set, start []byte, limit int) (ops []*wire.Op, next []byte, err error) {
	var p page
	err = v.iterate(prefixBounds(nil), func(iter *pebble.Iterator) error {
		for iter.SeekGE(userKey(start)); iter.Valid(); {
			key := iter.Key()[1:]
			if bucket := keys.BucketOf(key); len(buckets) > 0 && !buckets.Has(bucket) {
				wanted, ok := nextBucket(buckets, bucket)
				if !ok {
					break
				}
				iter.SeekGE(binary.BigEndian.AppendUint16([]byte{spaceKeys}, uint16(wanted)))
				continue
			}
			if p.size >= limit {
				next = bytes.Clone(key)
				break
			}
			p.add(key, iter.Value())
			iter.Next()
		}
		return nil
	})
	return p.ops, next, err
}

func nextBucket(buckets keys.Set, after keys.Bucket) (keys.Bucket, bool) {
	for b := int(after) + 1; b < 8*len(buckets) && b <= math.MaxUint16; b++ {
		if buckets.Has(keys.Bucket(b)) {
			return keys.Bucket(b), true
		}
	}
	return 0, false
}

// Raw is Scan for the whole database, header, history and receipts included.
func (v *View) Raw(start []byte, limit int) (pairs []*wire.Op, next []byte, err error) {
	var p page
	err = v.iterate(nil, func(iter *pebble.Iterator) error {
		for iter.SeekGE(start); iter.Valid() && p.size < limit; iter.Next() {
			p.add(iter.Key(), iter.Value())
		}
		if iter.Valid() {
			next = bytes.Clone(iter.Key())
		}
		return nil
	})
	return p.ops, next, err
}

// Get returns those of the keys that exist, and then all keys under each prefix.
func (v *View) Get(keys, prefixes [][]byte) ([]*wire.Op, error) {
	var p page
	err := v.iterate(&pebble.IterOptions{UseL6Filters: true}, func(iter *pebble.Iterator) error {
		for _, key := range keys {
			if p.size <= maxGetBytes && !v.state.stored.lacks(key) && iter.SeekPrefixGE(userKey(key)) {
				p.add(key, iter.Value())
			}
			if err := iter.Error(); err != nil { // reading a value can fail too, and the next seek would forget it
				return err
			}
		}
		for _, prefix := range prefixes {
			bounds := prefixBounds(prefix)
			iter.SetBounds(bounds.LowerBound, bounds.UpperBound)
			for iter.First(); iter.Valid() && p.size <= maxGetBytes; iter.Next() {
				p.add(iter.Key()[1:], iter.Value())
			}
			if err := iter.Error(); err != nil {
				return err
			}
		}
		if p.size > maxGetBytes {
			return refusal.Overloaded("the answer exceeds %d MiB: ask for less", maxGetBytes>>20)
		}
		return nil
	})
	return p.ops, err
}

// Changes returns about limit bytes of the history after a point, with the
// audit details. The point must not be past the view. It stops at a gap.
func (v *View) Changes(after *wire.Point, limit int) (*wire.Batch, error) {
	at := v.Position.Point
	batch := &wire.Batch{History: at.History, After: after.GetRevision(), Through: at.Revision}
	if after.GetHistory() != at.History || batch.After < v.Position.KeptAfter {
		batch.Through, batch.Gone = batch.After, true
		return batch, nil
	}
	gaps, err := v.gapsWithin(batch.After, at.Revision)
	if err != nil {
		return nil, err
	}
	if len(gaps) > 0 {
		if batch.Through = gaps[0].After; batch.Through == batch.After {
			return nil, ErrHistoryMissing
		}
	}
	bounds := &pebble.IterOptions{LowerBound: historyKey(batch.After + 1), UpperBound: historyKey(batch.Through + 1)}
	return batch, v.iterate(bounds, func(iter *pebble.Iterator) error {
		for iter.First(); iter.Valid(); iter.Next() {
			change := new(wire.Change)
			if err := change.UnmarshalVT(iter.Value()); err != nil {
				return disk.Damaged("change %x: %w", iter.Key(), err)
			}
			batch.Changes = append(batch.Changes, change)
			if limit -= len(iter.Value()); limit <= 0 {
				batch.Through = change.Revision
				break
			}
		}
		return nil
	})
}
