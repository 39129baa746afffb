package trail

import (
	"context"

	"larkmoor.example/picket/internal/schema/wire"
)

// A Chain is what the store and the disks each say of one chain.
type Chain struct {
	Gateway string
	ID      uint64
	// Latest is nil if the store doesn't know the chain.
	Latest *wire.Anchor
	// Segments are those that any node has, in order.
	Segments []Segment
	// Written is set while the gateway writes the chain: entries past it may be half written.
	Written *uint64
	// Foreign says that the chain is another gateway's, whose disk this gateway's was copied from.
	Foreign bool
	// deleted says that Latest came from the store's history.
	deleted bool
}

// Ended reports whether the chain's anchor says that it takes no more entries, and the gateway agrees.
func (c *Chain) Ended() bool { return c.Written == nil && c.Latest.GetEnd() != wire.Anchor_END_OPEN }

// Expired reports whether the chain has ended, and the store no longer keeps the history of its time.
func (c *Chain) Expired(keptAfter uint64) bool {
	if c.Latest == nil {
		return c.Written == nil && c.Segments[len(c.Segments)-1].Revision < keptAfter
	}
	return c.Ended() && c.Latest.Revision < keptAfter
}

// SplitAged parts the segments whose history the version store no longer keeps from the rest. It goes by
// revisions, so no clock's jump can shorten a trail.
func (c *Chain) SplitAged(keptAfter uint64) (aged, kept []Segment) {
	if c.Expired(keptAfter) {
		return c.Segments, nil
	}
	n := 0
	for n+1 < len(c.Segments) && c.Segments[n+1].Revision < keptAfter {
		n++
	}
	return c.Segments[:n], c.Segments[n:]
}

// KeptSince returns a time after the start of every entry that has aged out, or 0 if none has. It is in microseconds
// since 1970, rounded up to a millisecond. The store's own such time may be earlier, since that is by its leader's
// clock.
func (c *Chain) KeptSince(keptAfter uint64) int64 {
	var newest int64
	if c.Expired(keptAfter) {
		newest = c.Latest.GetNewest()
	} else if _, kept := c.SplitAged(keptAfter); len(kept) > 0 && kept[0].Revision < keptAfter {
		newest = kept[0].Newest
	}
	if newest == 0 {
		return 0
	}
	return (newest/1000 + 1) * 1000
}

// Intact reports whether the gateway's own disk reaches as far as the anchor and the copies show that it did. If it does, no
// response was sent after its last entry, since each waits for that disk.
func (c *Chain) Intact(ctx context.Context, from Source) (bool, error) {
	if len(c.Segments) == 0 {
		return false, nil
	}
	last := c.Segments[len(c.Segments)-1]
	all, err := from.Read(ctx, last) // first, in case the gateway has just begun the chain
	if err != nil {
		return false, err
	}
	own, err := from.ReadOwn(ctx, last)
	if err != nil {
		return false, err
	}
	known, shape := ShapeOf(all), ShapeOf(own)
	if known.End == 0 && last.Before > 0 && len(c.Segments) > 1 { // a crash cut the segment's making short
		earlier := Chain{Latest: c.Latest, Segments: c.Segments[:len(c.Segments)-1]}
		return earlier.Intact(ctx, from)
	}
	return shape.End > 0 && shape.Last >= max(syncedIn(all), c.Latest.GetNumber()), nil
}

// Finished reports whether an open chain, of a release that may have left no note of a clean stop, was closed at a head.
// A segment has zeros after its entries until its writer closes it. It must be asked before the gateway's copy is
// mended, since copies have no zeros either.
func (c *Chain) Finished(ctx context.Context, from Source, head Head) (bool, error) {
	if c.Latest.GetBegan() == 0 || c.Latest.NotesClose || c.Latest.End != wire.Anchor_END_OPEN || len(c.Segments) == 0 {
		return false, nil
	}
	own, err := from.ReadOwn(ctx, c.Segments[len(c.Segments)-1])
	shape := ShapeOf(own)
	return !shape.Damaged && shape.End == len(own) && shape.Last == head.Number, err
}

// Reach returns the chain's head. It goes on from the latest anchor for as long as the segments do, so a loss
// stays visible.
func (c *Chain) Reach(ctx context.Context, from Source) (Head, error) {
	head := Head{Number: c.Latest.GetNumber(), Oldest: c.Latest.GetOldest(), Newest: c.Latest.GetNewest()}
	copy(head.Hash[:], c.Latest.GetHash())
	link := head.Hash // it passes through segments' names too
	for i, s := range c.Segments {
		if i+1 < len(c.Segments) && c.Segments[i+1].Before <= head.Number {
			continue
		}
		data, err := from.Read(ctx, s)
		if err != nil {
			return Head{}, err
		}
		for f := range frames(data) {
			if f.Before != link && (c.Latest != nil || head.Number > 0) { // with no anchor, it starts anywhere
				continue
			}
			if link = f.Hash; f.offset != firstFrame {
				head.advance(f)
			}
		}
	}
	return head, nil
}
