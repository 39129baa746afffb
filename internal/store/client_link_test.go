package store_test

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
)

func TestAWriteIsAcknowledgedEvenIfNoRoundTakesItsPolls(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 5, 0)
	g.client.ShareRounds(func() {})
	at := g.write(set("a", "1"))
	applied := 0
	for i := range g.names {
		if g.status(i).Permissions >= at.Revision {
			applied++
		}
	}
	require.GreaterOrEqual(t, applied, 3)
}

func TestARequestIDIsCheckedWithOrWithoutARound(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 3, 0)
	g.client.ShareRounds(func() {})
	first := command(set("a", "1"))
	first.RequestId = "used"
	_, err := g.client.Write(t.Context(), first)
	require.NoError(t, err)

	require.NoError(t, g.client.CheckID("tester", "new").Refusal(t.Context()))
	require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(g.client.CheckID("tester", "used").Refusal(t.Context())))

	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	check := g.client.CheckID("tester", "new")
	_, err = g.client.Fence(ctx)
	require.NoError(t, err)
	g.client.Close()
	require.NoError(t, check.Refusal(ctx))
	require.NoError(t, ctx.Err(), "the answers came with the fence's")
}

func TestTheLeadersAnswerComesWithItsOutcome(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 1, 0)
	write := func(witnessed ...*wire.Point) *wire.WriteResponse {
		encoded, err := command(set("a", "1")).MarshalVT()
		require.NoError(t, err)
		req, resp := &wire.WriteRequest{Command: encoded, Poll: &wire.PollRequest{Witnessed: witnessed}}, new(wire.WriteResponse)
		require.NoError(t, g.call(0, wire.MethodWrite, req, resp))
		return resp
	}
	first := write()
	require.GreaterOrEqual(t, first.Applied.Point.Revision, first.Outcome.Point.Revision)
	require.Equal(t, first.Outcome.Term, first.Applied.PointTerm)

	lost := store.PointOf(first.Outcome)
	lost.Term++
	require.Nil(t, write(lost).Applied, "a leader that lacks a witnessed write counts toward no acknowledgment")
}

func TestTheLeadersAnswerCountsOnce(t *testing.T) {
	var held heldPolls
	early := store.PollAhead(&held, "r", time.Second)
	leaders, _ := applied(5)
	early.Hear(0, leaders)
	acknowledged := acknowledge(t, early, 5)
	held[0][0](applied(5)) // a round took the leader's poll too
	require.False(t, *acknowledged)
	held[1][0](applied(5))
	require.True(t, *acknowledged)
}
