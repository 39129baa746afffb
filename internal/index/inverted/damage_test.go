package inverted

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/index/segment/segfile"
	"larkmoor.example/picket/internal/text/keyword"
)

func TestNoCopyVouchesForDamage(t *testing.T) {
	b, r := NewBuilder(), keyword.NewReader()
	defer r.Close()
	r.Read("", "flood damage")
	b.Add(r, "doc", 0, nil)
	path := filepath.Join(t.TempDir(), "first")
	x, err := b.Finish().SaveAndMap(path)
	require.NoError(t, err)
	defer x.Release()
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = f.WriteAt([]byte{1}, 4096) // in the wording
	require.NoError(t, err)
	require.NoError(t, f.Close())
	require.NoError(t, segfile.Remove(path))

	require.ErrorIs(t, x.Save(path), segfile.ErrDamaged)
	for _, to := range []string{"", path} {
		_, err := Join([]*Index{x}).Run(t.Context(), to)
		require.ErrorIs(t, err, segfile.ErrDamaged)
	}
	require.NoFileExists(t, path)
}

func TestAnErasureRefusesDamagedOffsets(t *testing.T) {
	b := NewBuilder()
	b.Skip()
	x := b.Finish()
	x.wordingEnds[0] = 1 << 40
	require.ErrorIs(t, x.EraseWordings("", []Run{{End: 1}}, Unwanted{}), segfile.ErrDamaged)
}
