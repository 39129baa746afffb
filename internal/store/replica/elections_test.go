package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"larkmoor.example/picket/internal/schema/wire"
)

// rejoinedAndLeftAlone returns a replica of five that rejoined at entry 9 while voter 4 was down, and has had no leader since.
func rejoinedAndLeftAlone(t *testing.T) *script {
	s := newScript(t, 5)
	s.hearAll(0, nil)
	s.appendFirst()
	s.startOn(s.synced())
	s.greetAs(1, 1, &wire.Greeting{Term: 2, Last: place(2, 9), Rejoin: place(2, 9)})
	s.hear(2, 2, place(2, 9))
	s.hear(3, 2, place(2, 9))
	require.False(t, s.stands())
	for from := 1; from <= 3; from++ { // back on older disks
		s.greetAs(from, 2, &wire.Greeting{Term: 1, Last: place(1, 1)})
	}
	require.False(t, s.stands(), "voter 4 may have what this replica helped to commit")
	return s
}

func TestARejoiningEntryThatNoDiskHoldsIsGivenUp(t *testing.T) {
	s := rejoinedAndLeftAlone(t)
	s.hear(4, 1, place(1, 1))
	s.lead()
	require.True(t, s.hearingDue(), "a committed entry is lost")
}

func TestTheVoterThatWasDownThenSetsTheMinimumLog(t *testing.T) {
	s := rejoinedAndLeftAlone(t)
	s.hear(4, 1, place(1, 5))
	require.False(t, s.stands())
	require.False(t, s.votesFor(1, 3, place(1, 1)))
	require.True(t, s.votesFor(4, 3, place(1, 5)))
}

// Raft repeats an append to a follower that it is probing at each answer to a heartbeat.
func TestALargeAppendIsNotRepeatedUntilItIsAnswered(t *testing.T) {
	s := newScript(t, 3)
	s.hearAll(0, nil)
	term := s.lead()
	s.write(&wire.Command{Stamp: &wire.Point{}, Body: make([]byte, 10*mostJoinedBytes)})
	s.settle()
	sentAfterHeartbeat := func() int {
		return len(find(s.deliver(1, raftFrom(1, raftpb.MsgHeartbeatResp, term, &raftpb.Message{})), raftpb.MsgApp).Entries)
	}
	require.NotZero(t, sentAfterHeartbeat())
	require.Zero(t, sentAfterHeartbeat())
	require.Zero(t, sentAfterHeartbeat())
	require.NotEmpty(t, find(s.deliver(1, s.ack(1, 0)), raftpb.MsgApp).GetEntries(), "the answer shows that it was lost")
}
