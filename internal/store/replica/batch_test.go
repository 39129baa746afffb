package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"larkmoor.example/picket/internal/wire"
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
