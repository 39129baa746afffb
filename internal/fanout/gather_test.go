package fanout

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

// A slow call is hedged to a replica that lacks content, and that one answers first.
func TestAShortReplyWaitsForAWholeOne(t *testing.T) {
	whole := bytes.Repeat([]byte{0xff}, 128)
	short := append([]byte{0xfe}, whole[1:]...)
	reply := func(covers []byte) []byte {
		body, err := (&wire.ShardSearchResponse{Progress: &wire.Progress{Covers: covers}}).MarshalVT()
		require.NoError(t, err)
		return body
	}
	for name, slow := range map[string]answer{"answers": {resp: reply(whole)}, "fails": {err: errSilent}} {
		t.Run("the slow replica "+name, func(t *testing.T) {
			shard := &shard{replicas: []*replica{{}, {}}}
			shard.replicas[0].covered.Store(int32(countCovered(whole)))
			shard.replicas[1].covered.Store(int32(countCovered(short)))
			search := &Search{index: &Index{}, sources: []source{{shard: shard}}}
			c := search.call(&search.sources[0], nil, 10, NoMinScore)
			c.tried, c.pending = 0b11, 0b11
			g := gathering{Index: &Index{}, open: 1}

			g.take(answer{call: &c, replica: 1, resp: reply(short)})
			require.False(t, c.settled)
			slow.call = &c
			g.take(slow)
			require.True(t, c.settled)
			require.NoError(t, c.err)
			require.Equal(t, slow.err == nil, search.Complete(NoMinScore))
		})
	}
}
