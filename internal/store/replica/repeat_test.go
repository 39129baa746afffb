package replica

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"larkmoor.example/picket/internal/schema/wire"
)

func TestRepeatsOfALargeWriteStayOutOfTheLog(t *testing.T) {
	s := newScript(t, 1)
	s.settle()
	send := func(id, fingerprint string) *result {
		return s.write(&wire.Command{RequestId: id, Fingerprint: []byte(fingerprint), Stamp: &wire.Point{}, Bulk: true,
			Source: strings.Repeat("s", s.cfg.PageBytes/quietBulkShare)})
	}
	before := s.log.Last().Index
	first := send("load", "a")
	s.Settle()
	early, misused, next := send("load", "a"), send("load", "b"), send("next", "a")
	s.Settle()
	require.Zero(t, *early, "the first is not applied yet")
	s.settle()
	late := send("load", "a")
	s.settle()

	require.Equal(t, &result{revision: before + 1}, first)
	require.Equal(t, first, early)
	require.Equal(t, first, late)
	require.ErrorContains(t, misused.err, "already used for a different request")
	require.Equal(t, &result{revision: before + 2}, next)
	require.Equal(t, before+2, s.log.Last().Index)
}

// A write that is so large that it costs a leader its lease is repeated at the next leader, which has it already.
func TestARepeatAtANewLeaderStaysOutOfTheLog(t *testing.T) {
	for _, bulk := range []bool{false, true} {
		s := newScript(t, 3)
		s.hearAll(0, place(0, 0))
		asked := find(s.appendFirst(), raftpb.MsgReadIndex)
		s.deliver(1, raftFrom(1, raftpb.MsgReadIndexResp, 1, &raftpb.Message{Index: new(uint64(1)), Entries: asked.GetEntries()}))
		require.True(t, s.serves())
		command := &wire.Command{RequestId: "load", Author: "script", Stamp: &wire.Point{}, Bulk: bulk}
		if !bulk {
			command.Body = make([]byte, 3<<20)
		}
		encoded, _ := command.MarshalVT()
		entry, _ := (&wire.LogEntry{Command: encoded}).MarshalVT()
		s.deliver(1, raftFrom(1, raftpb.MsgApp, 1, &raftpb.Message{Index: new(uint64(1)), LogTerm: new(uint64(1)),
			Entries: []*raftpb.Entry{{Term: new(uint64(1)), Index: new(uint64(2)), Data: entry}}}))
		s.lead()
		last := s.log.Last().Index

		repeat := s.write(command)
		s.tick(leaseTicks / 3)
		require.Zero(t, *repeat)
		s.deliver(1, s.ack(1, s.log.Last().Index))

		require.Equal(t, last, s.log.Last().Index)
		require.Equal(t, &result{revision: 2}, repeat)
	}
}
