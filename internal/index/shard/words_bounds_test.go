package shard

import (
	"fmt"
	"math"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

func (w *twin) boundsSize() (size int) {
	for _, x := range w.shard.acquireWords() {
		size += x.BoundsSize()
		x.Release()
	}
	return size
}

// The segments of TestAgreesWithNaiveTwin are mostly too small for a search to use their bounds.
func TestSearchesWithBoundsAreExactThroughErasuresDamageAndRestarts(t *testing.T) {
	const docs = 700
	w := newTwin(t, 1, small)
	w.grant("folder:f", "user:ana")
	w.fill("d", docs, in("f"))
	w.fill("hidden", docs/10, in("closed"))
	for round := range 6 {
		for range 20 {
			w.update(Update{fmt.Sprint("d", w.rng.IntN(docs)), nil})
		}
		switch w.awaitMerges(); round % 3 {
		case 0:
			w.restart(func() {})
			w.shard.Settle()
		case 1:
			enough := w.shard.Hurry()
			require.Eventually(t, func() bool {
				w.shard.Erase()
				return w.shard.Erasures() >= enough
			}, time.Minute, time.Millisecond)
		case 2:
			for _, path := range w.files(wordsSuffix) {
				w.garbleSectors(path)
			}
			w.scrub()
		}
		w.awaitSound()
		require.Eventually(t, func() bool {
			w.shard.boundWords(func() int { return math.MaxInt }, func() bool { return true })
			return w.boundsSize() > 1000
		}, time.Minute, time.Millisecond)
		for range 10 {
			w.checkWords(w.query(1+w.rng.Uint32N(20), "user:ana"))
		}
	}
}

func TestCopiesAndThenBoundsGoWhenMemoryIsShort(t *testing.T) {
	w := newTwin(t, 1, small)
	w.fill("d", 50, in("f"))
	w.awaitMerges()
	w.shard.stop() // so that only the test decides what memory is spare
	w.shard.workers.Wait()
	w.shard.running = t.Context()
	plenty, short, goOn := func() int { return math.MaxInt }, func() int { return -1 << 40 }, func() bool { return true }

	w.shard.keepAndBoundWords(plenty, goOn)
	require.Equal(t, runtime.GOOS == "linux", w.shard.areWordsCopied())
	w.shard.derived.Relieve(func() int { return -w.shard.copiedBytes() })
	require.False(t, w.shard.areWordsCopied())
	require.Positive(t, w.boundsSize())
	w.shard.derived.Relieve(short)
	w.shard.keepAndBoundWords(short, goOn)
	require.False(t, w.shard.areWordsCopied())
	require.Zero(t, w.boundsSize())
}

// Gateways of the last protocol don't know what a cold replica is.
func TestAShardThatWasSearchedByWordsHasBoundsBeforeItIsAgain(t *testing.T) {
	upgrading := small
	upgrading.inForce = func(protocol uint32) bool { return protocol < wire.MendsProtocol }
	w := newTwin(t, 1, upgrading)
	w.fill("d", 50, in("f"))
	w.awaitMerges()
	require.True(t, w.shard.WithWords(func() {}))
	require.Eventually(t, func() bool {
		_, err := os.Stat(w.shard.dir + wordsMarker)
		return err == nil
	}, time.Minute, time.Millisecond)
	for _, wasSearched := range []bool{true, false} {
		w.restart(func() {})
		require.Eventually(t, w.shard.hasWords, time.Minute, time.Millisecond)
		require.Equal(t, wasSearched, w.boundsSize() > 0)
	}
}
