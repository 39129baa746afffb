package content

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/text/metadata"
)

// marked is the sample, with lists and with metadata on its chunks.
func marked() *picketv1.Document {
	doc := sample()
	doc.MetadataLists = metadata.Lists{"perils": metadata.List("flood", "", "12"), "none": metadata.List()}
	doc.Chunks[1].Metadata = map[string]string{"page": "page-xii"}
	doc.Chunks[2].Metadata = map[string]string{"page": "13", "": ""}
	return doc
}

func TestOnlyContentWithMarksHasTheNewerFormat(t *testing.T) {
	plain, rich := sealer.Encode(key.ID, sample()), sealer.Encode(key.ID, marked())
	blank := []uint32{1}
	require.Equal(
		t,
		[]byte{1, 2, 3, 4},
		[]byte{plain[0], plain.Blank(blank)[0], rich[0], rich.Blank(blank).Blank([]uint32{2})[0]},
	)
}

func TestAChunksMetadataIsNoPartOfItsText(t *testing.T) {
	plain, rich := sealer.Encode(key.ID, sample()), sealer.Encode(key.ID, marked())
	require.Equal(t, "flood exclusion", rich.Text(1))
	require.Equal(t, plain.Text(1), rich.Text(1))
	require.True(t, plain.LacksVector(1) && rich.LacksVector(1))
}

func TestAChunksMetadataIsSealedAndErasedWithIt(t *testing.T) {
	blob := sealer.Encode(key.ID, marked())
	forged := bytes.Replace(blob.AppendPassage(nil, 1), []byte("page-xii"), []byte("page-xiv"), 1)
	_, err := sealer.OpenPassage(key, 1, forged)
	require.ErrorIs(t, err, ErrBadSeal)
	_, err = sealer.OpenText(key, 1, forged)
	require.ErrorIs(t, err, ErrBadSeal)

	blanked := blob.Blank([]uint32{1})
	require.NotContains(t, string(blanked), "page-xii")
	doc, err := sealer.Open(key, blanked)
	require.NoError(t, err)
	require.Empty(t, doc.Chunks[1].Metadata)
	require.Equal(t, marked().Chunks[2].Metadata, doc.Chunks[2].Metadata)
}

func TestEachItemOfAListIsATerm(t *testing.T) {
	term := func(key, value string) metadata.Term { return metadata.TermOf([]byte(key), []byte(value)) }
	require.ElementsMatch(t, []metadata.Term{
		term("line", "home"), term("", "empty key"), term("perils", "flood"), term("perils", ""), term("perils", "12"),
	}, sealer.Encode(key.ID, marked()).AppendTerms(nil))
}
