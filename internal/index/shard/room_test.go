package shard

import (
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// await waits for the shard's stats to pass a test.
func (w *twin) await(passes func(Stats) bool) {
	w.t.Helper()
	require.Eventually(w.t, func() bool { return passes(w.shard.Stats()) }, time.Minute, time.Millisecond)
}

// awaitWords waits for all postings, and checks searches by words. Until then those may be refused, but never wrong.
func (w *twin) awaitWords() {
	w.t.Helper()
	check := func() {
		for range 20 {
			w.checkWords(w.query(100, "user:ana"))
		}
	}
	w.shard.WithWords(check)
	w.await(func(s Stats) bool { return w.shard.hasWords() && s.WordlessRows == 0 && !s.Merging && s.PutOff == "" })
	require.True(w.t, w.shard.WithWords(check))
}

func TestAMergeWaitsForRoom(t *testing.T) {
	var free atomic.Int64
	tuning := small
	tuning.largePostings, tuning.freeBytes = 1<<20, func(string) int { return int(free.Load()) }
	w := newTwin(t, 1, tuning)
	w.grant("folder:f", "user:ana")
	for i := range 10 {
		w.fill(fmt.Sprint("d", i, "-"), 10, in("f"))
	}
	w.await(func(s Stats) bool { return s.PutOff != "" && !s.Merging })
	require.Contains(t, w.shard.Stats().PutOff, "more of the disk")
	require.Equal(t, 10, w.shard.Stats().Segments)
	require.Empty(t, w.files(""))
	require.Equal(t, 400, w.count("user:ana"))

	free.Store(1 << 30)
	w.awaitWords()
	require.Equal(t, 1, w.shard.Stats().Segments)
}

func TestAMergeThatCannotWriteIsNotMadeInMemory(t *testing.T) {
	tuning := small
	tuning.largePostings = 1 << 20
	w := newTwin(t, 1, tuning)
	obstacle := filepath.Join(t.TempDir(), "a file")
	require.NoError(t, os.WriteFile(obstacle, nil, 0o600))
	w.restart(func() { w.dir = obstacle })
	w.shard.Settle()
	w.grant("folder:f", "user:ana")
	w.fill("d", 100, in("f"))
	w.await(func(s Stats) bool { return s.PutOff != "" })
	require.Contains(t, w.shard.Stats().PutOff, "not a directory")
	require.Equal(t, 10, w.shard.Stats().Segments)
	require.Equal(t, 400, w.count("user:ana"))

	require.NoError(t, os.Remove(obstacle))
	w.awaitWords()
	require.Equal(t, 1, w.shard.Stats().Segments)
}

func TestPostingsWithNowhereToGoAreMadeWhenThereIsRoom(t *testing.T) {
	var free atomic.Int64
	tuning := small
	tuning.largePostings, tuning.heapPostings = 30_000, 40_000
	tuning.freeBytes = func(string) int { return int(free.Load()) }
	w := newTwin(t, 1, tuning)
	w.grant("folder:f", "user:ana")
	for i := range 30 {
		w.fill(fmt.Sprint("d", i, "-"), 10, in("f"))
		require.LessOrEqual(t, w.shard.Stats().heapPostings, tuning.heapPostings+tuning.largePostings)
	}
	w.await(func(s Stats) bool { return s.WordlessRows > 0 && s.WordsFailure != "" })
	require.False(t, w.shard.WithWords(func() {}))
	require.Equal(t, 1000, w.count("user:ana"))

	free.Store(1 << 30)
	w.awaitWords()
}

func TestPostingsAreMadeAgainBesideTheVectors(t *testing.T) {
	for name, spoil := range map[string]func(path string) error{
		"missing": os.Remove,
		"of another format": func(path string) error {
			data, err := os.ReadFile(path)
			copy(data[8:], "postings 3")
			require.NoError(t, err)
			return os.WriteFile(path, data, 0o600)
		},
	} {
		t.Run(name, func(t *testing.T) {
			tuning := small
			tuning.batchBytes = 10_000 // so that there are many pieces
			w := newTwin(t, 1, tuning)
			w.grant("folder:f", "user:ana")
			w.fill("d", 100, in("f"))
			w.awaitWords()
			catalogs := w.files(catalogSuffix)
			w.restart(func() {
				for _, path := range w.files(wordsSuffix) {
					require.NoError(t, spoil(path))
				}
			})
			require.Empty(t, w.files(wordsSuffix), "nothing could erase their words")
			require.False(t, w.shard.WithWords(func() {}))
			require.Equal(t, 400, w.count("user:ana"))

			w.update(Update{"d7", nil})
			w.shard.Settle()
			w.awaitWords()
			require.Equal(t, catalogs, w.files(catalogSuffix))
			require.Len(t, w.files(wordsSuffix), len(catalogs))
		})
	}
}
