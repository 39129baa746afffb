package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
	write := command(set("a", "1"))
	write.RequestId = "once"
	saved, err := g.client.Write(t.Context(), write)
	require.NoError(t, err)
	then := time.Now()
	write.Fingerprint = []byte("another body")
	_, err = g.client.Write(t.Context(), write)
	require.Error(t, err)
	reached, err := g.client.PointAt(t.Context(), then, 0)
	require.NoError(t, err)
	require.Greater(t, reached.GetRevision(), saved.Point.Revision)
	changed, err := g.client.LastChangeAt(t.Context(), then)
	require.NoError(t, err)
	require.Equal(t, saved.Point.Revision, changed.GetRevision())
}
