package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"larkmoor.example/picket/internal/schema/wire"
)

func TestAPollForARequestIsAnsweredWhenThatIsApplied(t *testing.T) {
	s := newScript(t, 3)
	s.hearAll(0, nil)
	question := find(s.appendFirst(), raftpb.MsgReadIndex)
	s.deliver(1, raftFrom(1, raftpb.MsgReadIndexResp, 1, &raftpb.Message{Index: new(uint64(1)), Entries: question.Entries}))
	answers := map[string]uint64{}
	for _, request := range []string{"r", "lost"} {
		s.Poll(&wire.PollRequest{AwaitRequest: request}, func(resp *wire.PollResponse, err error) {
			require.NoError(t, err)
			answers[request] = resp.Point.Revision
		})
	}
	command, _ := (&wire.Command{RequestId: "r"}).MarshalVT()
	entry, _ := (&wire.LogEntry{Command: command}).MarshalVT()
	s.deliver(1, raftFrom(1, raftpb.MsgApp, 1, &raftpb.Message{LogTerm: new(uint64(1)), Index: new(uint64(1)), Commit: new(uint64(1)),
		Entries: []*raftpb.Entry{{Term: new(uint64(1)), Index: new(uint64(2)), Data: entry}}}))
	require.Empty(t, answers, "it is only in the log")
	s.deliver(1, raftFrom(1, raftpb.MsgHeartbeat, 1, &raftpb.Message{Commit: new(uint64(2))}))
	require.Equal(t, map[string]uint64{"r": 2}, answers)
	s.tick(int(RequestLimit / TickEvery))
	require.Contains(t, answers, "lost")
}
