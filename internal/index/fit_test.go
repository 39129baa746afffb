package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

func TestAShardSaysWhatItHasOutgrown(t *testing.T) {
	onReferenceMachine := func(chunks uint64) []string {
		size := &wire.ShardSize{Postings: 600 * chunks, Content: 800 * chunks, Memory: 8 << 30, Disk: 24e9}
		return outgrown(size, int(chunks)/14, int(chunks), 64)
	}
	require.Empty(t, onReferenceMachine(7.5e6))
	require.Len(t, onReferenceMachine(10e6), 1)
	require.Len(t, outgrown(&wire.ShardSize{Postings: 600 * 7.5e6, Memory: 8 << 30, Disk: 24e9}, 7.5e6, 7.5e6, 64), 1, "short documents take more")
	both := onReferenceMachine(25e6)
	require.Len(t, both, 2)
	require.Contains(t, both[0], "outgrown its memory")
	require.Contains(t, both[1], "outgrown its disk")
}
