package index

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/index/shard"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

func TestAReplyNamesARevisionThatWasBeingAppliedDuringItsSearch(t *testing.T) {
	w := &worker{node: &node{}}
	r := &replica{node: w.node}
	w.setView(&view{replica: r, serving: true, progress: &wire.Progress{Permissions: 5, Versions: 5}})
	found, errHalfway := &findings{knownCovers: keys.HashBytes(nil)}, errors.New("halfway")
	for through, f := range map[uint64]*feed{7: &r.permissions, 9: &r.versions} {
		f.at, f.apply = &wire.Point{Revision: 5}, func([]*wire.Op, uint64) error {
			found.progress = w.inShard(func(*shard.Shard) {})
			return errHalfway
		}
		require.ErrorIs(t, r.advance(f, &wire.FollowRequest{}, &wire.Batch{Through: through, Changes: []*wire.Change{{Revision: through}}}), errHalfway)
	}
	encoded, err := w.encode(found)
	require.NoError(t, err)
	var reply wire.ShardSearchResponse
	require.NoError(t, reply.UnmarshalVT(encoded))
	p := reply.Progress
	require.Equal(t, []uint64{5, 5, 7, 9}, []uint64{p.Permissions, p.Versions, p.PermissionsBegun, p.VersionsBegun})
}
