package gate

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/content"
)

// The mirror is at one revision when a document is asked for, and the stores at another. A fence takes 10 ms, and a fetch 4.
func TestADocumentIsFetchedBesideItsFenceAndJudgedAfterIt(t *testing.T) {
	for name, c := range map[string]struct {
		mirrored, acknowledged uint64
		tookMs                 int64
		fetched                [][]uint32
		chunks                 int
	}{
		"unchanged":               {granted, granted, 10, [][]uint32{nil}, 2},
		"retracted meanwhile":     {granted, retracted, 14, [][]uint32{nil, {1}}, 1},
		"revoked meanwhile":       {granted, revoked, 10, [][]uint32{nil}, 0},
		"hidden, and not fetched": {revoked, revoked, 10, nil, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			var fetched [][]uint32
			fetch := func(ctx context.Context, key content.Key, shard int, retracted []uint32) (Content, error) {
				time.Sleep(4 * time.Millisecond)
				fetched = append(fetched, retracted)
				return fetcherOf(latest)(ctx, key, shard, retracted)
			}
			lazy := &lazyStores{t: t, acknowledged: c.acknowledged, mirrored: c.mirrored}
			began, stores := time.Now(), slowStores{lazyStores: lazy, fenceTakes: 10 * time.Millisecond}
			resp, err := readAsAna(t, stores).Document(t.Context(), "claim", fetch)
			require.Equal(t, c.chunks == 0, err != nil, name)
			require.Equal(t, c.tookMs, time.Since(began).Milliseconds(), name)
			require.Equal(t, c.fetched, fetched, name)
			shown := 0
			for _, chunk := range resp.GetDocument().GetChunks() {
				if chunk.Text != "" {
					shown++
				}
			}
			require.Equal(t, c.chunks, shown, name)
		})
	}
}
