package index

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster/protocol"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/keyword"
)

func TestANodeWithoutPostingsSearchesByVectorAndRefusesWords(t *testing.T) {
	const chunks = 9000 // four such documents make a segment that is saved
	w, name := newWorld(t), shard0[0]
	for _, id := range []string{"a", "b", "c", "d"} {
		doc := &picketv1.Document{Id: id}
		for range chunks {
			doc.Chunks = append(doc.Chunks, &picketv1.Chunk{Text: "text of " + id, Vector: w.vector()})
		}
		blob := sealer.Encode(w.random.Uint64(), doc)
		w.send(blob, shard0...)
		w.save(id, &wire.Version{Number: 1, Content: blob.Key().ID, Chunks: chunks})
	}
	w.caughtUp(shard0...)
	var saved []string
	w.eventually(func() bool {
		merging := w.status(name).Merging
		saved, _ = filepath.Glob(filepath.Join(w.dataDir(name), "segments", "*.postings"))
		return !merging && len(saved) == 1
	})
	byWords := func() (int, error) {
		req := &wire.ShardSearchRequest{
			Keywords: &wire.Keywords{Query: keyword.Parse("text").Encode(keyword.Parse("text").Weigh(nil))},
			Limit:    10, Floor: -2, Principals: [][]byte{[]byte("user:ana")},
		}
		var resp wire.ShardSearchResponse
		err := w.peers[name].Call(w.Context(), wire.MethodSearch, req, &resp)
		return len(resp.Candidates), err
	}

	t.Log("a directory stands where the postings were, so they can be neither read nor written")
	w.stop(name)
	require.NoError(t, os.Remove(saved[0]))
	require.NoError(t, os.MkdirAll(filepath.Join(saved[0], "obstacle"), 0o700))
	w.start(name)
	w.eventually(func() bool { return len(w.status(name).Faults) > 0 })
	status := w.status(name)
	require.False(t, status.Ready)
	require.Contains(t, status.Problem, "postings of 36000 chunks")
	require.Contains(t, status.Faults[0], "can't search by words")
	docs, _, err := w.search(name)
	require.NoError(t, err)
	require.Len(t, docs, 1000)
	_, err = byWords()
	require.Equal(t, refusal.CatchingUp, refusal.ReasonOf(err))

	w.stop(name)
	require.NoError(t, os.RemoveAll(saved[0]))
	w.start(name)
	w.eventually(func() bool { return w.status(name).Ready })
	found, err := byWords()
	require.NoError(t, err)
	require.Equal(t, 10, found)
	require.FileExists(t, saved[0])
}

// isSpeaking reports whether a protocol is in force, which is a matter of the whole process. If not, it has run the test in
// one where it is.
func isSpeaking(t *testing.T, inForce uint32) bool {
	const inChild = "PICKET_TEST_OWN_PROTOCOL"
	if os.Getenv(inChild) != "" {
		protocol.Own.Oldest = inForce
		return true
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run", "^"+t.Name()+"$")
	child.Env = append(os.Environ(), inChild+"=1")
	output, err := child.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "--- PASS")
	return false
}

func TestPostingsOfTheLastFormatSaySo(t *testing.T) {
	if !isSpeaking(t, wire.PostingsProtocol-1) {
		return
	}
	w := newWorld(t)
	blob := sealer.Encode(1, &picketv1.Document{Id: "a", Chunks: []*picketv1.Chunk{{Text: "text"}}})
	w.send(blob, shard0...)
	w.save("a", &wire.Version{Number: 1, Content: 1, Chunks: 1})
	w.caughtUp(shard0...)
	req := &wire.ShardSearchRequest{
		Keywords: &wire.Keywords{Query: keyword.Parse("text").Encode(keyword.Parse("text").Weigh(nil))},
		Limit:    10, Floor: -2, Principals: [][]byte{[]byte("user:ana")},
	}
	var resp wire.ShardSearchResponse
	require.NoError(t, w.peers[shard0[0]].Call(w.Context(), wire.MethodSearch, req, &resp))
	require.True(t, len(resp.Candidates) == 1 && resp.OutdatedPostings)
}
