package fence

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
)

const ms = time.Millisecond

var errDown = errors.New("down")

// A fakeStore is five replicas that answer after a delay, in a time that only the test moves.
// Its Fencer takes it for both stores.
type fakeStore struct {
	*Fencer
	now      time.Duration
	events   []event
	replicas [5]fakeReplica
	leader   int
	pace     time.Duration
}

type fakeReplica struct {
	delay, skew time.Duration
	revision    uint64
	err         error
	unsure      bool
	polls       int // as the permission store
}

type event struct {
	at time.Duration
	do func()
}

// newFakeStore returns a store with round trips of 2 ms, which the Fencer has had time to learn.
func newFakeStore() *fakeStore {
	s := &fakeStore{now: time.Hour}
	s.Fencer = New(Config{
		Replicas: [2]int{5, 5}, Poll: s.poll, After: s.after,
		Now: func() Instant { return Instant{Wall: s.now.Microseconds(), Elapsed: s.now} },
	})
	for i := range s.replicas {
		s.replicas[i].delay = 2 * ms
	}
	s.load(200, 10*ms)
	return s
}

func (s *fakeStore) after(wait time.Duration, do func()) {
	at := s.now + wait
	i := slices.IndexFunc(s.events, func(e event) bool { return e.at > at })
	if i < 0 {
		i = len(s.events)
	}
	s.events = slices.Insert(s.events, i, event{at, do})
}

func (s *fakeStore) pass(d time.Duration) {
	end := s.now + d
	for len(s.events) > 0 && s.events[0].at <= end {
		next := s.events[0]
		s.now, s.events = next.at, s.events[1:]
		next.do()
	}
	s.now = end
}

// poll reads the replica at once, so the reply is as stale as it can be.
func (s *fakeStore) poll(store token.Store, replica int, done func(*wire.PollResponse, error)) {
	r := &s.replicas[replica]
	if store == token.Permissions {
		r.polls++
	}
	reply, err := &wire.PollResponse{
		Point: &wire.Point{History: 1, Revision: r.revision}, Clock: (s.now + r.skew).Microseconds(),
		Leader: uint32(s.leader + 1), Unsure: r.unsure, PaceUs: uint32(s.pace.Microseconds()),
	}, r.err
	if err != nil {
		reply = nil
	}
	s.after(r.delay, func() { done(reply, err) })
}

// A stamped is the end of one call of Stamp.
type stamped struct {
	calls int
	point token.Point
	err   error
	took  time.Duration
}

func (s *fakeStore) stamp() *stamped {
	result, began := &stamped{}, s.now
	s.Stamp(token.Permissions, func(point token.Point, err error) {
		*result = stamped{result.calls + 1, point, err, s.now - began}
	})
	return result
}

// load takes n stamps an interval apart. It returns how long they took, slowest first, and each replica's polls.
func (s *fakeStore) load(n int, interval time.Duration) (took []time.Duration, polls [5]int) {
	for i := range s.replicas {
		s.replicas[i].polls = 0
	}
	var results []*stamped
	for range n {
		results = append(results, s.stamp())
		s.pass(interval)
	}
	s.pass(20 * ms)
	for _, result := range results {
		if result.calls != 1 || result.err != nil {
			result.took = time.Hour
		}
		took = append(took, result.took)
	}
	slices.Sort(took)
	slices.Reverse(took)
	for i, r := range s.replicas {
		polls[i] = r.polls
	}
	return took, polls
}

func sum(polls [5]int) (total int) {
	for _, n := range polls {
		total += n
	}
	return total
}

func TestARoundPollsAMajorityThatLeavesOutTheLeader(t *testing.T) {
	s := newFakeStore()
	s.leader = 1
	s.load(20, 10*ms)
	took, polls := s.load(100, 10*ms)
	require.Equal(t, 2*ms, took[0])
	require.Equal(t, 10, polls[s.leader], "only the surveys")
	require.Equal(t, 100*3+10*2, sum(polls))
}

func TestANearLeaderIsPolledInPlaceOfAFarFollower(t *testing.T) {
	s := newFakeStore()
	s.replicas[3].delay, s.replicas[4].delay = 40*ms, 40*ms
	s.load(300, 10*ms)
	took, _ := s.load(100, 10*ms)
	require.Equal(t, 2*ms, took[0])
}

func TestAPausedReplicaDelaysOneRoundByLittle(t *testing.T) {
	for paused := range 5 {
		s := newFakeStore()
		s.replicas[paused].delay, s.replicas[paused].err = time.Second, errDown
		took, polls := s.load(300, 10*ms)
		require.LessOrEqual(t, took[0], 2*ms*latePercent/100+leastGap+2*ms)
		require.Equal(t, 2*ms, took[1])
		require.LessOrEqual(t, polls[paused], 31, "only the surveys, and the round that found it out")
	}
}

func TestARoundWidensAtOnceWhenItsReplicasCannotMakeAMajority(t *testing.T) {
	for name, spoil := range map[string]func(*fakeReplica){
		"they refuse":     func(r *fakeReplica) { r.err = errDown },
		"they are unsure": func(r *fakeReplica) { r.unsure = true },
	} {
		t.Run(name, func(t *testing.T) {
			s := newFakeStore()
			s.stamp() // a survey, so that the next round is none
			s.pass(10 * ms)
			first := s.rounds[token.Permissions].ranking.order()[:3]
			for _, replica := range first {
				s.replicas[replica].delay = ms / 2
			}
			for _, replica := range first[:2] {
				spoil(&s.replicas[replica])
			}
			s.replicas[first[2]].unsure = true
			took, _ := s.load(1, 0)
			require.Equal(t, 2*ms+ms/2, took[0])
		})
	}
}

func TestARoundIsRefusedOnlyWhenEveryReplicaHasHadItsChance(t *testing.T) {
	s := newFakeStore()
	for i := range 3 {
		s.replicas[i+1].err = errDown
	}
	s.replicas[2].err = refusal.Unavailable(refusal.Held, "on hold")
	for range 3 {
		result := s.stamp()
		s.pass(10 * ms)
		require.Equal(t, 1, result.calls)
		require.Equal(t, refusal.Held, refusal.ReasonOf(result.err))
	}
	s.replicas[3].err = nil
	took, _ := s.load(3, 10*ms)
	require.Less(t, took[0], 10*ms)
}

func TestAReplicaThatIsBackIsPolledAgain(t *testing.T) {
	s := newFakeStore()
	s.replicas[1].err, s.replicas[2].err = errDown, errDown
	s.load(20, 10*ms)
	s.replicas[1].err, s.replicas[2].err = nil, nil
	s.load(20, 10*ms)
	_, polls := s.load(100, 10*ms)
	require.Equal(t, 10, polls[s.leader])
}

func TestBusyRoundsKeepTheStoresPace(t *testing.T) {
	for pace, rounds := range map[time.Duration]int{0: 1000, 4 * ms: 250, time.Hour: int(time.Second / longestPace)} {
		s := newFakeStore()
		s.pace = pace
		s.load(100, ms/4)
		took, polls := s.load(4000, ms/4)
		require.InDelta(t, 3*rounds+2*min(10, rounds/surveyRounds), sum(polls), 10)
		require.LessOrEqual(t, took[0], time.Second/time.Duration(rounds)+2*ms)
	}
}

func TestALoneCallerWaitsForNoGap(t *testing.T) {
	s := newFakeStore()
	s.pace = longestPace
	took, _ := s.load(100, 2*ms)
	require.Equal(t, 2*ms, took[0])
}

func TestOneBadClockCostsOneRepeat(t *testing.T) {
	s := newFakeStore()
	s.replicas[1].skew, s.replicas[2].skew = time.Hour, time.Hour
	repeated, served := 0, 0
	var query func(attempt int)
	query = func(attempt int) {
		s.Query(attempt, func(f Fence, again bool, err error) {
			if again {
				repeated++
				s.after(0, func() { query(attempt + 1) })
				return
			}
			require.NoError(t, err)
			require.InDelta(t, s.now.Microseconds(), f.Time, 2000)
			served++
		})
	}
	for range 100 {
		query(0)
		s.pass(10 * ms)
	}
	require.Equal(t, 100, served)
	require.Equal(t, 1, repeated)
}

// A write here is applied by three replicas at random, and the other two never hear of it.
func TestEveryStampCoversTheWritesAcknowledgedBeforeIt(t *testing.T) {
	for seed := range uint64(100) {
		s, random := newFakeStore(), rand.New(rand.NewPCG(seed, 0))
		acknowledged, owed := uint64(0), map[*stamped]uint64{}
		for range 500 {
			replica := &s.replicas[random.IntN(5)]
			switch random.IntN(10) {
			case 0:
				replica.delay = time.Duration(random.ExpFloat64() * float64(5*ms))
			case 1:
				replica.err = []error{nil, nil, nil, errDown}[random.IntN(4)]
			case 2:
				s.pace, s.leader = time.Duration(random.IntN(6))*ms, random.IntN(5)
			case 3, 4, 5:
				acknowledged++
				for _, i := range random.Perm(5)[:3] {
					s.replicas[i].revision = acknowledged
				}
			default:
				owed[s.stamp()] = acknowledged
			}
			s.pass(time.Duration(random.IntN(1000)) * time.Microsecond)
		}
		s.pass(time.Second)
		for result, revision := range owed {
			require.Equal(t, 1, result.calls, "seed %d", seed)
			require.True(t, result.err != nil || result.point.Revision >= revision, "seed %d", seed)
		}
		require.Empty(t, s.rounds[token.Permissions].undecided)
	}
}

func TestPacedRoundsOfBothStoresBeginTogether(t *testing.T) {
	s := newFakeStore()
	s.pace = 6 * ms
	var ended [2][]time.Duration
	for step := range 400 {
		for _, store := range token.Stores {
			if step >= 5*int(store) { // the second store's first round is at some other time
				s.Stamp(store, func(token.Point, error) { ended[store] = append(ended[store], s.now) })
			}
		}
		s.pass(ms / 3)
	}
	require.Equal(t, ended[0][len(ended[0])-200:], ended[1][len(ended[1])-200:])
}

// Queries come a millisecond apart to a store that has asked for rounds 12 ms apart.
func TestOnlyAQueryWithNothingElseToDoQuickensThePace(t *testing.T) {
	for isIdle, want := range map[bool]time.Duration{false: 12 * ms, true: 3 * ms} {
		s := newFakeStore()
		s.pace = 12 * ms
		s.load(100, ms)
		before, longest := s.replicas[1].polls+s.replicas[2].polls+s.replicas[3].polls+s.replicas[4].polls, time.Duration(0)
		for range 240 {
			began := s.now
			noteIdle := s.Query(0, func(Fence, bool, error) { longest = max(longest, s.now-began) })
			if isIdle {
				noteIdle()
			} else { // its other work takes until its round has begun
				s.after(12*ms+ms/2, noteIdle)
			}
			s.pass(ms)
		}
		polls := s.replicas[1].polls + s.replicas[2].polls + s.replicas[3].polls + s.replicas[4].polls - before
		require.InDelta(t, want+2*ms, longest, float64(ms))
		require.InDelta(t, int(240*ms/want), polls/3, 3)
	}
}
