package fence

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
)

// queryTaking runs one query, whose polls are all answered after a round trip.
func (s *script) queryTaking(trip, skew time.Duration) *outcome {
	s.polls = [2][]func(*wire.PollResponse, error){}
	s.elapsed += time.Second
	q := s.query()
	s.elapsed += trip
	for i := range s.polls[0] {
		s.answer(i, 1, skew)
	}
	return q
}

func TestAWriteWaitsForTheStampOfAFarStoreButNotLong(t *testing.T) {
	s := newScript()
	after := func(rounds int, trip time.Duration) time.Duration {
		for range rounds {
			s.queryTaking(trip, 0)
		}
		return s.StampTimeout(token.Versions)
	}
	require.Equal(t, leastStampTimeout, after(100, ms))
	require.Equal(t, leastStampTimeout, after(1, time.Minute), "one pause is no distance")
	require.Greater(t, after(30, 420*ms), 420*ms)
	require.LessOrEqual(t, after(500, time.Minute), time.Second)
	require.Equal(t, leastStampTimeout, after(100, ms))
}

func TestSlowRepliesAreNotBlamedOnTheClocks(t *testing.T) {
	require.ErrorContains(t, newScript().queryTaking(900*ms, 0).err, "replies took so long")
	require.ErrorContains(t, newScript().queryTaking(ms, time.Second).err, "the clocks of this gateway and the stores")
}
