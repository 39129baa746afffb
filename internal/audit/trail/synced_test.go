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

// A keeper got the third entry while the gateway's disk was syncing it, and then the power failed.
func TestACopyThatIsOneSyncAheadShowsNoLoss(t *testing.T) {
	for _, isEarly := range []bool{true, false} {
		dir := Dir{vfs.NewMem(), "/trail"}
		w, err := Create(Options{Dir: dir, Revision: func() uint64 { return 1 }})
		require.NoError(t, err)
		var disks [][]byte
		var heads []Head
		for n := range uint64(3) {
			entry := &wire.TrailEntry{User: "ana"}
			if isEarly {
				entry.Synced = new(n)
			}
			payload, _ := entry.MarshalVT()
			_, err := w.Append(t.Context(), 1, payload)
			require.NoError(t, err)
			offer := w.Offer(0)
			data, _, err := dir.ReadAt(offer.Segment, 0, offer.Size)
			require.NoError(t, err)
			disks, heads = append(disks, data), append(heads, w.Head())
		}
		require.NoError(t, w.Close())
		isGap := func(own []byte, anchor *wire.Anchor) (found bool) {
			walk := Walk{To: math.MaxInt64, Source: twoCopies{disks[2], own}, Entry: func(Frame) error { return nil }}
			walk.FreshAnchor = func(c *Chain) (*wire.Anchor, error) { return c.Latest, nil }
			walk.Flaw = func(f Flaw) { found = true }
			_, err := walk.Run(t.Context(), &Chain{Latest: anchor, Segments: []Segment{w.Offer(0).Segment}})
			require.NoError(t, err)
			return found
		}
		require.Equal(t, !isEarly, isGap(disks[1], heads[0].Anchor(1, wire.Anchor_END_OPEN)))
		require.Equal(t, !isEarly, isGap(disks[1], heads[1].Anchor(1, wire.Anchor_END_RECOVERED)), "the keeper came back later")
		require.True(t, isGap(disks[0], heads[0].Anchor(1, wire.Anchor_END_OPEN)), "the disk has gone back")
		require.True(t, isGap(disks[0], heads[0].Anchor(1, wire.Anchor_END_RECOVERED)))
	}
}
