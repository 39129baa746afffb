package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"larkmoor.example/picket/internal/schema/wire"
)

// An appended is what one append gave a follower.
type appended struct {
	entries int
	commit  uint64
	isCall  bool
}

func appendsTo(to int, out []sent) (appends []appended) {
	for _, m := range out {
		if m.to == to && len(m.Raft) > 0 && m.raft.GetType() == raftpb.MsgApp {
			appends = append(appends, appended{len(m.raft.Entries), m.raft.GetCommit(), m.ExpectsAnswer})
		}
	}
	return appends
}

// newIdleLeader returns a leader of three, whose followers have all of its log.
func newIdleLeader(t *testing.T) (_ *script, last uint64) {
	s := newScript(t, 3)
	s.hearAll(0, nil)
	s.lead()
	last = s.log.Last().Index
	s.deliver(1, s.ack(1, last))
	s.deliver(2, s.ack(2, last))
	return s, last
}

// offer gives the leader one write, and returns what it sends.
func (s *script) offer(bulk bool) (*result, []sent) {
	s.sent = nil
	outcome := s.write(&wire.Command{Stamp: &wire.Point{}, Bulk: bulk})
	s.settle()
	return outcome, s.sent
}

func TestALoneWriteAndItsCommitLeaveAtOnce(t *testing.T) {
	s, last := newIdleLeader(t)
	outcome, out := s.offer(false)
	require.Equal(t, []appended{{1, last, true}}, appendsTo(2, out))
	out = s.deliver(1, s.ack(1, last+1))
	require.Equal(t, []appended{{0, last + 1, false}}, appendsTo(1, out))
	require.Equal(t, []appended{{0, last + 1, false}}, appendsTo(2, out))
	require.Equal(t, last+1, outcome.revision)
}

func TestWritesThatComeDuringARoundShareTheNextWithItsCommit(t *testing.T) {
	s, last := newIdleLeader(t)
	s.offer(false)
	var waiting []*result
	for _, bulk := range []bool{false, true, false} {
		outcome, out := s.offer(bulk)
		require.Empty(t, out)
		waiting = append(waiting, outcome)
	}
	out := s.deliver(1, s.ack(1, last+1))
	require.Equal(t, []appended{{3, last + 1, true}}, appendsTo(1, out))
	require.Equal(t, []appended{{3, last + 1, true}}, appendsTo(2, out), "a slow follower holds up nothing")
	s.deliver(2, s.ack(2, last+4))
	require.Equal(t, []*result{{revision: last + 2}, {revision: last + 4}, {revision: last + 3}}, waiting)
}

func TestADeposedLeaderSendsWaitingWritesElsewhere(t *testing.T) {
	s, _ := newIdleLeader(t)
	s.offer(false)
	waiting, _ := s.offer(false)
	s.deliver(1, raftFrom(1, raftpb.MsgHeartbeat, s.Leading()+1, &raftpb.Message{}))
	require.Equal(t, &result{err: ErrNotLeader}, waiting)
}

// newBusyLeader returns a leader of five that has had many writes, and whose followers have all of its log.
func newBusyLeader(t *testing.T) (_ *script, last uint64) {
	s := newScript(t, 5)
	s.hearAll(0, nil)
	s.lead()
	for range busyBatches + 2 {
		for from := 1; from < 5; from++ {
			s.deliver(from, s.ack(from, s.log.Last().Index))
		}
		_, out := s.offer(false)
		require.Len(t, out, 4, "nobody rests until the leader is busy")
	}
	for from := 1; from < 5; from++ {
		s.deliver(from, s.ack(from, s.log.Last().Index))
	}
	s.tick(1)
	return s, s.log.Last().Index
}

func TestABusyLeaderLetsItsSlowestFollowerRest(t *testing.T) {
	s, last := newBusyLeader(t)
	_, out := s.offer(false)
	require.Empty(t, appendsTo(1, out))
	require.Len(t, out, 3)

	s.offer(false)
	require.Empty(t, s.deliver(2, s.ack(2, last+1)))
	out = s.deliver(4, s.ack(4, last+1))
	require.Equal(t, []appended{{2, last + 1, true}}, appendsTo(1, out), "both batches, in one message")
	require.Equal(t, last, out[0].raft.GetIndex())
	require.Equal(t, []appended{{1, last + 1, true}}, appendsTo(2, out))
	require.Empty(t, appendsTo(3, out), "it has yet to answer")

	s.sent = nil
	s.tick(1)
	require.Equal(t, appended{1, last + 1, true}, appendsTo(3, s.sent)[0], "a rest ends with the tick")
	s.tick(1)
	_, out = s.offer(true)
	require.Len(t, out, 4, "the leader is no longer busy")
}

func TestALargeAppendWaitsForNothing(t *testing.T) {
	s, _ := newBusyLeader(t)
	s.sent = nil
	s.write(&wire.Command{Stamp: &wire.Point{}, Body: make([]byte, mostJoinedBytes)})
	s.settle()
	require.Len(t, s.sent, 4)
}

// Two followers have been down since the election, so each commit needs both of the others.
func TestNoFollowerRestsWhileOthersAreDown(t *testing.T) {
	s := newScript(t, 5)
	s.hearAll(0, nil)
	s.lead()
	s.tick(1)
	for range 3 {
		for range busyBatches + 1 {
			s.deliver(1, s.ack(1, s.log.Last().Index))
			s.deliver(2, s.ack(2, s.log.Last().Index))
			_, out := s.offer(false)
			require.Len(t, appendsTo(1, out), 1)
			require.Len(t, appendsTo(2, out), 1)
		}
		s.tick(1)
	}
}
