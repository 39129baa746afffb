package fence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
)

const p, v = token.Permissions, token.Versions

func at(revision uint64) *wire.Point { return &wire.Point{History: 1, Revision: revision} }

func offer(t *testing.T, pairing *Pairing, s token.Store, revision uint64, stamp *wire.Point) {
	t.Helper()
	_, err := pairing.Offer(s, &wire.Batch{History: 1, After: revision - 1, Through: revision, Changes: []*wire.Change{{Revision: revision, Stamp: stamp}}})
	require.NoError(t, err)
}

// settled returns the revisions of the closed pair, or nil.
func settled(t *testing.T, pairing *Pairing) []uint64 {
	t.Helper()
	for moved := true; moved; {
		var err error
		_, moved, err = pairing.Release(1)
		require.NoError(t, err)
	}
	if pair, closed := pairing.Pair(); closed {
		return []uint64{pair[p].Revision, pair[v].Revision}
	}
	return nil
}

func TestASecretVersionWaitsForTheRevocationBeforeIt(t *testing.T) {
	pairing := NewPairing([2]*wire.Position{{Point: at(1)}, {Point: at(1)}})
	offer(t, pairing, v, 2, at(2))
	require.Equal(t, []uint64{1, 1}, settled(t, pairing))
	offer(t, pairing, p, 2, at(1))
	offer(t, pairing, p, 3, at(3))
	require.Equal(t, []uint64{2, 2}, settled(t, pairing))
}

func TestUnstampedWritesCloseTogetherOnceTheReaderStampsThem(t *testing.T) {
	pairing := NewPairing([2]*wire.Position{{Point: at(1)}, {Point: at(1)}})
	for _, s := range token.Stores {
		offer(t, pairing, s, 2, nil)
		offer(t, pairing, s, 3, at(1))
	}
	pairing.Stamp(p, 2, token.PointOf(at(3)))
	require.Equal(t, []uint64{1, 1}, settled(t, pairing))
	revision, ok := pairing.Unstamped(v)
	require.True(t, ok)
	pairing.Stamp(v, revision, token.PointOf(at(3)))
	require.Equal(t, []uint64{3, 3}, settled(t, pairing))
}

func TestScansAreNoSnapshotUntilTheyClose(t *testing.T) {
	pairing := NewPairing([2]*wire.Position{{Point: at(5), LastUnstamped: 2}, {Point: at(9), HighestStamp: at(6)}})
	require.Nil(t, settled(t, pairing))
	offer(t, pairing, p, 6, at(8))
	require.Nil(t, settled(t, pairing))
	pairing.Stamp(v, 9, token.PointOf(at(5)))
	require.Nil(t, settled(t, pairing))
	pairing.Stamp(p, 5, token.PointOf(at(9)))
	require.Equal(t, []uint64{6, 9}, settled(t, pairing))
}

func TestAnotherHistoryIsNeverPaired(t *testing.T) {
	pairing := NewPairing([2]*wire.Position{{Point: at(5)}, {Point: at(9), HighestStamp: &wire.Point{History: 2, Revision: 1}}})
	require.Nil(t, settled(t, pairing))
	require.EqualValues(t, 2, pairing.Claims(v)[0].History)
	pairing.Stamp(v, 9, token.Point{History: 2, Revision: 6})
	_, _, err := pairing.Release(1)
	require.ErrorIs(t, err, ErrGone)
	_, err = pairing.Offer(p, &wire.Batch{History: 2, After: 5, Through: 6})
	require.ErrorIs(t, err, ErrGone)
}

func TestAStampOfAnotherHistoryOrWithATermWaitsToBeConfirmed(t *testing.T) {
	for _, stamp := range []*wire.Point{{History: 2, Revision: 90}, {History: 1, Revision: 1, Term: 4}} {
		pairing := NewPairing([2]*wire.Position{{Point: at(1)}, {Point: at(1)}})
		offer(t, pairing, v, 2, stamp)
		require.Equal(t, []uint64{1, 1}, settled(t, pairing))
		require.Equal(t, []*wire.Point{stamp}, pairing.Claims(v))
		pairing.Stamp(v, 2, token.PointOf(at(1)))
		require.Equal(t, []uint64{1, 2}, settled(t, pairing))
		require.Empty(t, pairing.Claims(v))
	}
}

// After a pause, each store's writes may be stamped far into the other's backlog.
func TestABacklogIsReleasedInTheSmallestStepsThatClose(t *testing.T) {
	const burst, bursts = 50, 100
	start := &wire.Position{Point: at(1)}
	pairing := NewPairing([2]*wire.Position{start, start})
	for _, s := range token.Stores {
		batch := &wire.Batch{History: 1, After: 1, Through: 1 + burst*bursts}
		for n := range uint64(burst * bursts) {
			batch.Changes = append(batch.Changes, &wire.Change{Revision: 2 + n, Stamp: at(1 + (n/burst+1)*burst)})
		}
		_, err := pairing.Offer(s, batch)
		require.NoError(t, err)
	}
	for pairing.Held() > 0 {
		changes, moved, err := pairing.Release(10)
		require.NoError(t, err)
		require.True(t, moved)
		require.LessOrEqual(t, len(changes[token.Permissions]), 2*burst)
	}
}
