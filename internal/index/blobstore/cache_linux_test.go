package blobstore

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/content"
)

func TestLoadBringsAChunkIntoMemoryAndCachedTells(t *testing.T) {
	d := open(t, t.TempDir())
	chunks := slices.Repeat([]*picketv1.Chunk{{Text: strings.Repeat("x", 10<<10)}}, 2000)
	large := sealer.Encode(1, &picketv1.Document{Id: "large", Chunks: chunks})
	require.NoError(t, d.Put(tag, []content.Blob{large}))
	d.put(0, 100)
	for _, f := range d.allFiles() {
		require.NoError(t, unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED))
	}
	if d.Cached(large.Key(), 1500) {
		t.Skip("this file system keeps its files in memory")
	}
	wanted := []ChunkRef{{large.Key(), 1500}, {blob(0).Key(), 0}, {blob(0).Key(), 1}, {blob(99).Key(), 1}}
	d.Load(wanted)
	for _, c := range wanted {
		require.True(t, d.Cached(c.Key, c.Chunk))
	}
	require.False(t, d.Cached(large.Key(), 1000), "the rest of the blob stays on disk")

	d.Load([]ChunkRef{{large.Key(), 2000}, {blob(500).Key(), 0}})
	require.True(t, d.Cached(blob(500).Key(), 0), "there is nothing to wait for")
}
