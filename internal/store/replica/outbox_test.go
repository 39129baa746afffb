package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func TestOnlyMessagesThatSayNothingNewAreLeftOut(t *testing.T) {
	r := &Replica{}
	repeats := func(term, index uint64, reject bool) bool {
		m := &raftpb.Message{Type: raftpb.MsgAppResp.Enum(), Term: &term, Index: &index, Reject: &reject}
		return r.repeatsAcknowledgment(m)
	}
	require.False(t, repeats(1, 5, false))
	require.True(t, repeats(1, 5, false))
	require.False(t, repeats(1, 5, true))
	require.False(t, repeats(1, 6, false))
	require.False(t, repeats(2, 6, false))
	r.ticks++
	require.False(t, repeats(2, 6, false), "the first may have been lost")
}
