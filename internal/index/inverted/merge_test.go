package inverted

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/index/segment/segfile"
	"larkmoor.example/picket/internal/text/keyword"
)

func TestAMergeThatBorrowsItsListsHasThoseOfItsOwnRows(t *testing.T) {
	chunks := randomChunks(rand.New(rand.NewPCG(1, 1)), 3000)
	pieces := func(format Format, rowsOnly, skips bool) []*Index {
		b, r := NewBuilder(), keyword.NewReader()
		defer r.Close()
		b.Format, b.RowsOnly = format, rowsOnly
		for i, c := range chunks {
			if r.Read(c.title, c.text); skips && i%7 == 0 {
				b.Skip()
			} else {
				b.Add(r, c.doc, c.position, []byte("frame"))
			}
		}
		return b.Pieces()
	}
	path := filepath.Join(t.TempDir(), "old")
	old, err := Join(pieces(Textless, false, false)).Run(t.Context(), path)
	require.NoError(t, err)
	defer old.Release()
	upgrade := func() (*Index, error) {
		m := Join(pieces(Current, true, true))
		m.TakeListsOf(old, func() {})
		return m.Run(t.Context(), "")
	}

	want, err := Join(pieces(Current, false, true)).Run(t.Context(), "")
	require.NoError(t, err)
	got, err := upgrade()
	require.NoError(t, err)
	require.Equal(t, Current, got.Format())
	require.Equal(t, want.body, got.body)
	require.Equal(t, want.columns, got.columns)
	require.Equal(t, want.words, got.words)
	require.Equal(t, want.dictionary, got.dictionary)

	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = f.WriteAt([]byte{^old.body[old.pairsStart]}, int64(4096+old.pairsStart))
	require.NoError(t, err)
	require.NoError(t, f.Close())
	_, err = upgrade()
	require.ErrorIs(t, err, segfile.ErrDamaged)
}
