package trail

import (
	"context"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

// twoCopies is one segment, as a keeper and as the gateway have it.
type twoCopies struct {
	fixed
	own []byte
}

func (c twoCopies) ReadOwn(context.Context, Segment) ([]byte, error) { return c.own, nil }

// writeOneByOne writes an entry for each start time, and returns the segment's bytes and the chain's head after each.
func writeOneByOne(t *testing.T, isEarly bool, starts ...int64) (segment Segment, disks [][]byte, heads []Head) {
	dir := Dir{vfs.NewMem(), "/trail"}
	w, err := Create(Options{Dir: dir, Revision: func() uint64 { return 1 }})
	require.NoError(t, err)
	for n, start := range starts {
		entry := &wire.TrailEntry{User: "ana"}
		if isEarly {
			entry.Synced = new(uint64(n))
		}
		payload, _ := entry.MarshalVT()
		_, err := w.Append(t.Context(), start, payload)
		require.NoError(t, err)
		offer := w.Offer(0)
		data, _, err := dir.ReadAt(offer.Segment, 0, offer.Size)
		require.NoError(t, err)
		disks, heads = append(disks, data), append(heads, w.Head())
	}
	require.NoError(t, w.Close())
	return w.Offer(0).Segment, disks, heads
}

// A keeper got the third entry while the gateway's disk was syncing it, and then the power failed.
func TestACopyThatIsOneSyncAheadShowsNoLoss(t *testing.T) {
	for _, isEarly := range []bool{true, false} {
		segment, disks, heads := writeOneByOne(t, isEarly, 1, 1, 1)
		isGap := func(own []byte, anchor *wire.Anchor) (found bool) {
			walk := Walk{To: math.MaxInt64, Source: twoCopies{disks[2], own}, Entry: func(Frame) error { return nil }}
			walk.FreshAnchor = func(c *Chain) (*wire.Anchor, error) { return c.Latest, nil }
			walk.Flaw = func(f Flaw) { found = true }
			_, err := walk.Run(t.Context(), &Chain{Latest: anchor, Segments: []Segment{segment}})
			require.NoError(t, err)
			return found
		}
		require.Equal(t, !isEarly, isGap(disks[1], heads[0].Anchor(1, wire.Anchor_END_OPEN)))
		require.Equal(t, !isEarly, isGap(disks[1], heads[1].Anchor(1, wire.Anchor_END_RECOVERED)), "the keeper came back later")
		require.True(t, isGap(disks[0], heads[0].Anchor(1, wire.Anchor_END_OPEN)), "the disk has gone back")
		require.True(t, isGap(disks[0], heads[0].Anchor(1, wire.Anchor_END_RECOVERED)))
	}
}

// A gateway dies after its first entry, as far as the nodes that answer know, and its chain is ended. Much later a keeper
// returns with more.
func TestAKeeperThatReturnsLateWidensNoGap(t *testing.T) {
	const endedAt, returnedAt = 100, 5000
	for name, story := range map[string]struct {
		keepsDisk bool
		// starts are those of the entries that the late keeper has.
		starts []int64
		// lostAt is when the gap ends, if there is one.
		lostAt int64
	}{
		"a power cut took one sync":             {true, []int64{1, 2}, 0},
		"the disk went back":                    {true, []int64{1, 2, 3}, endedAt},
		"the disk was lost during a sync":       {false, []int64{1, 2}, endedAt},
		"the other keeper lagged by some syncs": {false, []int64{1, 2, 3}, endedAt},
		"a clone went on":                       {true, []int64{1, 2, endedAt + 1}, returnedAt},
	} {
		segment, disks, heads := writeOneByOne(t, true, story.starts...)
		var own []byte
		if story.keepsDisk {
			own = disks[0]
		}
		c := &Chain{Latest: heads[0].Anchor(1, wire.Anchor_END_OPEN), Segments: []Segment{segment}}
		var err error
		c.Latest, err = c.Recover(t.Context(), twoCopies{disks[0], own}, 1, endedAt)
		require.NoError(t, err)

		all := twoCopies{disks[len(disks)-1], disks[0]} // the gateway has fetched back what there was
		c.Latest, err = c.Recover(t.Context(), all, 1, returnedAt)
		require.NoError(t, err)
		require.EqualValues(t, len(story.starts), c.Latest.Number, name)
		require.Equal(t, story.lostAt, c.Latest.LostAt, name)
		require.Equal(t, story.lostAt != 0, c.Latest.End == wire.Anchor_END_LOST, name)
		require.EqualValues(t, endedAt, c.Latest.RecoveredAt, name)

		again, err := c.Recover(t.Context(), all, 1, returnedAt+1)
		require.NoError(t, err)
		require.Nil(t, again, name)
	}
}
