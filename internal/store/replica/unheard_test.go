package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/quorum"
	"larkmoor.example/picket/internal/schema/wire"
)

func (s *script) requirePollsBlame(text string) {
	s.t.Helper()
	s.tick(1)
	var refused error
	s.Poll(&wire.PollRequest{}, func(_ *wire.PollResponse, err error) { refused = err })
	require.Equal(s.t, quorum.AwaitingWitnesses, refusal.ReasonOf(refused))
	require.ErrorContains(s.t, refused, text)
}

func TestALeaderTellsPollsAndPeersWhomItsHearingAwaits(t *testing.T) {
	s, w, kept, _ := wentBack(t)
	w.boot(kept, "g0", "v0", "v1", "i0", "i1")
	s.requireWaitingFor("g1")
	s.requirePollsBlame("g1 (start each; if one is gone for good, picket gateway remove --lost")
	require.Len(t, s.greeting(&peer{}, 0).Unheard, 1)
}

func TestAFollowerTellsPollsWhomItsLeaderAwaits(t *testing.T) {
	s := newScript(t, 3)
	s.hearAll(0, nil)
	s.appendFirst()
	s.startOn(s.synced())
	for from := 1; from <= 2; from++ {
		s.greetAs(from, 2, &wire.Greeting{Term: 1, Last: place(1, 1), Behind: true})
	}
	s.deliver(1, raftFrom(1, raftpb.MsgHeartbeat, s.log.Header().Term+1, &raftpb.Message{}))
	s.requirePollsBlame("waiting for b to hear the witnesses")
	s.greetAs(1, 2, &wire.Greeting{Unheard: []string{"g1 (start it)"}})
	s.requirePollsBlame("waiting to hear from g1 (start it)")
}
