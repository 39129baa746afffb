package shard

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/text/keyword"
)

// Each chunk is a chain of codes, with too few colons in a row for a dump. It has some 100,000 terms, so a dozen fill a piece.
func TestPostingsOfManyIdentifiersAreBuiltInFilesAndLoseNothing(t *testing.T) {
	r, chunks := rand.New(rand.NewPCG(1, 1)), make([][]string, 14)
	for i := range chunks {
		for n := range 16_000 {
			chunks[i] = append(chunks[i], fmt.Sprintf("%dx%x%c", r.IntN(10), r.IntN(256), "::::/"[n%5]))
		}
	}
	build := func(tuning tuning) *wordsBuilder {
		b := newWordsBuilder(newTwin(t, 1, tuning).shard)
		for i, chunk := range chunks {
			b.addChunk("dump", uint32(i), "", strings.Join(chunk, ""))
		}
		return b
	}
	made, err := build(small).finish(t.Context())
	require.NoError(t, err)
	defer made.Close()
	x := made.index.Load()
	require.False(t, x.InHeap())
	require.Equal(t, len(chunks), x.Rows())
	for range 1000 {
		chunk, length := chunks[r.IntN(len(chunks))], 2+r.IntN(7)
		piece := strings.Join(chunk[r.IntN(len(chunk)-length):][:length], "")
		require.Positive(t, x.Count(keyword.Parse(piece).Terms[0].Term), piece)
	}

	full := small
	full.freeBytes = func(string) int { return 0 }
	lacking := build(full).Finish().(*words)
	require.True(t, lacking.lacking.Load(), "they are made again when there is room")
	require.Equal(t, len(chunks), lacking.index.Load().Rows())
}
