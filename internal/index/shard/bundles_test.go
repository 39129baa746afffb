package shard

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/index/vector/nearest"
	"larkmoor.example/picket/internal/schema/keys"
)

// scatteredGrants returns a twin with one segment of 200 folders, whose every fifth has a document that names ana.
// The test does the workers' jobs.
func scatteredGrants(t *testing.T) (*twin, *segment) {
	w := newTwin(t, 1, small)
	for doc := 0; doc < 200; doc += 5 {
		w.set(fmt.Sprint("doc:d", doc), keys.Viewer, "user:ana", true)
	}
	w.fill("d", 200, func(i int) string { return fmt.Sprint("f", i) })
	w.shard.stop()
	w.shard.workers.Wait()
	return w, mergeByHand(w)
}

func mergeByHand(w *twin) *segment {
	s := w.shard
	inputs := slices.Clone(s.segments)
	for _, seg := range inputs {
		seg.busy = true
	}
	origins := s.survivors(inputs)
	merged, origins, err := s.build(w.t.Context(), inputs, origins)
	require.NoError(w.t, err)
	h := handover{shard: s, merged: merged, inputs: inputs, origins: origins}
	h.run()
	return merged
}

func (w *twin) reindex(seg *segment) {
	w.shard.mu.Lock()
	defer w.shard.mu.Unlock()
	w.shard.reindex(seg)
	w.shard.publish()
}

func TestOwnGrantsAreReadFromBundles(t *testing.T) {
	w, _ := scatteredGrants(t)
	require.Equal(t, 160, w.count("user:ana"))
	require.Zero(t, w.scanned(w.query(10, "user:ana")).rows, "no row should be read where it lies")
}

func TestOldBundlesChangeNoAnswer(t *testing.T) {
	w, seg := scatteredGrants(t)
	first := seg.index.bundles
	w.set("doc:d0", keys.Viewer, "user:ana", false)
	w.grant("doc:d1", "user:ana")
	w.grant("folder:f10", "user:ana") // these rows are now in a run and in the bundle
	require.Equal(t, 160, w.count("user:ana"))
	w.reindex(seg)
	require.Same(t, first, seg.index.bundles, "two changes are not worth a new copy")
	require.Equal(t, 160, w.count("user:ana"))

	for doc := 2; doc < 200; doc += 5 {
		w.grant(fmt.Sprint("doc:d", doc), "user:ben")
	}
	w.reindex(seg)
	require.NotSame(t, first, seg.index.bundles)
	require.Equal(t, 160, w.count("user:ben"))
	require.Zero(t, w.scanned(w.query(10, "user:ben")).rows)
}

// Folders move into a granted one and out of it. A search reads the newcomers from their copy, and returns nothing from the holes.
func TestMovedFoldersAreReadFromTheirCopy(t *testing.T) {
	w := newTwin(t, 1, small)
	file := func(folder int, open bool) {
		w.set(fmt.Sprint("folder:f", folder), keys.Parent, map[bool]string{true: "open", false: "closed"}[open], true)
	}
	for folder := range 400 {
		file(folder, folder < 200)
	}
	w.grant("folder:open", "user:ana")
	w.fill("d", 400, func(i int) string { return fmt.Sprint("f", i) })
	w.shard.stop()
	w.shard.workers.Wait()
	reorder := func() {
		w.flush()
		w.shard.mu.Lock()
		r := w.shard.beginReordering()
		w.shard.mu.Unlock()
		r.prepare()
		r.install()
	}
	reorder()
	seg := mergeByHand(w)
	for folder := 0; folder < 400; folder += 40 {
		file(folder, folder >= 200)
	}
	reorder()
	require.NotNil(t, seg.index.strays)
	q := newSearcher(w.shard)
	v := w.shard.acquire()
	defer v.release()
	req := w.query(10, "user:ana")
	q.start(v, req.ShardSearchRequest)
	q.engine.Start(req.Vector, 10, req.Floor)
	q.part = &v.parts[0]
	require.True(t, q.scanWithBundles(0, 0))
	require.Len(t, q.filter.Runs, 1)
	require.GreaterOrEqual(t, nearest.CountRows(q.bundled[1].Runs), 5*4)
	w.check(w.query(1000, "user:ana"))

	file(200, false) // a graft, whose rows stay in the copy
	w.set("doc:d240", keys.Blocked, "user:ana", true)
	w.flush()
	require.Equal(t, 198*4, w.count("user:ana"))
	w.check(w.query(1000, "user:ana"))

	for folder := 1; folder < 400; folder += 20 {
		file(folder, folder >= 200)
	}
	w.flush()
	w.shard.mu.Lock()
	w.shard.folders.Reorder() // as the writer does in a flood, which outdates the copy
	w.shard.publish()
	w.shard.mu.Unlock()
	require.Equal(t, 198*4, w.count("user:ana"))
}

func TestLargeMergeGoesThroughTheDisk(t *testing.T) {
	w, seg := scatteredGrants(t)
	require.NotEmpty(t, seg.file, "it should be saved before it is put in place")
	saved, err := nearest.Load(filepath.Join(w.dir, seg.file+vectorsSuffix))
	require.NoError(t, err)
	defer saved.Close()
	require.Equal(t, 800, saved.Rows())
}
