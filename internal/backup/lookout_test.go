package backup

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAGatewayRidesOutItsArchiveButNotItsStores(t *testing.T) {
	l, now, away := &lookout{}, time.Now(), errors.New("away")
	require.ErrorIs(t, l.check(now), errYetToLook)
	require.False(t, l.noteStore(now, now, true), "the archive is asked first")
	l.noteLook(now, now, nil)
	for range 100 { // each time under a new leader
		now = now.Add(clearFor - time.Millisecond)
		l.noteLook(now, now, away)
		require.NoError(t, l.check(now))
		require.True(t, l.noteStore(now, now, false))
	}

	now = now.Add(clearFor)
	require.ErrorIs(t, l.check(now), errYetToLook, "before any loop has noticed the break")
	l.noteLook(now, now, away)
	require.False(t, l.noteStore(now, now, false))
	require.ErrorIs(t, l.check(now), errUnproven)
	require.True(t, l.noteStore(now, now, true), "another gateway has vouched for the leader")
	require.NoError(t, l.check(now))
}

func TestAnEntryThatCantBeReadIsAFenceUntilItCan(t *testing.T) {
	l, now := &lookout{}, time.Now()
	l.noteLook(now, now, nil)
	l.noteLook(now, now, unreadableHeadError{error: errors.New("forbidden")})
	l.noteLook(now, now, errors.New("away"))
	l.noteLook(now.Add(-time.Second), now, nil)
	require.False(t, l.noteStore(now, now, true))
	require.ErrorIs(t, l.check(now), errMayBeFence)
	l.noteLook(now, now, nil)
	require.NoError(t, l.check(now))
}
