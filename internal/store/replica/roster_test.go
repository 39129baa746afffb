package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"larkmoor.example/picket/internal/schema/wire"
)

func TestAReplacedPeerIsNeverHeardAgain(t *testing.T) {
	s := newScript(t, 3)
	s.hearAll(0, nil)
	s.greetAs(1, 2, &wire.Greeting{})
	for range 2 {
		s.greetAs(1, 1, &wire.Greeting{}) // it has woken, and can answer a challenge
		require.EqualValues(t, 2, s.roster.Incarnations[1])
		require.NotEqualValues(t, 1, s.peers[0].incarnation)
		s.startOn(s.synced())
	}
}

func TestALeaderHearsOfANewIncarnationFromAnyMessage(t *testing.T) {
	s := newScript(t, 5)
	s.hearAll(0, nil)
	s.lead()
	s.deliver(1, s.ack(1, 1))
	informed := s.ack(2, 1)
	informed.Roster = s.rosterWith(1, rosterEntry{1, 9})
	s.deliver(2, informed)
	require.Zero(t, s.committed, "the first acknowledgment is a replaced replica's")
	s.deliver(3, s.ack(3, 1))
	require.EqualValues(t, 1, s.committed)
}

func TestACandidateDropsAReplacedReplicasVote(t *testing.T) {
	s := newScript(t, 5)
	s.hearAll(0, nil)
	require.True(t, s.stands())
	for _, from := range []int{1, 2} {
		s.deliver(from, raftFrom(from, raftpb.MsgPreVoteResp, 1, &raftpb.Message{}))
	}
	s.deliver(1, raftFrom(1, raftpb.MsgVoteResp, 1, &raftpb.Message{}))
	informed := raftFrom(2, raftpb.MsgVoteResp, 1, &raftpb.Message{})
	informed.Roster = s.rosterWith(1, rosterEntry{1, 9})
	s.deliver(2, informed)
	require.Zero(t, s.Leading())
}

func TestAStartingIncarnationNumbersItselfAboveItsRivals(t *testing.T) {
	s := newScript(t, 3)
	for from := 1; from <= 2; from++ {
		greeting := &wire.Greeting{Echo: s.peers[from-1].challenge}
		s.deliver(from, &wire.Envelope{Incarnation: 1, Greeting: greeting, Roster: s.rosterWith(0, rosterEntry{7, 3})})
	}
	require.True(t, s.Status().Starting, "its peers still have the rival on their rosters")
	require.EqualValues(t, 8, s.self().number)
	s.hearAll(0, nil)
	require.False(t, s.Status().Starting)
}

func TestASupersededIncarnationEnds(t *testing.T) {
	s := newScript(t, 3)
	s.hearAll(0, nil)
	s.appendFirst()
	reply := &wire.PollResponse{Point: &wire.Point{History: s.history}, Roster: s.rosterWith(0, rosterEntry{0, 3})}
	s.Overhear(reply)
	require.NoError(t, s.Err(), "an older incarnation is no rival")
	reply.Roster = s.rosterWith(0, rosterEntry{2, 3})
	s.Overhear(reply)
	require.ErrorIs(t, s.Err(), ErrSuperseded)
}
