package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPutsRunFarAheadOnlyOfANodeThatNobodySearchesAndThatHasMemory(t *testing.T) {
	now := time.Unix(1e9, 0)
	require.Equal(t, firstLoadLead, putLead(true, now, time.Unix(0, 0), 0))
	require.Equal(t, unsearchedLead, putLead(true, now, now.Add(-time.Minute), 0))
	require.Equal(t, searchedLead, putLead(true, now, now.Add(-time.Second), 0))
	require.Equal(t, searchedLead, putLead(true, now, time.Unix(0, 0), 0.1))
	require.Zero(t, putLead(false, now, now, 1))
}

func TestANodeRestsTheLongerTheLessMemoryItHasButNeverStops(t *testing.T) {
	require.Zero(t, restAfter(time.Second, 0))
	require.Equal(t, 20*time.Millisecond, restAfter(10*time.Millisecond, 0.25))
	require.Equal(t, 80*time.Millisecond, restAfter(10*time.Millisecond, 1))
	require.Equal(t, followWait, restAfter(time.Minute, 1))
}

// The feed goes on while a fetch hangs on the disk, but the replica's progress stands still. Puts must not wait for that.
func TestANodeWhoseDiskHangsAsksForNoPace(t *testing.T) {
	r, now := &replica{node: &node{}}, time.Now()
	r.versions.stuckAt.Store(new(now.Add(time.Hour)))
	end := r.puts.begin(nil)
	require.True(t, r.isMoving(now))
	require.False(t, r.isMoving(time.Now().Add(longestStore)))
	end()
	require.True(t, r.isMoving(time.Now().Add(longestStore)))
}
