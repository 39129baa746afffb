package segfile

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func saved(t *testing.T) (path string, arrays [][]byte) {
	path = filepath.Join(t.TempDir(), "file")
	arrays = [][]byte{nil, []byte("short"), bytes.Repeat([]byte("long "), 100_000), nil, make([]byte, pageBytes), nil}
	require.NoError(t, Save(path, "test 1", arrays...))
	return path, arrays
}

func requireArrays(t *testing.T, f *File, arrays [][]byte) {
	require.Equal(t, len(arrays), f.Arrays())
	for i, array := range arrays {
		require.True(t, bytes.Equal(array, f.Array(i)), "array %d", i)
	}
}

func TestPatchShowsInOpenFilesAndLaterOnes(t *testing.T) {
	path, arrays := saved(t)
	before, err := Open(path, "test 1")
	require.NoError(t, err)
	defer before.Close()
	requireArrays(t, before, arrays)

	changes := []Change{{1, 4, []byte("x")}, {2, 50_000, make([]byte, 3*pieceBytes)}, {2, 1, []byte("a")}}
	require.NoError(t, Patch(path, nil, changes))
	for _, c := range changes {
		copy(arrays[c.Array][c.Offset:], c.Bytes)
	}
	requireArrays(t, before, arrays)
	after, err := Open(path, "test 1")
	require.NoError(t, err)
	defer after.Close()
	requireArrays(t, after, arrays)
}

func TestPatchFromMemoryGivesTheFileThatSaveWould(t *testing.T) {
	path, arrays := saved(t)
	changes := []Change{{1, 4, []byte("x")}, {2, 50_000, make([]byte, 3*pieceBytes)}}
	changes = append(changes, Change{2, 499_999, []byte("a")}, Change{4, 0, []byte("b")})
	for _, c := range changes {
		copy(arrays[c.Array][c.Offset:], c.Bytes)
	}
	require.NoError(t, PatchFrom(path, nil, arrays, changes))
	require.NoError(t, Save(path+"2", "test 1", arrays...))
	patched, err := os.ReadFile(path)
	require.NoError(t, err)
	want, err := os.ReadFile(path + "2")
	require.NoError(t, err)
	require.True(t, bytes.Equal(want, patched))
	require.ErrorIs(t, PatchFrom(path, nil, arrays[1:], nil), ErrDamaged)
}

func TestAnotherVersionIsRefused(t *testing.T) {
	path, _ := saved(t)
	_, err := Open(path, "test 2")
	require.ErrorIs(t, err, ErrFormat)
}

func TestDamageIsFoundAndNoPatchHidesIt(t *testing.T) {
	path, _ := saved(t)
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	for _, at := range []int{57, 70, pageBytes, len(data) / 2, len(data) - 1} {
		damaged := bytes.Clone(data)
		damaged[at] ^= 1
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		_ = Patch(path, nil, []Change{{1, 1, []byte("x")}})
		_, err = Open(path, "test 1")
		require.ErrorIs(t, err, ErrDamaged, "byte %d", at)
	}
	require.NoError(t, os.WriteFile(path, data[:len(data)-1], 0o600))
	_, err = Open(path, "test 1")
	require.ErrorIs(t, err, ErrDamaged)
}
