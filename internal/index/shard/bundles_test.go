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

func TestLargeMergeGoesThroughTheDisk(t *testing.T) {
	w, seg := scatteredGrants(t)
	require.NotEmpty(t, seg.file, "it should be saved before it is put in place")
	saved, err := nearest.Load(filepath.Join(w.dir, seg.file+vectorsSuffix))
	require.NoError(t, err)
	defer saved.Close()
	require.Equal(t, 800, saved.Rows())
}
