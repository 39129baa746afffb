package shard

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/index/segment/catalog"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/text/embed"
	"larkmoor.example/picket/internal/text/metadata"
)

// saved returns a twin with 40 rows in one saved segment.
func saved(t *testing.T) *twin { return savedIn(t, embed.DefaultSpace) }

func savedIn(t *testing.T, space embed.Space) *twin {
	w := newTwinIn(t, space, 1, small)
	w.grant("folder:f", "user:ana")
	w.fill("d", 10, in("f"))
	w.awaitMerges()
	w.source.reads.Store(0)
	return w
}

func (w *twin) files(suffix string) []string {
	files, err := filepath.Glob(filepath.Join(w.dir, "*"+suffix))
	require.NoError(w.t, err)
	return files
}

func TestRestartReadsOnlyNewContent(t *testing.T) {
	w := saved(t)
	w.restart(func() {
		delete(w.versions, "d0")
		w.versions["d1"] = w.put("d1", 1, nil).Version
	})
	w.shard.Settle()
	require.Equal(t, 33, w.count("user:ana"))
	require.EqualValues(t, 1, w.source.reads.Load())
}

func TestDormantRowsAreRemoved(t *testing.T) {
	w := saved(t)
	w.restart(func() { clear(w.versions) })
	require.Len(t, w.files(""), len(suffixes()))
	w.shard.Settle()
	require.Eventually(t, func() bool { return len(w.files("")) == 0 }, time.Minute, time.Millisecond)
}

func TestDamagedFilesAreRecomputed(t *testing.T) {
	damage := map[string]func(path string, data []byte) error{
		"missing": func(path string, _ []byte) error { return os.Remove(path) },
		"empty":   func(path string, _ []byte) error { return os.Truncate(path, 0) },
		"short":   func(path string, data []byte) error { return os.Truncate(path, int64(len(data)-1)) },
		"flipped": func(path string, data []byte) error {
			data[len(data)/2] ^= 1
			return os.WriteFile(path, data, 0o600)
		},
	}
	for name, do := range damage {
		for _, suffix := range suffixes() {
			t.Run(name+suffix, func(t *testing.T) {
				w := saved(t)
				w.restart(func() {
					path := w.files(suffix)[0]
					data, err := os.ReadFile(path)
					require.NoError(t, err)
					require.NoError(t, do(path, data))
				})
				w.shard.Settle()
				require.Equal(t, 40, w.count("user:ana"))
				w.awaitWords()
				require.EqualValues(t, 10, w.source.reads.Load())
				require.Eventually(t, func() bool { return len(w.files("")) == len(suffixes()) }, time.Minute, time.Millisecond)
			})
		}
	}
}

func TestServesWhenNothingCanBeSaved(t *testing.T) {
	w := saved(t)
	w.restart(func() {
		w.dir = filepath.Join(t.TempDir(), "a file")
		require.NoError(t, os.WriteFile(w.dir, nil, 0o600))
	})
	w.shard.Settle()
	w.fill("e", 50, in("f"))
	w.awaitMerges()
	require.Equal(t, 240, w.count("user:ana"))
}

func FuzzCatalog(f *testing.F) {
	b := catalog.NewBuilder(2)
	b.Add(content.Key{Doc: "one", ID: 1}, 3, []metadata.Term{metadata.TermOf([]byte("n"), []byte("7")), {}})
	b.Add(content.Key{Doc: "two", ID: 2}, 1, nil)
	saved := b.Finish().Arrays()
	f.Add(saved[0], saved[1], saved[2], saved[3], saved[4])
	f.Fuzz(func(t *testing.T, entries, terms, names, columns, values []byte) {
		c, err := catalog.FromArrays([][]byte{entries, terms, names, columns, values})
		if err != nil {
			return
		}
		if c.Rows() < 1<<20 {
			again, err := catalog.FromArrays(c.Seal().Arrays())
			require.NoError(t, err)
			require.Equal(t, c.Arrays(), again.Seal().Arrays())
			for slot := range c.Size() {
				key, chunk := c.ChunkAt(c.RowsOf(slot).Start)
				require.Equal(t, c.Key(slot), key)
				require.Zero(t, chunk)
			}
		}
	})
}
