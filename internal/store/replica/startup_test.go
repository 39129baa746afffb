package replica

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"larkmoor.example/picket/internal/schema/wire"
)

// Each test is the last steps of a way in which a looser rule elects two
// leaders in a term, loses a committed entry, or hangs.

func TestAStartingReplicaTakesNoPart(t *testing.T) {
	for _, voters := range []int{3, 5} {
		s := newScript(t, voters)
		for from := 1; from < voters-1; from++ { // all but one, who may hold our forgotten vote
			s.hear(from, 0, nil)
		}
		require.False(t, s.votesFor(1, 1, nil))
		require.Empty(t, s.appendFirst())
		require.False(t, s.stands())
		s.hear(voters-1, 0, nil)
		require.True(t, s.votesFor(1, 1, nil))
	}
}

func TestAForgottenVoteIsNotCastAgain(t *testing.T) {
	s := newScript(t, 3)
	s.hearAll(0, nil)
	require.True(t, s.votesFor(1, 1, nil))
	s.startOn(vfs.NewCrashableMem())
	s.hearAll(1, nil)
	require.False(t, s.votesFor(2, 1, nil))
	require.True(t, s.votesFor(2, 2, nil))
}

func TestNoCandidateBelowTheMinimumLogIsBacked(t *testing.T) {
	s := newScript(t, 3)
	s.hear(1, 1, place(1, 1)) // which our lost disk may have helped to commit
	s.hear(2, 0, nil)
	require.False(t, s.votesFor(2, 2, nil))
	require.False(t, s.stands())
	require.Empty(t, s.deliver(1, raftFrom(1, raftpb.MsgTimeoutNow, 1, &raftpb.Message{})))
	s.appendFirst()
	require.True(t, s.stands())
}

func TestAStartingReplicaAnswersOthers(t *testing.T) {
	s := newScript(t, 3)
	s.hearAll(0, nil)
	s.appendFirst()
	s.startOn(s.synced())
	answer := s.greetAs(1, 1, &wire.Greeting{Starting: true})
	require.True(t, answer.Starting)
	require.Equal(t, []uint64{1, 1, 7}, []uint64{answer.Term, answer.Last.Index, answer.History})
}

func TestAMinimumLogThatNobodyHoldsIsGivenUp(t *testing.T) {
	s := newScript(t, 3)
	s.hear(1, 1, place(1, 1))
	s.hear(2, 1, nil)
	s.greetAs(1, 2, &wire.Greeting{}) // back with an empty disk
	require.False(t, s.stands())
	s.greetAs(1, 2, &wire.Greeting{})
	require.True(t, s.stands())
}

func TestAnswersToAnEarlierIncarnationDontCount(t *testing.T) {
	s := newScript(t, 3)
	earlier := s.incarnation
	s.startOn(s.synced())
	s.hear(1, 0, nil)
	s.deliver(2, &wire.Envelope{Incarnation: 1, ToIncarnation: earlier,
		Greeting: &wire.Greeting{Echo: s.peers[1].challenge}})
	require.True(t, s.Status().Starting)
}

func TestALeaderForgetsAFollowersEarlierIncarnation(t *testing.T) {
	s := newScript(t, 5)
	s.hearAll(0, nil)
	s.lead()
	s.deliver(1, s.ack(1, 1))
	oldChallenge := s.peers[0].challenge
	s.greetAs(1, 2, &wire.Greeting{})

	// Its first incarnation's messages are still on their way, a greeting among them.
	s.deliver(1, &wire.Envelope{Incarnation: 1, Greeting: &wire.Greeting{Echo: oldChallenge}})
	late := s.ack(1, 1)
	late.Incarnation = 1
	s.deliver(1, late)
	s.deliver(2, s.ack(2, 1))
	require.Zero(t, s.committed, "only two disks hold the entry")
	s.deliver(3, s.ack(3, 1))
	require.EqualValues(t, 1, s.committed)
}

func TestALeaderSyncsBeforeItSends(t *testing.T) {
	s := newScript(t, 3)
	s.hearAll(0, nil)
	var atSend *vfs.MemFS
	s.onSend = func(m sent) {
		if atSend == nil && len(m.raft.Entries) > 0 {
			atSend = s.synced()
		}
	}
	s.lead()
	s.startOn(atSend)
	require.NotZero(t, s.log.Last().Index)
}

func TestAFollowerSyncsBeforeItAcknowledges(t *testing.T) {
	s := newScript(t, 3)
	s.hearAll(1, nil)
	var atSend *vfs.MemFS
	s.onSend = func(m sent) {
		if atSend == nil && m.raft.GetType() == raftpb.MsgAppResp {
			atSend = s.synced()
		}
	}
	s.appendFirst()
	s.startOn(atSend)
	require.EqualValues(t, 1, s.log.Last().Index)
}

func TestRejoiningWithAVoterDown(t *testing.T) {
	s := newScript(t, 5)
	s.greetAs(1, 1, &wire.Greeting{Term: 2, Last: place(2, 9), Rejoin: place(2, 9)})
	s.hear(2, 2, place(2, 8))
	require.True(t, s.Status().Starting, "an earlier incarnation's proof may be with the other two")
	s.hear(3, 2, place(2, 8))
	require.False(t, s.Status().Starting)
	require.False(t, s.votesFor(2, 3, place(2, 8)))
	require.True(t, s.votesFor(1, 3, place(2, 9)))
}

func TestALeaderVouchesOnlyForWhatCommittedAfterTheStart(t *testing.T) {
	s := newScript(t, 5)
	s.hearAll(0, nil)
	s.lead()
	commitAll := func() {
		s.deliver(1, s.ack(1, s.log.Last().Index))
		s.deliver(2, s.ack(2, s.log.Last().Index))
	}
	commitAll()
	before := s.log.Last().Index
	require.Nil(t, s.greetAs(3, 2, &wire.Greeting{Starting: true}).Rejoin)
	commitAll()
	require.Greater(t, s.greetAs(3, 2, &wire.Greeting{Starting: true}).Rejoin.GetIndex(), before)
	require.Nil(t, s.greetAs(3, 3, &wire.Greeting{Starting: true}).Rejoin)
}

func TestAnotherHistoryIsNotHeard(t *testing.T) {
	s := newScript(t, 3)
	s.hearAll(0, nil)
	s.appendFirst()
	s.startOn(s.synced())
	s.greetAs(1, 1, &wire.Greeting{History: 8 << 32, Last: place(1, 1)})
	s.greetAs(2, 1, &wire.Greeting{History: 8 << 32, Last: place(1, 1)})
	require.Contains(t, s.Status().Problem, "another history than that of b, c")
}

func TestNoFenceIsAnsweredUntilThisIncarnationsReadIndex(t *testing.T) {
	s := newScript(t, 3)
	s.hearAll(0, nil)
	answer := func(question *raftpb.Message, index uint64) {
		s.deliver(1, raftFrom(1, raftpb.MsgReadIndexResp, 1, &raftpb.Message{Index: &index, Entries: question.Entries}))
	}
	earlier := find(s.appendFirst(), raftpb.MsgReadIndex)
	s.startOn(s.synced())
	s.hearAll(1, place(1, 1))
	question := find(s.appendFirst(), raftpb.MsgReadIndex)
	require.False(t, s.serves())
	answer(earlier, 1)
	require.False(t, s.serves())
	answer(question, 2)
	require.False(t, s.serves(), "it hasn't applied that yet")
	s.deliver(1, raftFrom(1, raftpb.MsgApp, 1, &raftpb.Message{LogTerm: new(uint64(1)), Index: new(uint64(1)), Commit: new(uint64(2)),
		Entries: []*raftpb.Entry{{Term: new(uint64(1)), Index: new(uint64(2))}}}))
	require.True(t, s.serves())
}
