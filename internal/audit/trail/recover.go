package trail

import (
	"context"

	"larkmoor.example/picket/internal/schema/wire"
)

// Recover returns the anchor that ends a chain whose writer has gone, or nil if the chain needs no other than it has.
// The anchor says whether responses may have been lost, and until when. now is in microseconds since 1970.
func (c *Chain) Recover(ctx context.Context, from Source, revision uint64, now int64) (*wire.Anchor, error) {
	intact, err := c.Intact(ctx, from)
	if err != nil {
		return nil, err
	}
	head, err := c.Reach(ctx, from)
	if err != nil || head.Number == c.Latest.GetNumber() && (c.Ended() || c.Latest == nil) {
		return nil, err
	}
	finished, err := c.Finished(ctx, from, head)
	if err != nil {
		return nil, err
	}
	next := head.Anchor(revision, wire.Anchor_END_RECOVERED)
	next.Began, next.RecoveredAt = c.Latest.GetBegan(), now
	switch {
	case c.Ended():
		if err := c.reviseEnd(ctx, from, next, now); err != nil {
			return nil, err
		}
	case !intact:
		next.End, next.LostAt = wire.Anchor_END_LOST, now
	case finished:
		next.End, next.RecoveredAt = wire.Anchor_END_CLOSED, 0
	}
	if c.Latest == nil || c.Latest.End == wire.Anchor_END_UNANCHORED {
		next.End = wire.Anchor_END_UNANCHORED
	}
	return next, nil
}

// reviseEnd is for entries past a chain's end, from a node that was silent when the chain was ended. That node may
// return hours later, so the verdict and its time change only as far as those entries prove them wrong.
func (c *Chain) reviseEnd(ctx context.Context, from Source, next *wire.Anchor, now int64) error {
	data, err := from.Read(ctx, c.Segments[len(c.Segments)-1])
	if err != nil {
		return err
	}
	next.End, next.RecoveredAt, next.LostAt = c.Latest.End, c.Latest.RecoveredAt, c.Latest.LostAt
	if syncedIn(data) <= c.Latest.Number { // the entries only missed the gateway's last sync
		return nil
	}
	next.End, next.LostAt = wire.Anchor_END_LOST, max(c.Latest.RecoveredAt, c.Latest.LostAt)
	if next.Newest >= next.LostAt { // a clone went on writing
		next.LostAt = now
	}
	return nil
}
