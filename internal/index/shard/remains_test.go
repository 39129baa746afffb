package shard

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/index/segment/catalog"
	"larkmoor.example/picket/internal/index/segment/segfile"
	"larkmoor.example/picket/internal/lab/watch"
	"larkmoor.example/picket/internal/text/embed"
	"larkmoor.example/picket/internal/text/metadata"
)

// purge returns when a node would say "erased".
func (w *twin) purge() {
	w.t.Helper()
	enough := w.shard.Hurry()
	require.Eventually(w.t, func() bool {
		w.shard.Erase()
		return w.shard.Erasures() >= enough
	}, time.Minute, time.Millisecond)
}

// blocks holds files open, and so can read what they leave on the disk when they are unlinked.
type blocks []*os.File

func (b *blocks) watch(w *twin) {
	for _, path := range w.files("") {
		if f, err := os.Open(path); err == nil {
			*b = append(*b, f)
			w.t.Cleanup(func() { _ = f.Close() })
		}
	}
}

// check requires that the unlinked files are zeros, and that no file has any of some values.
func (b *blocks) check(t *testing.T, values ...[]byte) {
	t.Helper()
	*b = slices.DeleteFunc(*b, func(f *os.File) bool {
		info, err := f.Stat()
		require.NoError(t, err)
		data, err := io.ReadAll(io.NewSectionReader(f, 0, math.MaxInt64))
		require.NoError(t, err)
		for _, value := range values {
			require.False(t, bytes.Contains(data, value), "%s has an erased value", f.Name())
		}
		unlinked := info.Sys().(*syscall.Stat_t).Nlink == 0
		require.False(t, unlinked && len(bytes.Trim(data, "\x00")) > 0, "%s was unlinked as it was", f.Name())
		return unlinked
	})
}

func birthOf(n int) string {
	return time.Date(1931, 1, 1+n, 0, 0, 0, 0, time.UTC).Format(time.DateOnly)
}

func savedBirthOf(n int) []byte {
	return segfile.Bytes([]metadata.Value{metadata.TermOf([]byte("born"), []byte(birthOf(n))).Value})
}

// addPeople puts documents that each have a date of their own.
func (w *twin) addPeople(from, to int) {
	var updates []Update
	for n := from; n < to; n++ {
		updates = append(updates, w.put(fmt.Sprint("p", n), 4, map[string]string{"born": birthOf(n)}))
	}
	w.update(updates...)
}

func TestAnErasureLeavesNothingInFilesOrTheirBlocks(t *testing.T) {
	for seed := range uint64(4) {
		tuning := small
		tuning.largePostings = []int{1, small.largePostings}[seed/2]
		w := newTwinIn(t, []embed.Space{embed.DefaultSpace, longSpace}[seed%2], seed, tuning)
		var disk blocks
		var erased [][]byte
		for people, step := 0, 0; step < 30; step++ {
			switch act := w.rng.IntN(6); {
			case act < 3 || people == 0:
				more := 1 + w.rng.IntN(12)
				w.addPeople(people, people+more)
				people += more
			case act == 3:
				w.restart(func() { disk.watch(w) })
				w.shard.Settle()
			default:
				for range 1 + w.rng.IntN(6) {
					n := w.rng.IntN(people)
					w.update(Update{fmt.Sprint("p", n), nil})
					erased = append(erased, savedBirthOf(n))
				}
				w.purge()
				disk.watch(w)
				disk.check(t, erased...)
			}
			disk.watch(w)
		}
	}
}

func TestAnErasureWaitsForASearchThatMapsARemovedFile(t *testing.T) {
	w := saved(t)
	var disk blocks
	disk.watch(w)
	search := w.shard.acquire()
	for i := range 10 {
		w.update(Update{fmt.Sprint("d", i), nil})
	}
	enough := w.shard.Hurry()
	watch.Never(t, func() bool {
		w.shard.Erase()
		return w.shard.Erasures() >= enough
	}, 200*time.Millisecond, time.Millisecond)
	search.release()
	w.purge()
	require.Empty(t, w.files(""))
	disk.check(t)
}

// Release 0.1.2 wrote the marks first, and never looked at a marked document again.
func TestAHalfErasedCatalogIsFinished(t *testing.T) {
	w := newTwin(t, 1, small)
	w.addPeople(0, 10)
	w.awaitMerges()
	path := w.files(catalogSuffix)[0]
	before, err := os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, bytes.Contains(before, savedBirthOf(3)))
	w.update(Update{"p3", nil})
	w.purge()
	w.restart(func() {
		require.NoError(t, os.WriteFile(path, before, 0o600))
		c, err := catalog.Load(path)
		require.NoError(t, err)
		for slot := range c.Size() {
			if c.Key(slot).Doc == "p3" {
				marks := segfile.Bytes(slices.Repeat([]uint32{catalog.ErasedTerm}, len(c.TermsOf(slot))))
				change := segfile.Change{Array: catalog.TermsArray, Offset: 4 * int(c.Entries[slot].Terms), Bytes: marks}
				require.NoError(t, segfile.Patch(path, nil, []segfile.Change{change}))
			}
		}
	})
	w.shard.Settle()
	w.purge()
	after, err := os.ReadFile(path)
	require.NoError(t, err)
	for n := range 10 {
		require.Equal(t, n != 3, bytes.Contains(after, savedBirthOf(n)), "document %d", n)
	}
}

func TestAFailedErasureCopiesNoDamage(t *testing.T) {
	w := savedIn(t, longSpace)
	w.restart(func() {}) // the codes are now read from their file
	w.shard.Settle()
	w.purge()
	f, err := os.OpenFile(w.files(vectorsSuffix)[0], os.O_RDWR, 0)
	require.NoError(t, err)
	info, err := f.Stat()
	require.NoError(t, err)
	damage := bytes.Repeat([]byte{0x55}, 4096)
	_, err = f.WriteAt(damage, info.Size()/4096*4096-2*4096) // among the codes, which come last
	require.NoError(t, err)
	require.NoError(t, f.Close())

	w.update(Update{"d0", nil})
	w.purge()
	w.awaitMerges()
	require.Len(t, w.files(vectorsSuffix), 1)
	data, err := os.ReadFile(w.files(vectorsSuffix)[0])
	require.NoError(t, err)
	require.False(t, bytes.Contains(data, damage[:64]), "the damage has new checksums")
	require.Equal(t, 36, w.count("user:ana"))
}

func TestALaterSaveWritesNothingOfAnErasedDocument(t *testing.T) {
	var free atomic.Int64
	tuning := small
	tuning.largePostings, tuning.freeBytes = math.MaxInt, func(string) int { return int(free.Load()) }
	w := newTwin(t, 1, tuning)
	w.addPeople(0, 10)
	whole := w.shard.Stats().PostingsBytes
	w.update(Update{"p3", nil})
	w.purge()
	require.Empty(t, w.files(""))

	free.Store(1 << 30)
	w.await(func(s Stats) bool { return len(w.files(catalogSuffix)) == 1 && !s.Merging })
	var disk blocks
	disk.watch(w)
	disk.check(t, savedBirthOf(3))
	require.Less(t, w.shard.Stats().PostingsBytes, whole, "its postings were written, and only then blanked")
	w.awaitWords()
}
