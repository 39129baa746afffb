package protocol

import (
	"os"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
)

func TestNoBinaryOpensARecordThatIsTooNewForIt(t *testing.T) {
	dir, inForce := t.TempDir(), new(atomic.Uint32)
	opens := func(want ...Range) {
		t.Helper()
		var got []Range
		for _, binary := range []Range{{5, 5}, {5, 6}, {6, 7}} {
			if _, err := open(dir, binary, new(atomic.Uint32)); err == nil {
				got = append(got, binary)
			} else {
				require.ErrorIs(t, err, ErrUnspoken)
			}
		}
		require.Equal(t, want, got)
	}
	record, err := open(dir, Range{5, 6}, inForce)
	require.NoError(t, err)
	require.NoError(t, record.Adopt(5))
	require.ErrorIs(t, record.Promise(7), ErrUnspoken)
	opens(Range{5, 5}, Range{5, 6}, Range{6, 7})

	require.NoError(t, record.Promise(6))
	require.EqualValues(t, 5, inForce.Load(), "a promise puts nothing in force")
	opens(Range{5, 6}, Range{6, 7})

	require.NoError(t, record.Adopt(6))
	require.NoError(t, record.Adopt(5))
	require.EqualValues(t, 6, inForce.Load())
	opens(Range{5, 6}, Range{6, 7})

	inForce.Store(0)
	_, err = open(dir, Range{5, 6}, inForce)
	require.NoError(t, err)
	require.EqualValues(t, 6, inForce.Load(), "after a restart")
}

func TestAProtocolThatCanNotBeRecordedIsNotUsed(t *testing.T) {
	dir, inForce := t.TempDir(), new(atomic.Uint32)
	record, err := open(dir, Range{5, 6}, inForce)
	require.NoError(t, err)
	require.NoError(t, record.Adopt(5))
	require.NoError(t, os.RemoveAll(dir))
	require.Error(t, record.Promise(6))
	require.Error(t, record.Adopt(6))
	require.EqualValues(t, 5, inForce.Load())
}

func TestAProcessThatKnowsNoClusterUsesItsOldest(t *testing.T) {
	require.True(t, InForce(Own.Oldest))
	require.False(t, InForce(Own.Oldest+1))
	require.False(t, IsKnownAndSpoken())
}

func TestAFeatureIsRefusedForGoodOnlyUnderAKnownProtocol(t *testing.T) {
	defer current.Store(0)
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(Require(Own.Newest, "patches")))
	current.Store(Own.Oldest)
	require.Equal(t, connect.CodeFailedPrecondition, connect.CodeOf(Require(Own.Newest, "patches")))
}
