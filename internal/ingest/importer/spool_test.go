package importer

import (
	"io"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

// A kill leaves whatever has a name at that moment, and no purge would reach it.
func TestAPipesCopyHasNoNameWhileItHasText(t *testing.T) {
	const line = `{"id": "a", "text": "The reserve is nine hundred."}`
	dir := t.TempDir()
	t.Setenv("TMPDIR", dir)
	var whileCopying []os.DirEntry
	look := readerFunc(func([]byte) (int, error) {
		whileCopying, _ = os.ReadDir(dir)
		return 0, io.EOF
	})
	names, copies, err := spool(t.Context(), []string{"-"}, io.MultiReader(strings.NewReader(line), look))
	require.NoError(t, err)
	require.Empty(t, whileCopying)
	path := copies.pathOf(names[0])
	for range 2 {
		copied, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, line, string(copied))
	}
	copies.remove()
}
