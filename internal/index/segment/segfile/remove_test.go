package segfile

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// watchSyncs returns what a power cut would leave of the file that was synced last.
func watchSyncs(t *testing.T) *[]byte {
	synced := new([]byte)
	syncFile = func(f *os.File) (err error) {
		*synced, err = os.ReadFile(f.Name())
		return err
	}
	t.Cleanup(func() { syncFile = (*os.File).Sync })
	return synced
}

func shredOnly(t *testing.T, dir string) bool {
	removed, err := Removed(dir)
	require.NoError(t, err)
	require.Len(t, removed, 1)
	gone, err := Shred(t.Context(), removed[0])
	require.NoError(t, err)
	return gone
}

func TestARemovedFileIsZeroedOnceNothingMapsIt(t *testing.T) {
	synced := watchSyncs(t)
	path, arrays := saved(t)
	f, err := Open(path, "test 1")
	require.NoError(t, err)
	require.NoError(t, Remove(path))
	require.False(t, shredOnly(t, filepath.Dir(path)))
	requireArrays(t, f, arrays)
	f.Close()
	require.True(t, shredOnly(t, filepath.Dir(path)))
	require.Zero(t, slices.Max(*synced))
}

func TestDiscardedAndReplacedFilesAreZeroed(t *testing.T) {
	synced := watchSyncs(t)
	path, arrays := saved(t)
	require.NoError(t, Save(path, "test 1", arrays...))
	require.True(t, shredOnly(t, filepath.Dir(path)))
	require.Zero(t, slices.Max(*synced))

	w, err := Create(path, "test 1")
	require.NoError(t, err)
	w.Add(slices.Repeat([]byte("text"), bufferBytes))
	w.Discard()
	require.True(t, shredOnly(t, filepath.Dir(path)))
	require.Zero(t, slices.Max(*synced))
}

// A power cut may undo the renaming, and keep any of the zeros.
func TestAPartlyZeroedFileIsNeverSound(t *testing.T) {
	path, _ := saved(t)
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	for at := 0; at < len(data); at += pageBytes {
		for _, end := range []int{min(at+pageBytes, len(data)), len(data)} {
			zeroed := slices.Clone(data)
			if clear(zeroed[at:end]); !slices.Equal(zeroed, data) {
				require.NoError(t, os.WriteFile(path, zeroed, 0o600))
				_, unsound := Open(path, "test 1")
				require.Error(t, unsound)
			}
		}
	}
}

func TestAPatchThatARestartFindsIsDurable(t *testing.T) {
	path, _ := saved(t)
	syncFile = func(*os.File) error { return nil } // the process is killed before it
	require.NoError(t, Patch(path, nil, []Change{{1, 0, []byte("x")}}))
	synced := watchSyncs(t)
	f, err := Open(path, "test 1")
	require.NoError(t, err)
	defer f.Close()
	require.Contains(t, string(*synced), "xhort")
}
