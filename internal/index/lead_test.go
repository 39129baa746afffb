package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPutsRunFarAheadOnlyOfANodeThatNobodySearchesAndThatHasMemory(t *testing.T) {
	require.Equal(t, unsearchedLead, putLead(true, time.Minute, 0))
	require.Equal(t, searchedLead, putLead(true, time.Second, 0))
	require.Equal(t, searchedLead, putLead(true, time.Minute, 0.1))
	require.Zero(t, putLead(false, time.Second, 1))
}

func TestANodeRestsTheLongerTheLessMemoryItHasButNeverStops(t *testing.T) {
	require.Zero(t, restAfter(time.Second, 0))
	require.Equal(t, 20*time.Millisecond, restAfter(10*time.Millisecond, 0.25))
	require.Equal(t, 80*time.Millisecond, restAfter(10*time.Millisecond, 1))
	require.Equal(t, followWait, restAfter(time.Minute, 1))
}
