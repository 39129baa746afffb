package admission

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
)

var limits = Limits{Name: "tests", Open: 100, Bytes: 8 * SmallRequest, Busy: 20, Cost: 1000, Share: 100, Timeout: time.Second}

func mustOpen(t *testing.T, l *Lane, caller string) *Ticket {
	ticket, err := l.Open(caller)
	require.NoError(t, err)
	return ticket
}

// fill opens requests and has them take something, until one is refused. It returns how many were not.
func fill(t *testing.T, l *Lane, caller string, take func(*Ticket) error) (n int) {
	for ; ; n++ {
		ticket, err := l.Open(caller)
		if err == nil {
			if err = take(ticket); err != nil {
				ticket.Close()
			}
		}
		if err != nil {
			require.Equal(t, connect.CodeResourceExhausted, connect.CodeOf(err))
			return n
		}
	}
}

func TestAFullLaneRefusesOnlyThoseWithMoreThanTheirPart(t *testing.T) {
	for bound, take := range map[int]func(*Ticket) error{
		limits.Open: func(*Ticket) error { return nil },
		4:           func(ticket *Ticket) error { return ticket.Charge(2 * SmallRequest) },
		limits.Busy: func(ticket *Ticket) error { return ticket.Begin(t.Context(), 1) },
	} {
		l := NewLane(limits)
		require.Equal(t, bound, fill(t, l, "flood", take))
		require.Equal(t, bound/2, fill(t, l, "other", take))
		require.Zero(t, fill(t, l, "flood", take))
		all := bound + bound/2
		for _, caller := range "abcdefghijklmnopqrstuvwxyz" {
			all += fill(t, l, string(caller), take)
		}
		if bound == limits.Open {
			require.Greater(t, all, 2*bound)
			require.LessOrEqual(t, all, 2*bound+26, "past twice the bound, each caller gets one request in")
			mustOpen(t, l, "last")
		} else {
			require.Equal(t, 2*bound, all)
		}
	}
}

func TestOpenRequestsHoldNoPlaceOfWork(t *testing.T) {
	l := NewLane(limits)
	for range limits.Open - 1 {
		ticket := mustOpen(t, l, "slow")
		require.NoError(t, ticket.Begin(t.Context(), limits.Share))
		ticket.End()
	}
	require.NoError(t, mustOpen(t, l, "slow").Begin(t.Context(), limits.Share))
}

func TestACallerWaitsOnlyForItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, results := NewLane(limits), make(chan error, 3)
		first := mustOpen(t, l, "wide")
		require.NoError(t, first.Begin(t.Context(), 2*limits.Share), "one request may cost more than a share")
		hangsUp, hangUp := context.WithCancel(t.Context())
		tickets := []*Ticket{first}
		for _, ctx := range []context.Context{hangsUp, t.Context(), t.Context()} {
			ticket := mustOpen(t, l, "wide")
			tickets = append(tickets, ticket)
			go func() { results <- ticket.Begin(ctx, limits.Share) }()
			synctest.Wait()
		}
		other := mustOpen(t, l, "other")
		require.NoError(t, other.Begin(t.Context(), 1))
		require.Empty(t, results)

		hangUp()
		require.ErrorIs(t, <-results, context.Canceled)
		first.End()
		require.NoError(t, <-results)
		require.Equal(t, connect.CodeResourceExhausted, connect.CodeOf(<-results), "it waited too long")

		for _, ticket := range append(tickets, other) {
			ticket.Close()
		}
		require.Zero(t, l.used)
		require.Empty(t, l.accounts)
	})
}
