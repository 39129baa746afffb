package trail

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

// loseAfterEachEntry writes a chain and a copy of it, and cuts the power to both after each entry. It returns the
// first confirmed entry that did not survive.
func loseAfterEachEntry(t *testing.T) error {
	random := rand.New(rand.NewPCG(3, 4))
	disks := []*vfs.MemFS{vfs.NewCrashableMem(), vfs.NewCrashableMem()}
	own, second := Dir{disks[0], "/data/trail"}, Dir{disks[1], "/data/trail-copies/gateway-0"}
	w, err := Create(Options{Dir: own, SegmentBytes: 1000, Revision: func() uint64 { return 1 }})
	require.NoError(t, err)
	defer w.Close()
	var sent []int64
	for number := uint64(1); number <= 30; number++ {
		_, err := w.Append(t.Context(), startOf(int(number)), payloadOf(number))
		require.NoError(t, err)
		for i, newest := 0, false; !newest; i++ {
			extent := w.Offer(i)
			if newest = extent.Newest; i == len(sent) {
				sent = append(sent, 0)
			}
			data, _, err := own.ReadAt(extent.Segment, sent[i], extent.Size-sent[i])
			require.NoError(t, err)
			require.NoError(t, second.WriteAt(extent.Segment, sent[i], data))
			sent[i] = extent.Size
		}
		for i, dir := range []Dir{own, second} {
			for _, percent := range []int{0, 50} {
				dir.FS = disks[i].CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random})
				if err := requireWhole(t, dir, w); err != nil {
					return fmt.Errorf("%s, after entry %d: %w", dir.Path, number, err)
				}
			}
		}
	}
	return nil
}

func requireWhole(t *testing.T, dir Dir, w *Writer) (flaws error) {
	files, err := dir.List()
	require.NoError(t, err)
	anchors := Anchors{
		latest: map[string]map[uint64]*wire.Anchor{"": {w.Chain: w.Head().Anchor(1, wire.Anchor_END_OPEN)}},
	}
	var entries uint64
	walk := Walk{To: math.MaxInt64, Source: ownDisk{dir}}
	walk.FreshAnchor = func(c *Chain) (*wire.Anchor, error) { return c.Latest, nil }
	walk.Entry = func(Frame) error { entries++; return nil }
	walk.Flaw = func(f Flaw) { flaws = errors.Join(flaws, errors.New(f.Message)) }
	_, err = walk.Run(t.Context(), anchors.Chains("", maps.Keys(files), 0, 0)[0])
	require.NoError(t, err)
	require.Equal(t, flaws == nil, entries == w.Head().Number, "a loss is reported, and nothing else is")
	return flaws
}

func TestAPowerLossTakesNoConfirmedEntry(t *testing.T) {
	require.NoError(t, loseAfterEachEntry(t))
}
