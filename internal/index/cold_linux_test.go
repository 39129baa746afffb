package index

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"larkmoor.example/picket/internal/schema/content"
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

// passageOf returns the text of a document's first chunk as a search brings it, if it does, and as a fetch does.
func (w *world) passageOf(name string, key content.Key, stored bool) (found, fetched string) {
	search := &wire.ShardSearchRequest{
		Vector: append(make([]float32, 63), 1), Limit: 1, Floor: -2, Passages: 1, Principals: [][]byte{[]byte("user:ana")},
	}
	var candidates wire.ShardSearchResponse
	require.NoError(w, w.peers[name].Call(w.Context(), wire.MethodSearch, search, &candidates))
	var items wire.FetchResponse
	fetch := &wire.FetchRequest{Refs: []*wire.ChunkRef{{Document: key.Doc, Content: key.ID}}, Stored: stored}
	require.NoError(w, w.peers[name].Call(w.Context(), wire.MethodFetch, fetch, &items))
	textOf := func(sealed []byte) string {
		if len(sealed) == 0 {
			return ""
		}
		passage, err := sealer.OpenPassage(key, 0, sealed)
		require.NoError(w, err)
		return passage.Text
	}
	return textOf(candidates.Candidates[0].Passage), textOf(items.Items[0])
}

func TestTextThatIsOnlyOnTheDiskCanBeFetched(t *testing.T) {
	w := newWorld(t)
	key := w.put("a", shard0...)
	w.caughtUp(shard0...)
	w.dropPageCache(shard0[0])
	found, fetched := w.passageOf(shard0[0], key, false)
	require.Contains(t, []string{"", "text of a"}, found) // a file system in memory has no page to drop
	require.Equal(t, "text of a", fetched)
	found, _ = w.passageOf(shard0[0], key, false)
	require.Equal(t, "text of a", found, "the fetch has read it")
}

// The only copy of a document's content is wiped, which shows who reads it.
func TestSearchesAndFetchesReadNoContentUnlessTheyAskForIt(t *testing.T) {
	if !isSpeaking(t, wire.RulesProtocol) {
		return
	}
	w := newWorld(t)
	key := w.put("a", shard0...)
	w.caughtUp(shard0...)
	w.stop(shard0[1])
	paths, err := filepath.Glob(filepath.Join(w.dataDir(shard0[0]), "content", "*.blobs"))
	require.NoError(t, err)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		if at := bytes.Index(data, []byte("text of a")); at >= 0 {
			f, err := os.OpenFile(path, os.O_WRONLY, 0)
			require.NoError(t, err)
			_, err = f.WriteAt(make([]byte, 9), int64(at))
			require.NoError(t, errors.Join(err, f.Close()))
		}
	}
	found, fetched := w.passageOf(shard0[0], key, false)
	require.Equal(t, []string{"text of a", "text of a"}, []string{found, fetched})
	_, fetched = w.passageOf(shard0[0], key, true)
	require.Empty(t, fetched)
}
