package mirror

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
)

func replyThrough(revision uint64, batch *wire.Batch) *wire.PollResponse {
	return &wire.PollResponse{Point: &wire.Point{History: 1, Revision: revision}, Batch: batch}
}

// Hundreds of replies come while the mirror is busy. One turn at its lock must then bring it past them all.
func TestABusyMirrorIsLeftOnlyTheFurthestNews(t *testing.T) {
	in, m := inbox{filled: make(chan struct{}, 1)}, New()
	for revision := range uint64(200) {
		in.put(m, token.Permissions, 0, replyThrough(revision+1, &wire.Batch{Through: revision + 1}))
	}
	in.put(m, token.Permissions, 1, replyThrough(150, &wire.Batch{Through: 150})) // a slow replica's
	in.put(m, token.Permissions, 2, replyThrough(300, nil))                       // too much to bring
	in.put(m, token.Permissions, 1, replyThrough(250, &wire.Batch{Through: 250, Gone: true}))
	in.put(m, token.Versions, 1, replyThrough(7, &wire.Batch{Through: 7}))

	require.Len(t, in.filled, 1)
	require.Equal(t, [2]news{
		token.Permissions: {batch: &wire.Batch{Through: 200}, revision: 300, replica: 2},
		token.Versions:    {batch: &wire.Batch{Through: 7}, revision: 7, replica: 1},
	}, in.take(m))
	require.Zero(t, in.take(m))
}

func TestNewsForOneMirrorReachesNoOther(t *testing.T) {
	in, replaced, current := inbox{filled: make(chan struct{}, 1)}, New(), New()
	in.put(replaced, token.Versions, 0, replyThrough(9, &wire.Batch{Through: 9}))
	require.Zero(t, in.take(current))
	in.put(replaced, token.Versions, 0, replyThrough(9, &wire.Batch{Through: 9}))
	in.put(current, token.Versions, 0, replyThrough(2, &wire.Batch{Through: 2}))
	require.EqualValues(t, 2, in.take(current)[token.Versions].batch.Through)
}
