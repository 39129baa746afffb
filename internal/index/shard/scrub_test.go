package shard

import (
	"context"
	"fmt"
	"math"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/index/segment/segfile"
	"larkmoor.example/picket/internal/text/embed"
)

// flipByte damages a file in place, unless it has gone.
func flipByte(t *testing.T, path string, at func(size int64) int64) {
	t.Helper()
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if os.IsNotExist(err) {
		return
	}
	require.NoError(t, err)
	defer func() { require.NoError(t, f.Close()) }()
	info, err := f.Stat()
	require.NoError(t, err)
	b, offset := []byte{0}, at(info.Size())
	_, err = f.ReadAt(b, offset)
	require.NoError(t, err)
	_, err = f.WriteAt([]byte{^b[0]}, offset)
	require.NoError(t, err)
}

func inFirstArray(int64) int64 { return 4096 }

func (w *twin) scrub() {
	for _, suffix := range suffixes() {
		w.shard.scrubOnce(suffix, func() {})
	}
}

// awaitSound waits until every file is sound, and the shard answers every kind of search.
func (w *twin) awaitSound() {
	w.t.Helper()
	unsound := func(path string) bool { return segfile.Scrub(path, context.Background().Err) != nil }
	require.Eventually(w.t, func() bool {
		return !slices.ContainsFunc(w.files(""), unsound) && !w.shard.Stats().Merging &&
			w.shard.WithWords(func() {}) && w.shard.WithVectors(func() {})
	}, time.Minute, time.Millisecond)
}

func TestDamageIsMendedUnasked(t *testing.T) {
	for suffix, space := range map[string]embed.Space{wordsSuffix: embed.DefaultSpace, vectorsSuffix: longSpace} {
		w := savedIn(t, space)
		w.awaitSound()
		flipByte(t, w.files(suffix)[0], inFirstArray)
		w.awaitSound()
		w.checkWords(w.query(100, "user:ana"))
	}
}

func TestDamageAmongMergesErasuresAndRestartsIsMended(t *testing.T) {
	for seed := range uint64(4) {
		tuning := small
		tuning.largePostings = []int{1, math.MaxInt}[seed/2]
		w := newTwinIn(t, []embed.Space{embed.DefaultSpace, longSpace}[seed%2], seed, tuning)
		w.grant("folder:f", "user:ana")
		w.fill("d", 10, in("f"))
		for step := range 12 {
			w.awaitSound()
			files := w.files(suffixes()[w.rng.IntN(len(suffixes()))])
			pick, place := w.rng.Int(), w.rng.Int64()
			if len(files) > 0 {
				flipByte(t, files[pick%len(files)], func(size int64) int64 { return place % size })
			}
			switch w.rng.IntN(4) {
			case 0:
				w.fill(fmt.Sprint(step, "-"), 1+w.rng.IntN(10), in("f"))
			case 1:
				w.update(Update{fmt.Sprint("d", w.rng.IntN(10)), nil})
				w.purge()
			case 2:
				w.restart(func() {})
				w.shard.Settle()
			}
			w.scrub()
			w.awaitSound()
			require.Equal(t, 4*len(w.versions), w.count("user:ana"))
			w.checkWords(w.query(100, "user:ana"))
		}
	}
}

func TestDamageIsNotSearchedWhileItsSegmentIsBusy(t *testing.T) {
	w := savedIn(t, longSpace)
	w.awaitSound()
	var held []*segment
	require.Eventually(t, func() bool {
		held = w.shard.takeIdle()
		return len(held) > 0
	}, time.Minute, time.Millisecond)
	flipByte(t, w.files(wordsSuffix)[0], inFirstArray)
	flipByte(t, w.files(vectorsSuffix)[0], inFirstArray)
	w.scrub()
	require.False(t, w.shard.WithWords(func() {}))
	require.False(t, w.shard.WithVectors(func() {}))
	require.Equal(t, []int{40, 40}, []int{w.shard.Stats().WordlessRows, w.shard.Stats().DamagedRows})
	w.shard.release(held)
	w.awaitSound()
}

func TestAnErasureIsNotTakenForDamage(t *testing.T) {
	w := savedIn(t, longSpace)
	w.fill("e", 40, in("f"))
	w.awaitSound()
	w.source.reads.Store(0)
	ctx, stop := context.WithCancel(t.Context())
	done := make(chan struct{})
	go func() {
		defer close(done)
		for ctx.Err() == nil {
			w.scrub()
		}
	}()
	for i := range 7 {
		w.update(Update{fmt.Sprint("e", i), nil})
		w.purge()
	}
	stop()
	<-done
	w.awaitSound()
	require.Zero(t, w.source.reads.Load(), "something was made again")
}

// A save first erases dead rows from the file of unsaved postings. A scrub that looks again must not see that half done.
func TestASaveIsNotTakenForDamage(t *testing.T) {
	tuning := small
	tuning.largePostings, tuning.saveRows = 1, math.MaxInt
	w := newTwin(t, 1, tuning)
	s := w.shard
	s.stop()
	s.workers.Wait()
	s.running = t.Context()
	w.fill("d", 8, in("f"))
	w.update(Update{"d0", nil})
	seg := s.segments[0]
	path := seg.words().unsaved
	before, err := os.ReadFile(path)
	require.NoError(t, err)

	s.tuning.saveRows, s.tuning.costlyRows = 1, 1
	looks, saved := 0, make(chan bool, 1)
	damage := s.findDamage(seg, func(func() error) error {
		if looks++; looks == 1 {
			return segfile.ErrDamaged
		}
		go func() { saved <- (&disk{shard: s}).tidy() }()
		time.Sleep(200 * time.Millisecond) // for a save that doesn't wait
		if now, _ := os.ReadFile(path); !slices.Equal(before, now) {
			return segfile.ErrDamaged
		}
		return nil
	}, func() bool { return false }, func() {})
	require.True(t, <-saved)
	require.NoError(t, damage)
	require.True(t, seg.words().index.Load().IsBlank(seg.RowsOf(slices.Collect(seg.SlotsNamed("d0"))[0]).Start))
}

func TestPostingsAreNotMadeAgainWithoutAChunk(t *testing.T) {
	w := saved(t)
	w.restart(func() { flipByte(t, w.files(wordsSuffix)[0], inFirstArray) })
	key := Update{"d3", w.versions["d3"]}.content()
	blob, _ := w.source.blobs.LoadAndDelete(key)
	w.shard.Settle()
	w.await(func(s Stats) bool { return s.WordsFailure != "" || s.WordlessRows == 0 })
	require.Contains(t, w.shard.Stats().WordsFailure, `"d3"`)
	require.False(t, w.shard.WithWords(func() {}))

	w.source.blobs.Store(key, blob)
	w.awaitSound()
	for range 20 {
		w.checkWords(w.query(100, "user:ana"))
	}
}
