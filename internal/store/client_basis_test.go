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
