package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestALeaderGivesWayOnlyToAMajorityOfRecentReports(t *testing.T) {
	var u undelivered
	now := time.Now()
	for range 5 {
		require.False(t, u.add("a", 1, 5, now), "one follower's trouble may be its own")
	}
	require.False(t, u.add("b", 1, 5, now))
	now = now.Add(reportLife + time.Second)
	require.False(t, u.add("c", 1, 5, now), "the others are old")
	require.False(t, u.add("a", 1, 5, now))
	require.False(t, u.add("b", 2, 5, now), "the others are of another term")
	require.False(t, u.add("a", 2, 5, now))
	require.True(t, u.add("c", 2, 5, now))
	require.False(t, u.add("d", 2, 5, now), "it has just given way")
}
