package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/text/embed"
)

type yielding struct {
	onlyTurn
	yield func() bool
}

func (y yielding) Yield() bool { return y.yield() }

func TestAWideSearchByVectorYields(t *testing.T) {
	for name, space := range map[string]embed.Space{"hashed": embed.DefaultSpace, "long": {Model: "long", Dimensions: 100}} {
		t.Run(name, func(t *testing.T) {
			w := newTwinIn(t, space, 1, defaultTuning)
			w.grant("folder:all", "user:ana")
			w.fill("d", 3000, in("all"))
			w.awaitMerges()
			req, yields := w.query(8000, "user:ana").ShardSearchRequest, 0
			want := w.shard.Search(req)
			require.Len(t, want, 8000)

			got := w.shard.SearchInTurns(req, yielding{yield: func() bool {
				yields++
				w.shard.Search(w.query(10, "user:ana").ShardSearchRequest)
				return true
			}})
			require.Equal(t, want, got)
			require.Greater(t, yields, 1)

			yields = 0
			got = w.shard.SearchInTurns(req, yielding{yield: func() bool { yields++; return false }})
			require.Empty(t, got)
			require.Equal(t, 1, yields)
			require.Equal(t, want, w.shard.Search(req), "the next search must not be stopped too")
		})
	}
}
