package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/client"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A gateway decides on a phrase that may be retracted. A shard must neither hide its document nor tell what it says.
func TestAnUncheckedPhrasePassesEveryClauseOnItsKey(t *testing.T) {
	const office, other = "Leeds Commercial Claims", "York Commercial Claims"
	w := newTwin(t, 1, defaultTuning)
	w.set("doc:claim", keys.Viewer, "user:ana", true)
	w.flush()
	u := w.put("claim", 2, map[string]string{"office": office, "line": "home"})
	w.update(u)
	passes := func(where client.Where) bool {
		q := w.query(10, "user:ana")
		q.Selection = selecting(nil, where)
		return len(w.shard.Search(q.ShardSearchRequest)) > 0
	}
	for _, inDebt := range []bool{true, false} {
		u.Version = &wire.Version{Content: u.Version.Content, Chunks: 2, RetractedChunks: []uint32{1}}
		if !inDebt {
			u.Version.Marked, u.Version.TitleCheck = 1, &wire.TitleCheck{RetractedChunks: 1}
		}
		w.update(u)
		require.True(t, passes(client.Where{"office": client.Equal(office)}))
		require.True(t, passes(client.Where{"office": client.Not(client.Equal(other))}))
		require.Equal(t, inDebt, passes(client.Where{"office": client.Equal(other)}))
		require.Equal(t, inDebt, passes(client.Where{"office": client.Not(client.Equal(office))}))
		require.Equal(t, inDebt, passes(client.Where{"office": {Exists: new(false)}}))
		require.False(t, passes(client.Where{"line": client.Equal("motor")}))
	}
}
