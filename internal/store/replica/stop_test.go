package replica

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"larkmoor.example/picket/internal/schema/wire"
)

// stop begins a clean stop, and remembers what the replica sends for it.
func (s *script) stop() {
	s.sent = nil
	s.Stop()
	s.settle()
	s.notices = s.sent
}

// confirm has a voter confirm the proof, if it was offered one.
func (s *script) confirm(from int) {
	if i := slices.IndexFunc(s.notices, func(m sent) bool { return m.to == from && m.ShutdownNotice != 0 }); i >= 0 {
		s.deliver(from, &wire.Envelope{Receipt: s.notices[i].ShutdownNotice})
	}
}

func TestAProofIsShownToOneIncarnationOnly(t *testing.T) {
	s := newScript(t, 3)
	s.hearAll(0, nil)
	require.EqualValues(t, 99, s.deliver(1, &wire.Envelope{ShutdownNotice: 99})[0].Receipt)
	require.EqualValues(t, 99, s.greetAs(1, 2, &wire.Greeting{}).CleanStopProof)
	require.Zero(t, s.greetAs(1, 3, &wire.Greeting{}).CleanStopProof, "the same disk may have come back")
}

func TestAProofNeedsAllItsHolders(t *testing.T) {
	s := newScript(t, 5)
	s.hearAll(0, nil)
	s.stop()
	require.Empty(t, s.appendFirst(), "it has gone silent")
	s.confirm(1)
	s.confirm(2)
	s.startOn(s.synced())
	header := s.log.Header()
	require.Equal(t, []uint32{2, 3}, header.ProofHolders)
	s.greetAs(1, 1, &wire.Greeting{CleanStopProof: header.CleanStopProof})
	s.greetAs(2, 1, &wire.Greeting{})
	require.True(t, s.Status().Starting)
	s.greetAs(3, 1, &wire.Greeting{CleanStopProof: header.CleanStopProof})
	require.True(t, s.Status().Starting, "a peer that was only offered the proof is no holder")
	s.greetAs(2, 1, &wire.Greeting{CleanStopProof: header.CleanStopProof})
	require.False(t, s.Status().Starting)
}

func TestADoubtfulDiskGetsNoProof(t *testing.T) {
	s := newScript(t, 3)
	s.hearAll(1, place(1, 1))
	s.Stop()
	s.settle()
	require.True(t, s.Stopped())
	require.Zero(t, s.log.Header().CleanStopProof)
}

func TestAStoppingLeaderHandsOver(t *testing.T) {
	s := newScript(t, 3)
	s.hearAll(0, nil)
	s.lead()
	s.deliver(2, s.ack(2, s.log.Last().Index))
	s.Stop()
	s.settle()
	require.Equal(t, raftID(2), find(s.sent, raftpb.MsgTimeoutNow).GetTo())
	require.False(t, s.silent, "it stays to vote for its heir")
}

func TestAProofIsNotLeftWithAPeerThatHasJustGone(t *testing.T) {
	for gone := 1; gone <= 2; gone++ {
		for _, ticksLater := range []int{0, 1} {
			s, up := newScript(t, 3), 3-gone
			s.hearAll(1, nil)
			s.appendFirst() // voter 1 leads
			s.tick(ticksLater)
			s.hear(gone, 1, place(1, 1)) // it has the last word
			s.stop()
			s.confirm(up)
			require.True(t, s.Stopped())
			s.startOn(s.synced())
			s.greetAs(up, 1, &wire.Greeting{CleanStopProof: s.log.Header().CleanStopProof})
			require.False(t, s.Status().Starting)
		}
	}
}

func TestAStoppingPeerHoldsNoProof(t *testing.T) {
	s := newScript(t, 5)
	s.hearAll(0, nil)
	s.stop()
	s.confirm(1)
	require.Empty(t, s.deliver(1, &wire.Envelope{ShutdownNotice: 99}), "nor does this replica confirm one")
	s.confirm(3)
	require.False(t, s.Stopped())
	s.confirm(4)
	require.True(t, s.Stopped())
	require.Equal(t, []uint32{4, 5}, s.log.Header().ProofHolders)
}

func TestAStopEndsWithoutAProofIfNobodyConfirms(t *testing.T) {
	s := newScript(t, 3)
	s.hearAll(0, nil)
	s.stop()
	s.deliver(1, &wire.Envelope{Receipt: 99})
	require.False(t, s.Stopped())
	s.tick(noticeTicks)
	require.True(t, s.Stopped())
	require.Zero(t, s.log.Header().CleanStopProof)
}

func TestAJointStopWaitsForNobody(t *testing.T) {
	s := newScript(t, 3)
	s.hearAll(0, nil)
	s.stop()
	s.deliver(1, &wire.Envelope{ShutdownNotice: 98})
	s.deliver(2, &wire.Envelope{ShutdownNotice: 99})
	require.True(t, s.Stopped())
}
