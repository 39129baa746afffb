package store_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
)

// heldPolls keeps each replica's polls for the test to answer.
type heldPolls [3][]func(*wire.PollResponse, error)

func (h *heldPolls) Replicas() int { return len(h) }

func (h *heldPolls) Poll(replica int, _ *wire.PollRequest, _ time.Duration, done func(*wire.PollResponse, error)) {
	h[replica] = append(h[replica], done)
}

func applied(revision uint64) (*wire.PollResponse, error) {
	return &wire.PollResponse{Point: &wire.Point{History: 7, Revision: revision}}, nil
}

func acknowledge(t *testing.T, p store.Poller, revision uint64) *bool {
	acknowledged := new(bool)
	store.Majority(p, &wire.Point{History: 7, Revision: revision}, time.Second, func(_ *wire.Point, err error) {
		require.NoError(t, err)
		*acknowledged = true
	})
	return acknowledged
}

func TestEarlyAnswersSpareAWriteItsLastPolls(t *testing.T) {
	var held heldPolls
	early := store.PollAhead(&held, "r", time.Second)
	held[0][0](applied(5)) // before the outcome
	acknowledged := acknowledge(t, early, 5)
	require.False(t, *acknowledged)
	held[2][0](applied(6))
	require.True(t, *acknowledged)
	for _, polls := range held {
		require.Len(t, polls, 1)
	}
}

func TestEarlyAnswersThatFallShortDontCount(t *testing.T) {
	var held heldPolls
	early := store.PollAhead(&held, "r", time.Second)
	held[0][0](applied(5))
	held[1][0](applied(4))
	acknowledged := acknowledge(t, early, 5)
	held[2][0](nil, errors.New("down"))
	require.False(t, *acknowledged)
	require.Len(t, held[2], 2)
	held[1][1](applied(5))
	require.True(t, *acknowledged)
}

func TestEarlyAnswersMakeNoFence(t *testing.T) {
	var held heldPolls
	early := store.PollAhead(&held, "r", time.Second)
	for _, polls := range held {
		polls[0](applied(5))
	}
	store.Majority(early, nil, time.Second, func(*wire.Point, error) { t.Error("the answers are older than the question") })
}

// The store went back after they were given, and the write has a revision that was used before.
func TestEarlyAnswersOfAnotherTermDontCount(t *testing.T) {
	var held heldPolls
	early := store.PollAhead(&held, "r", time.Second)
	for _, polls := range held {
		polls[0](&wire.PollResponse{Point: &wire.Point{History: 7, Revision: 9}, PointTerm: 2}, nil)
	}
	write := &wire.Point{History: 7, Revision: 5, Term: 3}
	store.Majority(early, write, time.Second, func(*wire.Point, error) { t.Error("no replica has applied the write") })
	require.Len(t, held[0], 2)
}
