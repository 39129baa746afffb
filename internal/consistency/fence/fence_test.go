package fence

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
)

// script holds polls until a test answers them. The true time is its elapsed time.
type script struct {
	*Fencer
	elapsed, skew time.Duration
	polls         [2][]func(*wire.PollResponse, error)
}

type outcome struct {
	Fence
	done, again bool
	err         error
}

func newScript() *script {
	s := &script{elapsed: time.Hour}
	s.Fencer = New(Config{
		Replicas: [2]int{3, 3},
		Poll: func(store token.Store, _ int, done func(*wire.PollResponse, error)) {
			s.polls[store] = append(s.polls[store], done)
		},
		Now:   func() Instant { return Instant{Wall: (s.elapsed + s.skew).Microseconds(), Elapsed: s.elapsed} },
		After: func(time.Duration, func()) {},
	})
	return s
}

func (s *script) query() *outcome {
	o := &outcome{}
	s.Query(0, func(f Fence, again bool, err error) { *o = outcome{f, true, again, err} })
	return o
}

// answer replies to the nth poll of both stores.
func (s *script) answer(n int, revision uint64, skew time.Duration) {
	for _, store := range token.Stores {
		s.polls[store][n](&wire.PollResponse{Point: &wire.Point{History: 1, Revision: revision}, Clock: (s.elapsed + skew).Microseconds()}, nil)
	}
}

func TestAQueryWaitsForARoundThatBeganAfterIt(t *testing.T) {
	s := newScript()
	first, second, third := s.query(), s.query(), s.query()
	s.Hurry()
	s.answer(0, 5, 0)
	require.False(t, first.done)
	s.answer(1, 4, 0)
	require.Equal(t, token.Pair{{History: 1, Revision: 5}, {History: 1, Revision: 5}}, first.Pair)
	require.False(t, second.done)
	s.answer(2, 5, 0)
	require.False(t, second.done, "a late reply belongs to the old round")
	s.answer(3, 6, 0)
	s.answer(4, 7, 0)
	require.Equal(t, uint64(7), second.Pair[0].Revision)
	require.Equal(t, second.Fence, third.Fence)
	require.Len(t, s.polls[0], 3+2, "the first round is a survey")
}

func TestRoundsOverlap(t *testing.T) {
	s := newScript()
	first := s.query()
	s.elapsed += leastGap
	second := s.query()
	require.Len(t, s.polls[0], 3+2, "the second round doesn't wait for the first")
	s.answer(0, 5, 0)
	s.answer(1, 5, 0)
	s.answer(2, 5, 0)
	require.True(t, first.done)
	require.False(t, second.done, "the first round was sent before it began")
	s.answer(3, 6, 0)
	s.answer(4, 6, 0)
	require.Equal(t, uint64(6), second.Pair[0].Revision)
}

func TestOnlyACallerWithNothingElseToDoCutsTheGapShort(t *testing.T) {
	s := newScript()
	s.query()
	s.answer(0, 5, 0)
	s.answer(1, 5, 0)
	s.query()
	require.Len(t, s.polls[0], 3)
	s.Hurry()
	require.Len(t, s.polls[0], 3+2)
}

func TestNoMajorityRefuses(t *testing.T) {
	s := newScript()
	q := s.query()
	s.answer(0, 5, 0)
	s.polls[token.Versions][1](nil, errors.New("down"))
	require.False(t, q.done)
	s.polls[token.Versions][2](&wire.PollResponse{Point: &wire.Point{History: 2, Revision: 9}}, nil)
	require.Equal(t, refusal.NoMajority, refusal.ReasonOf(q.err))
}

func TestClockInterval(t *testing.T) {
	for name, c := range map[string]struct {
		gateway, roundTrip time.Duration
		replicas           [3]time.Duration
		refused, again     bool
		ahead              time.Duration
	}{
		"a slow gateway takes the stores' time": {gateway: -400 * ms},
		"a fast gateway keeps its own":          {gateway: 400 * ms, ahead: 400 * ms},
		"one bad replica is outvoted":           {replicas: [3]time.Duration{time.Hour}},
		"a bad gateway":                         {gateway: 501 * ms, refused: true},
		"a bad majority":                        {replicas: [3]time.Duration{-time.Second, 0, -time.Second}, refused: true},
		"small errors add up":                   {gateway: -300 * ms, replicas: [3]time.Duration{300 * ms, 300 * ms, 300 * ms}, refused: true},
		"a slow round is repeated":              {roundTrip: 600 * ms, refused: true, again: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript()
			s.skew = c.gateway
			q := s.query()
			s.elapsed += c.roundTrip
			for i, skew := range c.replicas {
				s.answer(i, 1, skew)
			}
			require.True(t, q.done)
			require.Equal(t, c.again, q.again)
			if c.refused {
				require.Equal(t, refusal.ClockUncertainty, refusal.ReasonOf(q.err))
			} else {
				require.NoError(t, q.err)
				require.InDelta(t, (s.elapsed + c.ahead).Microseconds(), q.Time, 1)
			}
		})
	}
}
