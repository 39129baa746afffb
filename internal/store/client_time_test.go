package store_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAWriteWaitsForTheReplicaThatOutvotesASlowClock(t *testing.T) {
	g := newGroup(t, 3, 0)
	g.member(0).clock.Offset = -time.Hour
	g.startAll()
	require.NoError(t, g.stop(2))
	_, err := g.client.Fence(t.Context())
	require.NoError(t, err)

	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err = g.client.Write(ctx, command(set("a", "an hour early")))
	require.Error(t, err)

	g.start(2)
	g.awaitReady(2)
	require.Empty(t, g.read(1, g.write(set("b", "on time")), "a"))
}
