package shard

import (
	"math"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// A waitingTurn counts the times that its search has left its core.
type waitingTurn struct {
	onlyTurn
	waits int
}

func (t *waitingTurn) Wait(read func()) {
	t.waits++
	read()
}

func TestASearchLeavesItsCoreToReadTextsThatMemoryLacks(t *testing.T) {
	w := withLongTexts(t)
	s, req := w.shard, w.hybridRequest("w1 w2 w3", 10)
	req.Vector = nil
	s.warmFor(true, false, plentySpare)
	want := s.Search(req)
	require.NotEmpty(t, want)

	s.giveBackTexts(math.MaxInt)
	for _, path := range w.files(wordsSuffix) {
		file, err := os.Open(path)
		require.NoError(t, err)
		require.NoError(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		require.NoError(t, file.Close())
	}
	var onDisk []Hit
	for _, p := range s.view.Load().parts {
		for row := range uint32(p.Rows()) {
			if key, chunk := p.ChunkAt(row); p.segment.words().index.Load().IsOnDisk(row) {
				onDisk = append(onDisk, Hit{Key: key, Chunk: chunk})
			}
		}
	}
	isWanted := func(h Hit) bool {
		return slices.ContainsFunc(want, func(wanted Hit) bool { return wanted.Key == h.Key && wanted.Chunk == h.Chunk })
	}
	if !slices.ContainsFunc(onDisk, isWanted) {
		t.Skip("this file system keeps its files in memory")
	}
	texts := PassageReader{SparesDisk: true}
	require.Empty(t, texts.Append(nil, s, onDisk[0].Key, onDisk[0].Chunk, false, math.MaxInt), "the gateway fetches it, off the search's core")

	turn := &waitingTurn{}
	require.Equal(t, want, s.Find(req, turn).Hits)
	require.Positive(t, turn.waits)
	require.EqualValues(t, turn.waits, s.DiskWaits())
}
