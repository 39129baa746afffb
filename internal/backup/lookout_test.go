package backup

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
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

func answerUnder(protocol uint32) *wire.GetResponse {
	return &wire.GetResponse{Position: &wire.Position{Point: &wire.Point{History: 1<<64 - 1}, Term: 2, Protocol: protocol}}
}

func TestOnlyALaterStandstillEndsAClearance(t *testing.T) {
	require.LessOrEqual(t, store.Standstill, clearFor)
	found := answerUnder(wire.Protocol)
	found.StoodStill = 20
	_, given, err := clearancesIn(found)
	require.NoError(t, err)
	found.Ops = []*wire.Op{{Value: jsonEntry(nil, given).Value}}
	for stoodStill, holds := range map[int64]bool{0: true, 10: true, 20: true, 21: false} {
		found.StoodStill = stoodStill
		stored, present, err := clearancesIn(found)
		require.NoError(t, err)
		require.Equal(t, holds, stored == present, stoodStill)
	}
}

func TestAClusterOfTheLastReleaseMayKeepAnArchiveWithoutAClearance(t *testing.T) {
	require.False(t, mayKeepArchive(answerUnder(archiveProtocol-1)))
	require.True(t, mayKeepArchive(answerUnder(archiveProtocol)))
	require.False(t, mayKeepArchive(answerUnder(wire.Protocol)))
}

func TestAnAnswerFromBeforeAPauseClearsNoGateway(t *testing.T) {
	for _, isPaused := range []bool{false, true} {
		l, began := &lookout{}, time.Now()
		l.noteStore(began, began, false)
		now := began
		for range 10 {
			if now = now.Add(time.Second); !isPaused {
				l.noteStore(now, now, false)
			}
		}
		l.noteStore(now, now, false)
		l.noteLook(began, now, nil)
		require.Equal(t, isPaused, l.check(now) != nil)
	}
}
