package shard

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/wire"
)

// savedChunks returns the chunks of a document whose vectors are in some file. It has none while a file is changing.
func (w *twin) savedChunks(doc string) (chunks []uint32, whole bool) {
	for _, path := range w.files(vectorsSuffix) {
		seg, err := w.shard.loadSegment(strings.TrimSuffix(path, vectorsSuffix))
		if err != nil {
			return nil, false
		}
		for row := range uint32(seg.rows()) {
			if key, chunk := seg.chunkAt(row); key.Doc == doc && !seg.vectors.IsErased(row) {
				chunks = append(chunks, chunk)
			}
		}
	}
	return chunks, true
}

func (w *twin) awaitSaved(doc string, want ...uint32) {
	w.t.Helper()
	require.Eventually(w.t, func() bool {
		chunks, whole := w.savedChunks(doc)
		return whole && slices.Equal(want, chunks)
	}, time.Minute, time.Millisecond)
}

func TestRetractedVectorsLeaveTheDisk(t *testing.T) {
	retractVectors(t, saved(t))
	retractVectors(t, savedIn(t, longSpace))
}

func retractVectors(t *testing.T, w *twin) {
	file := w.files(vectorsSuffix)
	w.awaitSaved("d1", 0, 1, 2, 3)
	left := w.versions["d0"]
	struck := &wire.Version{Content: w.versions["d1"].Content, Chunks: 4, RetractedChunks: []uint32{1, 2}}
	struck.TitleCheck = &wire.TitleCheck{RetractedChunks: 2} // so it keeps its rows
	w.update(Update{"d0", nil}, Update{"d1", struck})
	w.shard.Erase()
	w.awaitSaved("d0")
	w.awaitSaved("d1", 0, 3)
	require.Equal(t, file, w.files(vectorsSuffix), "the file is changed in place")
	require.Equal(t, 34, w.count("user:ana"))

	// One document was retracted while the node was away, and another's partition has come back.
	w.restart(func() {
		delete(w.versions, "d2")
		w.versions["d0"] = left
	})
	w.shard.Settle()
	w.awaitSaved("d2")
	require.Equal(t, 34, w.count("user:ana"))
	require.EqualValues(t, 1, w.source.reads.Load(), "only the erased rows are made again")
}
