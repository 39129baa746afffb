package index

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/index/shard"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/embed"
)

func TestACopiedSegmentReopensAPurge(t *testing.T) {
	r := &replica{shard: shard.Open(t.TempDir(), embed.Space{Dimensions: 8}, nil, slog.New(slog.DiscardHandler))}
	defer r.shard.Close()
	r.shard.Settle()
	r.unnamed.cleared.Store(1)
	var asked purges
	isErased := func(downloads int64) bool {
		resp := &wire.RemainsResponse{}
		asked.answer(purge{replica: r}, downloads, putCounts{}, resp)
		return resp.Erased
	}
	awaitErased := func(downloads int64) {
		require.Eventually(t, func() bool { r.shard.Erase(); return isErased(downloads) }, time.Minute, 10*time.Millisecond)
	}
	awaitErased(0)
	require.False(t, isErased(1), "the peer may not have erased the rows yet")
	awaitErased(1)
}

func TestThousandsOfPurgesThatAreAskedAboutInTurnAreConfirmed(t *testing.T) {
	r := &replica{shard: shard.Open(t.TempDir(), embed.Space{Dimensions: 8}, nil, slog.New(slog.DiscardHandler))}
	defer r.shard.Close()
	r.shard.Settle()
	r.unnamed.cleared.Store(1)
	var asked purges
	require.Eventually(t, func() bool {
		areErased := true
		for revision := range uint64(5000) {
			resp := &wire.RemainsResponse{}
			asked.answer(purge{replica: r, revision: revision}, 0, putCounts{}, resp)
			areErased = areErased && resp.Erased
		}
		r.shard.Erase()
		return areErased
	}, time.Minute, 10*time.Millisecond)
}
