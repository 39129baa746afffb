package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"larkmoor.example/picket/internal/schema/wire"
)

// A survivor is the only live follower of a leader of three. It stores entries at once, and applies them when told to.
type survivor struct {
	*script
	applied uint64
	serial  int
}

func newSurvivor(t *testing.T) *survivor {
	s := &survivor{script: newScript(t, 3)}
	s.hearAll(0, nil)
	s.lead()
	s.applied = s.log.Last().Index
	s.tick(1)
	s.apply(0)
	s.tick(readIndexRetry)
	s.deliver(1, raftFrom(1, raftpb.MsgHeartbeatResp, s.Leading(), &raftpb.Message{Context: find(s.sent, raftpb.MsgHeartbeat).GetContext()}))
	s.apply(0)
	require.True(t, s.serves())
	return s
}

// apply has the follower apply up to so many entries, and store all that the leader then sends.
func (s *survivor) apply(most int) {
	s.settle()
	s.applied = min(s.applied+uint64(most), s.log.Last().Index)
	for stored := uint64(0); stored < s.log.Last().Index; {
		stored = s.log.Last().Index
		ack := s.ack(1, stored)
		ack.Applied = new(s.applied)
		s.deliver(1, ack)
	}
}

// run lets time pass, in which the follower applies an entry each so often.
func (s *survivor) run(d, each time.Duration) {
	for end := s.clock + d; s.clock < end; {
		s.clock += each
		s.apply(1)
	}
}

func (s *survivor) lag() int { return int(s.log.Last().Index - s.applied) }

type offered struct {
	author, id      string
	restricts, bulk bool
	bytes           int
}

func (s *survivor) send(o offered) *result {
	if s.serial++; o.id == "" {
		o.id = fmt.Sprint(s.serial)
	}
	encoded, _ := (&wire.Command{Author: o.author, RequestId: o.id, Stamp: &wire.Point{}, Bulk: o.bulk, Body: make([]byte, o.bytes)}).MarshalVT()
	r := new(result)
	w, err := NewWrite(encoded, 0, func(outcome *wire.Outcome, err error) {
		require.Zero(s.t, *r, "a write is answered once")
		*r = result{outcome.GetPoint().GetRevision(), err}
	})
	require.NoError(s.t, err)
	w.Restricts = o.restricts
	s.Write(w)
	return r
}

func (s *survivor) flood(n int, o offered) (all []*result) {
	for range n {
		all = append(all, s.send(o))
	}
	s.apply(0)
	return all
}

func count(all []*result, test func(*result) bool) (n int) {
	for _, r := range all {
		if test(r) {
			n++
		}
	}
	return n
}

func isApplied(r *result) bool { return r.revision != 0 }

func TestTheLogKeepsJustAheadOfTheSlowestOfAMajority(t *testing.T) {
	for each, most := range map[time.Duration]int{time.Millisecond: 60, 10 * time.Millisecond: 20, time.Second: 1} {
		s := newSurvivor(t)
		before := s.applied
		for i := range 200 {
			s.flood(2, offered{})
			s.run(each, each)
			require.Equal(t, before+uint64(i+1), s.applied, "the follower never runs dry")
			if i > 20 {
				require.LessOrEqual(t, s.lag(), most, "at one write in %v", each)
			}
		}
	}
}

func TestAFollowerThatDoesNotSayWhatItHasAppliedHoldsUpNothing(t *testing.T) {
	s, _ := newIdleLeader(t)
	var last *result
	for range 100 {
		last = s.write(&wire.Command{Stamp: &wire.Point{}})
	}
	for range 100 {
		s.deliver(1, s.ack(1, s.log.Last().Index))
	}
	require.NotZero(t, last.revision)
}

func TestARestrictionPassesAnyFlood(t *testing.T) {
	for name, flood := range map[string]offered{
		"its own author's grants":             {author: "hr"},
		"its own author's large restrictions": {author: "hr", restricts: true, bytes: 20 << 10},
		"another's restrictions":              {author: "feed", restricts: true},
		"bulk restrictions":                   {author: "hr", restricts: true, bulk: true},
	} {
		s := newSurvivor(t)
		s.flood(500, flood)
		s.run(50*time.Millisecond, 10*time.Millisecond)
		last := s.log.Last().Index
		urgent := s.send(offered{author: "hr", restricts: true})
		s.run(300*time.Millisecond, 10*time.Millisecond)
		require.NotZero(t, urgent.revision, name)
		require.LessOrEqual(t, urgent.revision, last+2, name)
		require.Less(t, last, uint64(50), name)
	}
}

func TestAFloodOfRestrictionsStopsNoOtherWrite(t *testing.T) {
	s := newSurvivor(t)
	restrictions := s.flood(500, offered{restricts: true})
	grants, loads := s.flood(100, offered{}), s.flood(1, offered{bulk: true})
	s.run(2*time.Second, 10*time.Millisecond)
	require.InDelta(t, 200, count(restrictions, isApplied), 20)
	require.InDelta(t, 200/restrictionWeight, count(grants, isApplied), 2)
	require.Equal(t, 1, count(loads, isApplied))
}

func TestBulkWritesWaitForAMajorityAndRestrictionsGoFirst(t *testing.T) {
	s := newSurvivor(t)
	s.flood(1, offered{})
	s.apply(1)
	grants := s.flood(5, offered{bulk: true})
	restriction := s.flood(1, offered{bulk: true, restricts: true})[0]
	require.Equal(t, 1, s.lag())
	s.apply(1)
	require.Equal(t, grants[0].revision+1, restriction.revision)
}

func TestABurstIsServedButAStandingQueueIsRefused(t *testing.T) {
	const each = 10 * time.Millisecond
	s := newSurvivor(t)
	burst := s.flood(500, offered{})
	s.run(5*time.Second, each)
	require.Equal(t, 500, count(burst, isApplied))

	before, flood := s.log.Last().Index, s.flood(1000, offered{})
	s.run(longestWait-each, each)
	flood = append(flood, s.flood(300, offered{})...)
	others := s.flood(150, offered{author: "another"})
	s.run(3*time.Second, each)
	refused := count(flood, func(r *result) bool { return r.err == ErrOverload }) //nolint:errorlint // it is not wrapped
	require.Greater(t, refused, 500)
	require.Equal(t, 1300, refused+count(flood, isApplied))
	require.Equal(t, 150, count(others, isApplied))
	require.EqualValues(t, 1450-refused, s.log.Last().Index-before, "none that was refused is in the log")
}

func TestRepeatsOfASmallWriteAddNoEntry(t *testing.T) {
	s := newSurvivor(t)
	before := s.log.Last().Index
	copies := []*result{s.send(offered{id: "logged"})}
	s.settle() // it is in the log, and not committed
	copies = append(copies, s.send(offered{id: "logged"}))
	s.flood(50, offered{})
	queued := s.flood(3, offered{id: "queued"})
	anothers := s.send(offered{id: "queued", author: "another"})
	s.run(time.Second, 10*time.Millisecond)
	copies = append(copies, s.flood(1, offered{id: "logged"})...)

	require.Equal(t, []*result{{revision: before + 1}, {revision: before + 1}, {revision: before + 1}}, copies)
	require.Equal(t, []*result{{revision: before + 53}, {revision: before + 53}, {revision: before + 53}}, queued)
	require.NotContains(t, []uint64{0, before + 53}, anothers.revision, "each author has ids of its own")
	require.Equal(t, before+53, s.log.Last().Index)
}

func TestADeposedLeaderAnswersEveryCopy(t *testing.T) {
	s := newSurvivor(t)
	var all []*result
	for range 2 {
		for i := range 30 {
			all = append(all, s.send(offered{id: fmt.Sprint("id", i), bulk: i%3 == 0}))
		}
		s.settle()
	}
	s.deliver(1, raftFrom(1, raftpb.MsgHeartbeat, s.Leading()+1, &raftpb.Message{}))
	for _, r := range all {
		require.Equal(t, &result{err: ErrNotLeader}, r)
	}
}

func TestOnlyAWriteThatCannotTakeEffectIsToldThatNothingWasDone(t *testing.T) {
	refuse := func(s *script, id string) (got result) {
		encoded, _ := (&wire.Command{RequestId: id}).MarshalVT()
		w, _ := NewWrite(encoded, 0, func(outcome *wire.Outcome, err error) { got = result{outcome.GetPoint().GetRevision(), err} })
		s.Refuse(w)
		return got
	}
	s := newSurvivor(t)
	first := s.send(offered{id: "sent"})
	require.Equal(t, result{err: ErrOverloadInDoubt}, refuse(s.script, "sent"), "it has just arrived")
	s.settle()
	require.Equal(t, result{err: ErrOverloadInDoubt}, refuse(s.script, "sent"), "it is in the log")
	require.Equal(t, result{err: ErrOverload}, refuse(s.script, "new"))
	s.apply(1)
	require.Equal(t, *first, refuse(s.script, "sent"))

	elected := newScript(t, 3)
	elected.hearAll(0, nil)
	elected.appendFirst()
	elected.lead()
	require.Equal(t, result{err: ErrOverloadInDoubt}, refuse(elected, "new"), "an earlier leader may have logged it")
}

func TestAFollowerReportsItsProgressOnlyWhenAsked(t *testing.T) {
	for _, asks := range []bool{false, true} {
		s := newScript(t, 3)
		s.hearAll(0, nil)
		s.appendFirst()
		next := raftFrom(1, raftpb.MsgApp, 1, &raftpb.Message{Index: new(uint64(1)), LogTerm: new(uint64(1)), Commit: new(uint64(2)),
			Entries: []*raftpb.Entry{{Term: new(uint64(1)), Index: new(uint64(2))}}})
		next.WantsProgress = asks
		out := s.deliver(1, next)
		require.Equal(t, asks, out[len(out)-1].GetApplied() == 2)
	}
}
