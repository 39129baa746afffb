package shard

import (
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/wire"
)

// A hookedSource calls a function, once it has one, before each read.
type hookedSource struct {
	*memory
	before atomic.Pointer[func(content.Key)]
}

func (h *hookedSource) Read(key content.Key) (content.Blob, error) {
	if before := h.before.Load(); before != nil {
		(*before)(key)
	}
	return h.memory.Read(key)
}

func TestErasuresDoNotStartARepairOver(t *testing.T) {
	for _, suffix := range []string{vectorsSuffix, wordsSuffix} {
		for _, count := range []int{1, 2, 3, 5, 10} {
			t.Run(fmt.Sprint(count, suffix), func(t *testing.T) { eraseDuringRepair(t, suffix, count) })
		}
	}
}

// eraseDuringRepair erases some of ten documents, each just before the repair reads it.
func eraseDuringRepair(t *testing.T, suffix string, count int) {
	w := newTwinIn(t, longSpace, uint64(count), small)
	source := &hookedSource{memory: w.source}
	w.shard.Close()
	w.shard = open(w.dir, w.space, source, quiet, w.tuning)
	w.shard.Settle()
	w.grant("folder:f", "user:ana")
	w.fill("d", 10, in("f"))
	w.awaitMerges()

	doomed := map[string]bool{}
	for _, n := range w.rng.Perm(10)[:count] {
		doomed[fmt.Sprint("d", n)] = true
	}
	maps.DeleteFunc(w.versions, func(doc string, _ *wire.Version) bool { return doomed[doc] })
	var read sync.Map
	var readAgain atomic.Int64
	erase := func(key content.Key) {
		if _, again := read.LoadOrStore(key, true); again {
			readAgain.Add(1)
		}
		if doomed[key.Doc] {
			w.shard.SetVersions([]Update{{key.Doc, nil}})
			w.source.blobs.Delete(key)
		}
	}
	source.before.Store(&erase)
	flipByte(t, w.files(suffix)[0], inFirstArray)
	w.scrub()
	w.awaitSound()
	source.before.Store(nil)
	require.Zero(t, readAgain.Load(), "the repair started over")

	w.purge()
	for doc := range doomed {
		w.awaitSaved(doc)
	}
	require.Equal(t, 4*len(w.versions), w.count("user:ana"))
	for range 5 {
		w.check(w.query(3, "user:ana"))
		w.checkWords(w.query(100, "user:ana"))
	}
}

// Content keeps a retracted chunk for longer than the segments do.
func TestARepairBringsNoErasedVectorBack(t *testing.T) {
	w := savedIn(t, longSpace)
	w.update(Update{"d1", cleared(&wire.Version{Content: w.versions["d1"].Content, Chunks: 4, RetractedChunks: []uint32{1, 2}})})
	w.purge()

	var held []*segment
	require.Eventually(t, func() bool {
		held = w.shard.takeIdle()
		return len(held) > 0
	}, time.Minute, time.Millisecond)
	defer w.shard.release(held)
	flipByte(t, w.files(vectorsSuffix)[0], inFirstArray)
	repaired, _, err := w.shard.build(t.Context(), held, w.shard.survivors(held))
	require.NoError(t, err)
	defer repaired.close()
	require.EqualValues(t, 10, w.source.reads.Load())
	for row := range uint32(repaired.Rows()) {
		key, chunk := repaired.ChunkAt(row)
		require.Equal(t, key.Doc == "d1" && (chunk == 1 || chunk == 2), repaired.vectors.IsErased(row), "%s, %d", key.Doc, chunk)
	}
}
