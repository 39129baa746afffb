package blobstore

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/keys"
)

var (
	sealer = content.NewSealer([]byte("secret"))
	tag    = Tag{History: 7, Epoch: 3}
)

func blob(n int) content.Blob {
	return sealer.Encode(uint64(n), &picketv1.Document{Id: fmt.Sprint("doc-", n), Chunks: []*picketv1.Chunk{
		{Text: fmt.Sprintf("first of %d.", n)}, {Text: fmt.Sprintf("second of %d.%s", n, strings.Repeat(" PKB", 100))},
	}})
}

func slot(n int) Slot { return SlotOf(blob(n).Key()) }

type fixture struct {
	*Store
	t       *testing.T
	damaged chan Slot
}

func open(t *testing.T, dir string) *fixture {
	f := &fixture{t: t, damaged: make(chan Slot, 1000)}
	var err error
	f.Store, err = Open(dir, Options{FileSize: 16 << 10, Damaged: func(s Slot) { f.damaged <- s }, Log: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	t.Cleanup(f.Close)
	return f
}

// crash opens a copy of the files as they are now, with nothing closed.
func (f *fixture) crash(edit func(dir string)) *fixture {
	dir := f.t.TempDir()
	require.NoError(f.t, os.CopyFS(dir, os.DirFS(f.dir)))
	if edit != nil {
		edit(dir)
	}
	return open(f.t, dir)
}

func (f *fixture) put(from, to int) {
	var blobs []content.Blob
	for n := from; n < to; n++ {
		blobs = append(blobs, blob(n))
	}
	require.NoError(f.t, f.Put(tag, blobs))
}

func (f *fixture) requireSound(from, to int) {
	f.t.Helper()
	for n := from; n < to; n++ {
		got, err := f.Read(slot(n))
		require.NoError(f.t, err, "blob %d", n)
		require.Equal(f.t, blob(n), got)
	}
}

func (f *fixture) held() map[Slot]Tag {
	held := map[Slot]Tag{}
	f.Each(keys.Through(keys.Partitions-1), func(page []Held) {
		for _, h := range page {
			held[h.Slot] = h.Tag
		}
	})
	return held
}

// spoil changes a byte in place, counting from where the text is, and reports whether it is anywhere.
func spoil(t *testing.T, dir, text string, shift int) (found bool) {
	paths, _ := filepath.Glob(filepath.Join(dir, "*"+blobsSuffix))
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		if at := bytes.Index(data, []byte(text)); at >= 0 {
			handle, err := os.OpenFile(path, os.O_WRONLY, 0)
			require.NoError(t, err)
			_, err = handle.WriteAt([]byte{^data[at+shift]}, int64(at+shift))
			require.NoError(t, err)
			require.NoError(t, handle.Close())
			found = true
		}
	}
	return found
}

func TestBlobsSurviveACrash(t *testing.T) {
	d := open(t, t.TempDir())
	d.put(0, 100)
	large := sealer.Encode(1, &picketv1.Document{Id: "large", Chunks: []*picketv1.Chunk{{Text: strings.Repeat("x", 100<<10)}}})
	require.NoError(t, d.Put(tag, []content.Blob{large}))
	d.put(100, 110)
	for _, d := range []*fixture{d, d.crash(nil), d.crash(nil).crash(nil)} {
		d.requireSound(0, 110)
		d.Load([]ChunkRef{{large.Key(), 0}, {blob(500).Key(), 0}})
		require.NoError(t, d.Chunk(large.Key(), 0, func(b content.Blob) { require.Equal(t, large, b) }))
		require.ErrorIs(t, d.Chunk(large.Key(), 1, nil), content.ErrNoChunk)
		require.ErrorIs(t, d.Chunk(blob(500).Key(), 0, nil), ErrAbsent)
		require.Empty(t, d.damaged)
	}
}

func TestATornTailCostsOnlyItself(t *testing.T) {
	d := open(t, t.TempDir())
	d.put(0, 3)
	size := d.Stats().Bytes
	for _, cut := range []int64{1, int64(len(blob(2))), int64(len(blob(2))) + 5} {
		after := d.crash(func(dir string) { require.NoError(t, os.Truncate(filepath.Join(dir, "00000001.blobs"), size-cut)) })
		after.requireSound(0, 2)
		require.False(t, after.Has(slot(2)))
		after.put(2, 4)
		after.crash(nil).requireSound(0, 4)
	}
}

func TestADamagedHeaderOrListingCostsNoOtherBlob(t *testing.T) {
	d := open(t, t.TempDir())
	d.put(0, 100)
	after := d.crash(func(dir string) {
		require.True(t, spoil(t, dir, string(blob(5)), -20))
		require.NoError(t, os.WriteFile(filepath.Join(dir, "00000001.list"), []byte("nonsense"), 0o600))
	})
	after.requireSound(0, 5)
	after.requireSound(6, 100)
	require.False(t, after.Has(slot(5)))
}

func TestANewerFormatIsRefusedAndNotTakenForDamage(t *testing.T) {
	first := appendRecord(nil, tag, blob(1))
	newerRecord := appendRecord(nil, tag, blob(2))
	newerRecord[3]++
	appendChecksum(newerRecord[:headerSize-crcSize], 0)
	newerBlob := blob(2)
	newerBlob[0] = 200
	appendChecksum(newerBlob[:le.Uint32(newerBlob[13:])-crcSize], 0)

	for name, files := range map[string][2][]byte{
		"record":  {slices.Concat(first, make([]byte, 100), newerRecord), nil},
		"blob":    {appendRecord(slices.Clone(first), tag, newerBlob), nil},
		"listing": {first, appendChecksum([]byte(listingKind+"\x02 and so on"), 0)},
	} {
		dir := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(dir, "00000001"+blobsSuffix), files[0], 0o600))
		require.NoError(t, os.WriteFile(filepath.Join(dir, "00000001"+listingSuffix), files[1], 0o600))
		_, err := Open(dir, Options{Log: slog.New(slog.DiscardHandler)})
		require.ErrorContains(t, err, "upgrade picket", name)
	}
}

func TestDamageIsReportedKeptAndRepaired(t *testing.T) {
	d := open(t, t.TempDir())
	d.put(0, 20)
	require.True(t, spoil(t, d.dir, "second of 4.", 0))
	require.True(t, spoil(t, d.dir, "first of 9.", 0))
	require.ErrorIs(t, d.Chunk(blob(4).Key(), 1, nil), content.ErrDamaged)
	require.Equal(t, slot(4), <-d.damaged)
	require.NoError(t, d.Scrub(func() error { return nil }))
	require.Equal(t, slot(9), <-d.damaged)
	require.Empty(t, d.damaged)

	for n := 10; n < 20; n++ {
		d.Drop(slot(n), tag)
	}
	require.NoError(t, d.Compact(t.Context()))
	require.False(t, d.Has(slot(4)))
	require.NoError(t, d.Chunk(blob(4).Key(), 0, func(content.Blob) {}), "the sound chunk outlives compaction")
	d.put(0, 10)
	d.requireSound(0, 10)
	d.crash(nil).requireSound(0, 10)
}

func TestAFileTruncatedUnderTheMappingIsDamage(t *testing.T) {
	d := open(t, t.TempDir())
	d.put(0, 20)
	require.NoError(t, os.Truncate(filepath.Join(d.dir, "00000001.blobs"), 0))
	require.ErrorIs(t, d.Chunk(blob(19).Key(), 0, nil), content.ErrDamaged)
	require.False(t, d.Has(slot(19)))
}

func TestFilesDeletedUnderTheDepotAreWrittenAgain(t *testing.T) {
	d := open(t, t.TempDir())
	d.put(0, 50)
	paths, _ := filepath.Glob(filepath.Join(d.dir, "*"+blobsSuffix))
	for _, path := range paths {
		require.NoError(t, os.Remove(path))
	}
	require.Equal(t, len(paths), d.Deleted())
	require.ErrorContains(t, d.Put(tag, []content.Blob{blob(50)}), "has been deleted")
	require.NoError(t, d.Compact(t.Context()))
	require.Zero(t, d.Deleted())
	d.crash(nil).requireSound(0, 50)
}

// The limit on file sizes holds for a whole process, and would fail the test binary's own log. So a child runs this.
func TestAFailedWriteLosesNothing(t *testing.T) {
	const inChild = "PICKET_TEST_FILE_SIZE_LIMIT"
	if os.Getenv(inChild) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), inChild+"=1")
		out, err := child.CombinedOutput()
		require.NoError(t, err, string(out))
		require.Contains(t, string(out), "--- PASS: "+t.Name())
		return
	}
	var limit unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_FSIZE, &limit))
	requireFailureLosesNothing(t, func(_ *Options, failing bool) {
		now := limit
		if failing {
			now.Cur = 100
		}
		require.NoError(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &now))
	})
}

func TestAFailedSyncLosesNothing(t *testing.T) {
	requireFailureLosesNothing(t, func(options *Options, failing bool) {
		options.Sync = (*os.File).Sync
		if failing {
			options.Sync = func(*os.File) error { return unix.EIO }
		}
	})
}

func requireFailureLosesNothing(t *testing.T, setFailing func(*Options, bool)) {
	d := open(t, t.TempDir())
	d.put(0, 5)
	setFailing(&d.options, true)
	first, second := d.Put(tag, []content.Blob{blob(5)}), d.Put(tag, []content.Blob{blob(5)})
	setFailing(&d.options, false)
	require.Error(t, first)
	require.Error(t, second)
	require.False(t, d.Has(slot(5)))
	require.Equal(t, Stats{Blobs: 5, Files: 1, Bytes: d.Stats().LiveBytes, LiveBytes: d.Stats().Bytes, Failure: second}, d.Stats())
	require.False(t, d.crash(nil).Has(slot(5)), "what failed is cut off")
	d.put(5, 10)
	require.NoError(t, d.Stats().Failure)
	d.crash(nil).requireSound(0, 10)
}

func TestALaterEpochProtectsABlob(t *testing.T) {
	d := open(t, t.TempDir())
	later := Tag{tag.History, tag.Epoch + 1}
	d.put(0, 1)
	require.NoError(t, d.Put(later, []content.Blob{blob(0)}))
	d.put(0, 1)
	d.Drop(slot(0), tag)
	require.NoError(t, d.Compact(t.Context()))
	require.Equal(t, map[Slot]Tag{slot(0): later}, d.crash(nil).held())
}

func TestGarbageIsErasedAndCompacted(t *testing.T) {
	d := open(t, t.TempDir())
	d.put(0, 200)
	before := d.Stats().Bytes
	d.Drop(slot(0), tag)
	require.NoError(t, d.Compact(t.Context()))
	require.Equal(t, before, d.Stats().Bytes, "one blob isn't worth a rewrite yet")
	require.NoError(t, d.Erase(t.Context()))
	require.False(t, spoil(t, d.dir, "first of 0.", 0))

	for n := 1; n < 200; n += 2 {
		d.Drop(slot(n), tag)
	}
	require.NoError(t, d.Compact(t.Context()))
	require.Less(t, d.Stats().Bytes, before*6/10)
	require.Equal(t, d.held(), d.crash(nil).held())
}

func TestRestartsDoNotPileUpFiles(t *testing.T) {
	d := open(t, t.TempDir())
	for n := range 2 * smallFiles {
		d = d.crash(nil)
		d.put(n, n+1)
	}
	require.NoError(t, d.Compact(t.Context()))
	require.LessOrEqual(t, d.Stats().Files, 2)
	d.crash(nil).requireSound(0, 2*smallFiles)
}

func TestPutsDropsAndReadsRaceWithCompaction(t *testing.T) {
	d := open(t, t.TempDir())
	ctx, stop := context.WithCancel(t.Context())
	var compacting, working sync.WaitGroup
	compacting.Go(func() {
		for ctx.Err() == nil {
			assert.NoError(t, d.Erase(t.Context()))
			assert.NoError(t, d.Compact(t.Context()))
		}
	})
	var kept sync.Map
	for worker := range 4 {
		working.Go(func() {
			random := rand.New(rand.NewPCG(1, uint64(worker)))
			for epoch := range uint64(150) {
				n, tag := 4*random.IntN(20)+worker, Tag{7, epoch}
				assert.NoError(t, d.Put(tag, []content.Blob{blob(n)}))
				assert.NoError(t, d.Chunk(blob(n).Key(), 1, func(content.Blob) {}))
				if kept.Store(slot(n), tag); random.IntN(3) == 0 {
					d.Drop(slot(n), tag)
					kept.Delete(slot(n))
				}
			}
		})
	}
	working.Wait()
	stop()
	compacting.Wait()
	now, restarted := d.held(), d.crash(nil).held()
	for slot, tag := range kept.Range {
		require.Equal(t, tag, now[slot.(Slot)])
		require.Equal(t, tag, restarted[slot.(Slot)])
		delete(now, slot.(Slot))
	}
	require.Empty(t, now)
	require.Empty(t, d.damaged)
}

func FuzzDecoders(f *testing.F) {
	f.Add(appendRecord(appendRecord(nil, tag, blob(1)), tag, blob(2)))
	f.Add(appendChecksum(append(le.AppendUint64([]byte(listingMagic), 1000), make([]byte, listingItem)...), 0))
	f.Fuzz(func(t *testing.T, data []byte) {
		found, _ := findRecords(data, 1)
		for _, it := range found {
			_, err := content.Parse(data[it.offset:][:it.size])
			require.NoError(t, err)
		}
		listed, _ := parseListing(data, 1, 1000)
		for _, it := range listed {
			require.LessOrEqual(t, int(it.offset)+int(it.size), 1000)
		}
	})
}
