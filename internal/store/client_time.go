package store

import (
	"math"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/base/refusal"
)

// A voucher is a gateway's knowledge of the time.
type voucher struct {
	wall     clock.Clock
	pastTime func() int64
}

// VouchForTime names the sender's clock, and has every command carry what pastTime returns, for the store's time floor.
func (c *Client) VouchForTime(wall clock.Clock, pastTime func() int64) {
	c.voucher.Store(&voucher{wall, pastTime})
}

// Past is Clocks.Past, by the replies that this client has had.
func (c *Client) Past(own clock.Clock) int64 { return c.clocks.Past(own.Now().UnixMicro(), elapsed()) }

// Clock returns a time that a majority of the replicas' clocks have reached, whatever the caller's says.
func (c *Client) Clock() int64 { return c.clocks.Past(math.MaxInt64, elapsed()) }

var errNoDate = refusal.Unavailable(refusal.NoMajority,
	"too few of the store's replicas have answered with clocks that agree, so the write can't be dated")

// date returns that of a write which is sent now. If there is none, it asks every replica, for the next attempt.
func (c *Client) date() (int64, error) {
	var wall clock.Clock
	if v := c.voucher.Load(); v != nil {
		wall = v.wall
	}
	date := c.clocks.Date(wall.Now().UnixMicro(), elapsed())
	if date == 0 {
		c.askWhoLeads()
		return 0, errNoDate
	}
	return date, nil
}
