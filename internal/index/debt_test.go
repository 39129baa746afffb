package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/lab/watch"
	"larkmoor.example/picket/internal/schema/wire"
)

func TestContentStaysWhileItsRetractionIsADebt(t *testing.T) {
	w := newWorld(t)
	name := shard0[0]
	latest, earlier, marked := w.put("latest", shard0...), w.put("earlier", shard0...), w.put("marked", shard0...)
	w.save("latest", &wire.Version{Number: 1, Content: latest.ID, Chunks: 1, Retracted: true})
	debt := &wire.Debt{Id: "earlier", Version: &wire.Version{Number: 1, Content: earlier.ID, Chunks: 1, Retracted: true}}
	w.save("earlier", &wire.Version{Number: 2, Content: 1, Chunks: 1, Retracted: true, Marked: 2, Debts: []*wire.Debt{debt}})
	w.commit(marked, 0, true)
	w.advanceEpoch(2)
	w.eventually(func() bool { return !w.holds(name, marked) })
	watch.Never(t, func() bool { return !w.holds(name, latest) || !w.holds(name, earlier) }, 20*sweepEvery, sweepEvery)

	w.commit(latest, 0, true)
	w.save("earlier", &wire.Version{Number: 2, Content: 1, Chunks: 1, Retracted: true, Marked: 2})
	w.eventually(func() bool { return !w.holds(name, latest) && !w.holds(name, earlier) })
}

func TestAChunkIsCopiedWhileItsRetractionIsADebt(t *testing.T) {
	w := newWorld(t)
	key, markClause := w.putWithClause("a", shard0...)
	w.save("a", &wire.Version{Number: 1, Content: key.ID, Chunks: 2, RetractedChunks: []uint32{1}})
	w.place(0, 1)
	w.requireFinds(everyone, "a")
	for _, name := range shard1 {
		require.True(t, w.onDisk(name, "clause of a"), "a gateway that asked %s would take the text for erased", name)
	}
	markClause()
	w.awaitErased(everyone, "clause of a")
}
