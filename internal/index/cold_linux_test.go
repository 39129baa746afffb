package index

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"larkmoor.example/picket/internal/schema/wire"
)

func (w *world) dropPageCache(name string) {
	paths, err := filepath.Glob(filepath.Join(w.dataDir(name), "content", "*.blobs"))
	require.NoError(w, err)
	for _, path := range paths {
		f, err := os.Open(path)
		require.NoError(w, err)
		require.NoError(w, unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED))
		require.NoError(w, f.Close())
	}
}

func TestTextThatIsNotInThePageCacheStillComes(t *testing.T) {
	w := newWorld(t)
	key := w.put("a", shard0...)
	w.caughtUp(shard0...)

	w.dropPageCache(shard0[0])
	search := &wire.ShardSearchRequest{
		Vector: append(make([]float32, 63), 1), Limit: 1, Floor: -2, Passages: 1, Principals: [][]byte{[]byte("user:ana")},
	}
	var found wire.ShardSearchResponse
	require.NoError(t, w.peers[shard0[0]].Call(t.Context(), wire.MethodSearch, search, &found))

	w.dropPageCache(shard0[1])
	fetch := &wire.FetchRequest{Refs: []*wire.ChunkRef{{Document: key.Doc, Content: key.ID}}}
	var fetched wire.FetchResponse
	require.NoError(t, w.peers[shard0[1]].Call(t.Context(), wire.MethodFetch, fetch, &fetched))

	for _, sealed := range [][]byte{found.Candidates[0].Passage, fetched.Items[0]} {
		passage, err := sealer.OpenPassage(key, 0, sealed)
		require.NoError(t, err)
		require.Equal(t, "text of a", passage.Text)
	}
}
