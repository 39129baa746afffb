package fingerprint

import (
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/markset"
	"larkmoor.example/picket/internal/text/metadata"
)

// An erasure has the seal of what is to remain, so one that an earlier release recorded must take no more than it did then.
func TestAnErasureTakesNoFieldByItsName(t *testing.T) {
	const name = "date of inspection"
	doc := &picketv1.Document{Metadata: map[string]string{name: "2026-03-01"}}
	require.Empty(t, Excerpts(doc, []*picketv1.Chunk{{Text: "The " + name + " was forged."}}, nil))

	erased := markset.Values{Exact: string(setOf([]mark{markset.ValueMark(name)}))}
	require.Equal(t, doc.Metadata, erased.OutOf(map[string]string{name: "2026-03-01", "heading": name}))
}

func TestAKeyThatIsRetractedTextIsWithheldButNotErased(t *testing.T) {
	const secret, question = "Quillon started the fire himself.", "Has the claimant made any claims before?"
	fields := map[string]string{secret: "yes", question: "no", "date of inspection": "2026-03-01"}
	doc := &picketv1.Document{
		Metadata: fields, MetadataLists: metadata.Lists{"Re: " + secret: metadata.List("yes")},
		Chunks: []*picketv1.Chunk{{Metadata: fields}},
	}
	found := Mark(texts(secret+"\n\ndate of inspection | 1 May"), nil).InMetadata(doc)
	require.Empty(t, Certain(found))
	markset.Values{Exact: string(found)}.RemoveFrom(doc)
	require.Equal(t, map[string]string{question: "no", "date of inspection": "2026-03-01"}, doc.Metadata)
	require.Equal(t, doc.Metadata, doc.Chunks[0].Metadata)
	require.Empty(t, doc.MetadataLists)
}
