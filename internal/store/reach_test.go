package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/store/replica"
)

func TestAFollowerIsCutOffFromALossUntilItsProgress(t *testing.T) {
	var r reach
	at, lost := replica.Progress{Term: 1, Stored: 5}, transport.Losses{}
	require.False(t, r.cutOff(at, lost))
	lost.Stuck++
	require.False(t, r.cutOff(at, lost), "it lacks nothing")
	at.Behind = true
	for range 1 + mostResets {
		require.False(t, r.cutOff(at, lost), "a slow link may be reset by chance")
		lost.Reset++
	}
	require.True(t, r.cutOff(at, lost))
	at.Stored++
	require.False(t, r.cutOff(at, lost))
	lost.Stuck++
	require.True(t, r.cutOff(at, lost))
	require.True(t, r.cutOff(at, lost))
	at.Term++
	require.False(t, r.cutOff(at, lost), "a new leader tries afresh")
}
