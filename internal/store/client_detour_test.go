package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestADetourIsReportedWhileItLasts(t *testing.T) {
	var d detour
	now := time.Now()
	d.note(1, 5000, true, now)
	require.False(t, d.lasts(1, now.Add(leastDetour)), "one write may go that way by chance")
	now = now.Add(leastDetour)
	d.note(1, 9000, true, now)
	require.True(t, d.lasts(1, now))
	require.False(t, d.lasts(2, now), "another replica leads")
	require.False(t, d.lasts(1, now.Add(2*detourLife)), "it is long past")
	d.note(1, 100, false, now)
	require.True(t, d.lasts(1, now), "only small writes get through")
	d.note(1, 5000, false, now)
	require.False(t, d.lasts(1, now))
	d.note(1, 5000, true, now)
	require.False(t, d.lasts(1, now), "a new run begins")
}
