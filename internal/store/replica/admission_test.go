package replica

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"larkmoor.example/picket/internal/schema/wire"
)

type result struct {
	revision uint64
	err      error
}

func (s *script) write(command *wire.Command) *result {
	command.Author = "script"
	encoded, _ := command.MarshalVT()
	r := new(result)
	w, err := NewWrite(encoded, 0, func(outcome *wire.Outcome, err error) { *r = result{outcome.GetPoint().GetRevision(), err} })
	require.NoError(s.t, err)
	s.Write(w)
	return r
}

func TestUnstampedWritesGoInBatches(t *testing.T) {
	s := newScript(t, 1)
	s.settle()
	var batches []int
	var unstamped []*result
	for tick := range 40 { // two seconds
		before := s.applied
		unstamped = append(unstamped, s.write(&wire.Command{}))
		s.tick(1)
		if s.applied > before {
			batches = append(batches, tick)
			for _, w := range unstamped {
				require.NotZero(t, w.revision, "a batch leaves none behind")
			}
		}
		stamped := s.write(&wire.Command{Stamp: &wire.Point{}})
		s.settle()
		require.NotZero(t, stamped.revision, "stamped writes don't wait")
	}
	require.Equal(t, []int{0, 5, 10, 15, 20, 25, 30, 35}, batches, "readers need the gaps, and revocations can't wait longer")
}

// bulkAheadOfSmall offers five bulk writes of a size and then a small one, and counts those that get in before it.
func (s *script) bulkAheadOfSmall(size int) int {
	var bulk []*result
	for range 5 {
		bulk = append(bulk, s.write(&wire.Command{Stamp: &wire.Point{}, Bulk: true, Source: strings.Repeat("s", size)}))
		s.Settle()
	}
	small := s.write(&wire.Command{Stamp: &wire.Point{}})
	s.settle()
	require.Equal(s.t, bulk[0].revision+5, max(small.revision, bulk[4].revision), "all are applied")
	return int(small.revision - bulk[0].revision)
}

func TestWhileSmallWritesComeEachIsBehindOneBulkWriteAtMost(t *testing.T) {
	s := newScript(t, 1)
	s.settle()
	s.write(&wire.Command{Stamp: &wire.Point{}})
	s.settle()
	require.Equal(t, 1, s.bulkAheadOfSmall(0))
	s.tick(smallWriteTicks - 1)
	require.Equal(t, 1, s.bulkAheadOfSmall(0))
}

func TestALoadOverlapsItsWritesWhileNoSmallOnesCome(t *testing.T) {
	s := newScript(t, 1)
	s.settle()
	room := s.cfg.PageBytes / quietBulkShare
	require.Equal(t, 2, s.bulkAheadOfSmall(room*2/5))
	s.tick(smallWriteTicks)
	require.Equal(t, 1, s.bulkAheadOfSmall(room*3/5))
	s.tick(smallWriteTicks)
	require.Equal(t, 2, s.bulkAheadOfSmall(0), "however small they are")
}

func TestADeposedLeaderDoesNotAnswerWithAnothersEntry(t *testing.T) {
	s := newScript(t, 3)
	s.hearAll(0, nil)
	s.lead()
	lost := s.write(&wire.Command{Stamp: &wire.Point{}})
	s.settle()
	last := s.log.Last().Index
	command, _ := (&wire.Command{Author: "another"}).MarshalVT()
	data, _ := (&wire.LogEntry{Command: command}).MarshalVT()
	s.deliver(1, raftFrom(1, raftpb.MsgApp, 2, &raftpb.Message{LogTerm: new(uint64(1)), Index: new(last - 1), Commit: &last,
		Entries: []*raftpb.Entry{{Term: new(uint64(2)), Index: &last, Data: data}}}))
	require.Equal(t, last, s.applied)
	require.Equal(t, &result{err: ErrNotLeader}, lost)
}

// FuzzEnvelope: nothing but Raft's own messages, which Raft trusts, can stop a replica.
func FuzzEnvelope(f *testing.F) {
	for _, m := range []*wire.Envelope{
		{Incarnation: 2, Greeting: &wire.Greeting{Starting: true, WantsReply: true, Last: place(1, 1)}},
		{TransferRequest: &wire.TransferRequest{Id: 1}}, {TransferPage: &wire.TransferPage{Id: 1}},
		{ShutdownNotice: 1}, {Receipt: 1},
	} {
		encoded, _ := m.MarshalVT()
		f.Add(encoded, true)
	}
	f.Fuzz(func(t *testing.T, encoded []byte, joined bool) {
		m := new(wire.Envelope)
		if m.UnmarshalVT(encoded) != nil {
			return
		}
		s := newScript(t, 3)
		if s.hear(1, 0, nil); joined {
			s.hear(2, 0, nil)
		}
		if m.Raft = nil; m.Greeting != nil {
			m.Greeting.Echo = s.peers[1].challenge
		}
		s.deliver(2, m)
		s.tick(2)
	})
}
