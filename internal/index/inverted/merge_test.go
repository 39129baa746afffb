package inverted

import (
	"fmt"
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

func TestAMergeReadsNoRowForAWordThatAnotherInputBrings(t *testing.T) {
	old := build([]chunk{{text: "flood hail subsidence", doc: "a"}, {text: "flood hail", doc: "b"}}, 1000)
	fresh := build([]chunk{{text: "flood frost", doc: "a"}}, 1000)
	reads := 0
	old.RowMayHave = func(uint32, *keyword.Word) bool { reads++; return true }
	m := NewMerge([]*Index{old, fresh}, 2)
	m.Append(0, Run{Start: 1, End: 2}, nil)
	m.Append(1, Run{Start: 0, End: 1}, nil)
	got, err := m.Run(t.Context(), "")
	require.NoError(t, err)
	require.Equal(t, 1, reads, "only hail needs another row")
	require.Len(t, got.words, 3)
}

func TestAMergeKeepsEachWordOfItsRowsOnceAndNamesARowThatHasIt(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	texts := make([]chunk, 600)
	for i := range texts {
		for range 6 {
			rank := random.IntN(1 + random.IntN(676))
			texts[i].text += fmt.Sprintf("cl%c%ck ", 'a'+rank/26, 'a'+rank%26)
		}
	}
	inputs := []*Index{build(texts[:200], 1000), build(texts[200:400], 1000), build(texts[400:], 1000)}
	var kept []chunk
	m := NewMerge(inputs, len(texts)/2)
	for i := 1; i < len(texts); i += 2 {
		m.Append(i/200, Run{Start: uint32(i % 200), End: uint32(i%200 + 1)}, nil)
		kept = append(kept, texts[i])
	}
	got, err := m.Run(t.Context(), "")
	require.NoError(t, err)

	want, r := build(kept, 1000).words, keyword.NewReader()
	defer r.Close()
	require.Greater(t, len(want), 400)
	require.Len(t, got.words, len(want))
	for i, w := range got.words {
		require.Zero(t, w.Compare(&want[i]))
		r.Read("", kept[w.Row].text)
		require.True(t, r.HasListed(&w))
	}
}
