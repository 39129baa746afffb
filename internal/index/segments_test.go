package index

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/wire"
)

func TestAnEmptyReplicaStartsFromAPeersSegments(t *testing.T) {
	const chunks = 9000 // four such documents make a segment that is saved
	w := newWorld(t)
	for _, name := range []string{"a", "b", "c", "d"} {
		doc := &picketv1.Document{Id: name}
		for range chunks {
			doc.Chunks = append(doc.Chunks, &picketv1.Chunk{Text: "text of " + name, Vector: w.vector()})
		}
		blob := sealer.Encode(w.random.Uint64(), doc)
		w.send(blob, shard0...)
		w.save(name, &wire.Version{Number: 1, Content: blob.Key().ID, Chunks: chunks})
	}
	w.caughtUp(shard0...)
	saved := func(name string) (segments []string) {
		paths, _ := filepath.Glob(filepath.Join(w.dataDir(name), "segments", "*.catalog"))
		for _, path := range paths {
			segments = append(segments, filepath.Base(path))
		}
		return segments
	}
	w.eventually(func() bool { // a segment is offered a little after it is saved
		listed := &wire.SegmentOffers{}
		err := w.peers[shard0[0]].Call(w.Context(), wire.MethodListSegments, &wire.Empty{}, listed)
		return err == nil && len(listed.Offers) == 1 && !w.status(shard0[0]).GetMerging() &&
			slices.Equal(saved(shard0[0]), []string{listed.Offers[0].Name + ".catalog"})
	})
	want, _, err := w.search(shard0[0])
	require.NoError(t, err)

	w.replaceDisk(shard0[1])
	w.awaitSweeps(shard0[1]) // by then, a segment that it didn't use is gone
	require.Equal(t, saved(shard0[0]), saved(shard0[1]))
	got, _, err := w.search(shard0[1])
	require.NoError(t, err)
	require.Equal(t, want, got)
}
