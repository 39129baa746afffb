package shard

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/index/segment/catalog"
	"larkmoor.example/picket/internal/text/embed"
)

// stopWorkers leaves the disk to the test, so no merge replaces a segment, as on a disk with no room for one.
func (w *twin) stopWorkers() *disk {
	w.shard.stop()
	w.shard.workers.Wait()
	w.shard.running = w.t.Context()
	return &disk{shard: w.shard}
}

// One of a segment's files can't be opened just as a document is erased. Memory has been blanked by then.
func TestAFailedErasureIsReportedAndWrittenAgain(t *testing.T) {
	for _, space := range []embed.Space{embed.DefaultSpace, longSpace} {
		for _, suffix := range suffixes() {
			w := newTwinIn(t, space, 1, small)
			var updates []Update
			for i := range 10 {
				updates = append(updates, w.put(string(rune('a'+i)), 4, map[string]string{"kind": "memo"}))
			}
			w.update(updates...)
			w.awaitMerges()
			d := w.stopWorkers()
			seg, path := w.shard.view.Load().parts[0].segment, w.files(suffix)[0]
			w.update(Update{"a", nil})
			require.NoError(t, os.Rename(path, path+"-away"))
			require.False(t, d.eraseFrom(seg), suffix)
			require.False(t, d.eraseFrom(seg), suffix)
			require.Contains(t, w.shard.Stats().EraseFailure, suffix)

			require.NoError(t, os.Rename(path+"-away", path))
			w.update(Update{"b", nil})
			require.True(t, d.eraseFrom(seg), suffix)
			require.Empty(t, w.shard.Stats().EraseFailure)
			w.awaitSaved("a")
			w.awaitSaved("b")
			w.awaitSaved("c", 0, 1, 2, 3)
			saved, err := catalog.Load(w.files(catalogSuffix)[0])
			require.NoError(t, err)
			for slot := range saved.Size() {
				first := saved.Terms[saved.Entries[slot].Terms]
				require.Equal(t, saved.Key(slot).Doc < "c", first == catalog.ErasedTerm, "the metadata of %s", saved.Key(slot).Doc)
			}
		}
	}
}

func TestAnOldFileThatCannotBeZeroedIsReported(t *testing.T) {
	w := saved(t)
	d, path := w.stopWorkers(), filepath.Join(w.dir, "old.removed")
	require.NoError(t, os.Mkdir(path, 0o700))
	d.shred()
	require.Contains(t, w.shard.Stats().EraseFailure, "old.removed")

	require.NoError(t, os.Remove(path))
	(&disk{shard: w.shard}).shred()
	require.Empty(t, w.shard.Stats().EraseFailure)
}
