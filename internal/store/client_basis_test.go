package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

func TestAnAcknowledgedWriteIsShownToBePastWithoutItsLeader(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 3, 0)
	saved := g.write(set("a", "1"))
	then := time.Now()
	require.NoError(t, g.stop(g.leader()))

	shown, err := g.client.PointAt(t.Context(), then, saved.Revision-1)
	require.NoError(t, err)
	require.GreaterOrEqual(t, shown.GetRevision(), saved.Revision)
}

// An index replica that lacks a refused write of a moment ago must not count as far behind.
func TestTheLastChangeOfAnEarlierTimeIsBeforeLaterWritesThatChangedNothing(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 1, 0)
	g.startAll()
	saved, err := g.client.Write(t.Context(), command(set("a", "1")))
	require.NoError(t, err)
	then := time.Now()
	_, err = g.client.Write(t.Context(), command(set("a", "reject")))
	require.Error(t, err)
	reached, err := g.client.PointAt(t.Context(), then, 0)
	require.NoError(t, err)
	require.Greater(t, reached.GetRevision(), saved.Point.Revision)
	changed, err := g.client.LastChangeAt(t.Context(), then)
	require.NoError(t, err)
	require.Equal(t, saved.Point.Revision, changed.GetRevision())
}

// A follower that is cut off along with a gateway still answers it, and knows nothing of the store's later writes.
func TestOnlyAReplicaThatHasALeaderEndsAStoresSilence(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 3, 0)
	g.write(set("a", "1"))
	follower, client := (g.leader()+1)%3, g.gatewayClient()
	// pollUntil returns when the poll began that had the wanted answer.
	pollUntil := func(hasLeader bool) time.Time {
		for first := time.Now(); ; time.Sleep(20 * time.Millisecond) {
			began, isWanted := time.Now(), make(chan bool, 1)
			require.Less(t, began.Sub(first), patience)
			client.Poll(follower, &wire.PollRequest{}, patience, func(resp *wire.PollResponse, err error) {
				isWanted <- err == nil && (resp.Leader != 0) == hasLeader
			})
			if <-isWanted {
				return began
			}
		}
	}
	began := pollUntil(true)
	silence := client.Silence()
	require.LessOrEqual(t, silence, time.Since(began))

	require.NoError(t, g.stop((follower+1)%3))
	require.NoError(t, g.stop((follower+2)%3))
	since := time.Since(pollUntil(false))
	require.GreaterOrEqual(t, client.Silence(), since)
}
