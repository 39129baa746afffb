package index

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// Every replica's disk gives a wrong answer for a while, so none has a copy for the others.
func TestContentThatReadsBackIsNoLongerMissing(t *testing.T) {
	w := newWorld(t)
	a := w.put("a", shard0...)
	w.caughtUp(shard0...)
	replace := func(old, with string) {
		for _, name := range shard0 {
			path := filepath.Join(w.dataDir(name), "content", "00000001.blobs")
			data, err := os.ReadFile(path)
			require.NoError(t, err)
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte(with), int64(bytes.Index(data, []byte(old))))
			require.NoError(t, err)
			require.NoError(t, file.Close())
		}
	}
	replace("text of", "test of")
	for _, name := range shard0 {
		require.False(t, w.holds(name, a))
		w.eventually(func() bool { return !w.status(name).GetReady() })
	}
	replace("test of", "text of")
	w.requireFinds(shard0, "a")
}
