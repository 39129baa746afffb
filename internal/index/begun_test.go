package index

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/index/shard"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

func TestAReplySaysThatADocumentWasDroppedForWantOfItsContent(t *testing.T) {
	w := newWorld(t)
	w.put("claim", shard0...)
	w.requireFinds(shard0, "claim")
	revision := w.commit(w.stage("claim"), 0, false) // no node has the content
	var progress *wire.Progress
	w.eventually(func() bool {
		docs, p, err := w.search(shard0[0])
		progress = p
		return err == nil && len(docs) == 0
	})
	isCovered := keys.Set(progress.Covers).Has(keys.Partition("claim"))
	require.True(t, !isCovered || progress.VersionsLacked == revision, "%v", progress)
}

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
