package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/keyword"
)

// A tallyingTurn counts stretches of work.
type tallyingTurn struct {
	onlyTurn
	stretches int
}

func (t *tallyingTurn) Yield() bool {
	t.stretches++
	return true
}

// A year's policies expire together, and a few others remain.
func TestExpiredDocumentsCostASearchByWordsLittle(t *testing.T) {
	const expired = 10_000
	w := newTwin(t, 1, defaultTuning)
	w.grant("folder:f", "user:ana")
	w.fill("d", expired+3, in("f"))
	var updates []Update
	for i := range expired {
		doc := fmt.Sprint("d", i)
		updates = append(updates, Update{doc, &wire.Version{Content: w.versions[doc].Content, Chunks: 4, Expires: new(int64(1))}})
	}
	w.update(updates...)

	q, terms := w.query(20, "user:ana"), keyword.Parse("w1 w2")
	q.Time = 2
	w.checkWords(q)
	q.Vector, q.Keywords, q.Floor = nil, &wire.Keywords{Query: terms.Encode(terms.Weigh(nil))}, -2
	turn := &tallyingTurn{}
	require.NotEmpty(t, w.shard.Find(q.ShardSearchRequest, turn).Hits)
	require.Less(t, turn.stretches, 20)
}
